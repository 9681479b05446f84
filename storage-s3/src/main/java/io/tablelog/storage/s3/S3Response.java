package io.tablelog.storage.s3;

import io.tablelog.storage.StorageException;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import software.amazon.awssdk.http.SdkHttpResponse;

/**
 * A complete response with any status.
 *
 * @param requestName the method and the location, for error messages
 */
record S3Response(String requestName, SdkHttpResponse http, byte[] body) {
  // An XML parser would add its initialization time to every cold start, because opening a table
  // ends with a NoSuchKey response.
  private static final Pattern ERROR_CODE = Pattern.compile("<Code>([^<]*)</Code>");
  private static final Pattern ERROR_MESSAGE = Pattern.compile("<Message>([^<]*)</Message>");
  private static final Set<Integer> TRANSIENT_CLIENT_STATUSES = Set.of(408, 409, 429);
  private static final Set<String> TRANSIENT_CLIENT_CODES =
      Set.of("RequestTimeout", "IncompleteBody", "BadDigest", "XAmzContentSHA256Mismatch");

  int getStatus() {
    return http.statusCode();
  }

  /** Returns whether the key is absent. A 404 for a missing bucket or from a proxy is an error. */
  boolean isKeyAbsent() {
    return getStatus() == 404 && findInBody(ERROR_CODE).equals("NoSuchKey");
  }

  /** Returns this response if its status is 2xx, and otherwise throws a classified exception. */
  S3Response requireSuccess() {
    if (http.isSuccessful()) {
      return this;
    }
    String code = findInBody(ERROR_CODE);
    boolean retryable =
        (getStatus() >= 500 && getStatus() != 501)
            || TRANSIENT_CLIENT_STATUSES.contains(getStatus())
            || TRANSIENT_CLIENT_CODES.contains(code);
    throw new StorageException(
        "%s failed with HTTP %d %s %s"
            .formatted(requestName, getStatus(), code, findInBody(ERROR_MESSAGE))
            .strip(),
        retryable);
  }

  String requireHeader(String name) {
    return http.firstMatchingHeader(name)
        .orElseThrow(
            () -> new StorageException(requestName + " returned no " + name + " header", false));
  }

  Instant getLastModified() {
    return DateTimeFormatter.RFC_1123_DATE_TIME.parse(
        requireHeader("Last-Modified"), Instant::from);
  }

  private String findInBody(Pattern pattern) {
    Matcher matcher = pattern.matcher(new String(body, StandardCharsets.UTF_8));
    return matcher.find() ? matcher.group(1) : "";
  }
}
