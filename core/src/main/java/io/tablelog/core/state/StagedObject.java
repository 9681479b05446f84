package io.tablelog.core.state;

import io.tablelog.core.file.Upload;
import io.tablelog.core.format.BatchKey;
import io.tablelog.core.format.GroupMember;
import io.tablelog.core.format.Lease;
import io.tablelog.core.format.LeasePurpose;
import io.tablelog.storage.ObjectInfo;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A data file, manifest or manifest list that an Iceberg client has uploaded under its principal's
 * <em>staging lease</em>. No version refers to it: a commit adds copies of the data files.
 *
 * <p>Each object has a batch id, so the batch map decides its {@link Outcome} at most once.
 */
public record StagedObject(long leaseId, long incarnation, String key) {
  /** The owner of every staging lease. */
  public static final String LEASE_OWNER = "iceberg writers";

  /** Starts the writer id of every staged object. */
  public static final String WRITER_PREFIX = "tablelog:staged-";

  private static final Pattern KEY =
      Pattern.compile("data/([1-9][0-9]{0,17})/iceberg-([1-9][0-9]{0,17})/.+", Pattern.DOTALL);

  /** What the log has decided about an object. Its name is the source id of the object's batch. */
  public enum Outcome {
    APPENDED,
    /** The request with this manifest list was refused. */
    REFUSED,
    /** Its request repeated a batch that other files had committed. */
    DISCARDED,
    /** Cleanup found the object uncommitted for too long. */
    EXPIRED
  }

  /** Returns the object with {@code key}, or empty if the key has another form. */
  public static Optional<StagedObject> parseKey(String key) {
    Matcher matcher = KEY.matcher(key);
    return matcher.matches()
        ? Optional.of(
            new StagedObject(
                Long.parseLong(matcher.group(1)), Long.parseLong(matcher.group(2)), key))
        : Optional.empty();
  }

  /** Returns the location of the Iceberg table, as a key without a trailing slash. */
  public static String getDirectory(long leaseId, long incarnation) {
    return Upload.DATA_PREFIX + leaseId + "/iceberg-" + incarnation;
  }

  public static boolean isStagingLease(Lease lease) {
    return Purposes.getPurpose(lease) == LeasePurpose.ICEBERG_STAGING;
  }

  /** Tables store these keys, so this derivation is fixed. */
  public BatchKey getBatchKey() {
    return BatchKey.newBuilder()
        .setIncarnation(incarnation)
        .setWriterId(WRITER_PREFIX + LeaseHolders.hashToken(key).substring(0, 32))
        .build();
  }

  /** Returns the batch that cleanup commits before it deletes an upload that follows the append. */
  public BatchKey getReuseKey() {
    return getBatchKey().toBuilder().setBatchNumber(1).build();
  }

  /** Compares two modification times, both of which come from the store's clock. */
  public static boolean isUploadedAfter(ObjectInfo upload, ObjectInfo logObject) {
    return upload.lastModified().isAfter(logObject.lastModified());
  }

  /** Returns the member that decides {@code outcome}, provided that the lease is still open. */
  public GroupMember.Builder createMember(Outcome outcome) {
    return GroupMember.newBuilder()
        .setWriterId(getBatchKey().getWriterId())
        .setSourceId(outcome.name())
        .setLeaseId(leaseId);
  }
}
