package io.tablelog.core.file;

import com.google.common.hash.Hashing;
import java.io.Serializable;
import java.nio.charset.StandardCharsets;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A group of objects under one lease. At most one commit consumes it, so no path is added twice.
 *
 * @param leaseId the lease that protects the objects
 * @param number chosen by the lease's holder, from 1
 */
public record Upload(long leaseId, long number) implements Serializable {
  /** The prefix of all data files. */
  public static final String DATA_PREFIX = "data/";

  /** The prefix of all checkpoint parts and staged file lists. */
  public static final String METADATA_PREFIX = "metadata/";

  private static final Pattern KEY =
      Pattern.compile(
          "(?:data|metadata)/([1-9][0-9]{0,17})/([1-9][0-9]{0,17})/[A-Za-z0-9_][A-Za-z0-9_.-]{0,199}");

  /** Returns the upload that holds {@code key}, or empty if the key has another form. */
  public static Optional<Upload> parseKey(String key) {
    Matcher matcher = KEY.matcher(key);
    return matcher.matches()
        ? Optional.of(
            new Upload(Long.parseLong(matcher.group(1)), Long.parseLong(matcher.group(2))))
        : Optional.empty();
  }

  /** Like {@link #parseKey}, but also empty for a metadata key. */
  public static Optional<Upload> parseDataKey(String key) {
    return key.startsWith(DATA_PREFIX) ? parseKey(key) : Optional.empty();
  }

  /** Returns the hash that a lease's {@code data_key_digest} sums. */
  public static long hashKey(String key) {
    return Hashing.murmur3_128().hashBytes(key.getBytes(StandardCharsets.UTF_8)).asLong();
  }

  /** Returns the key of a data file. {@code uniqueId} is unique to one attempt to write it. */
  public String createDataKey(String uniqueId) {
    return createDataKey(uniqueId, ".parquet");
  }

  /** Like {@link #createDataKey(String)}, for an object whose name ends with {@code suffix}. */
  public String createDataKey(String uniqueId, String suffix) {
    return DATA_PREFIX + leaseId + "/" + number + "/" + uniqueId + suffix;
  }

  /** Returns the key of a metadata object. {@code uniqueId} is unique within this upload. */
  public String createMetadataKey(String uniqueId) {
    return METADATA_PREFIX + leaseId + "/" + number + "/" + uniqueId;
  }
}
