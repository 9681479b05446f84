package handwritten;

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
      Set.of(
          "RequestTimeout",
          "IncompleteBody",
          "BadDigest",
          "XAmzContentSHA256Mismatch",
          "TemporaryRedirect",
          "KMS.ThrottlingException");
  private static final Set<String> PERMANENT_EMBEDDED_CODES =
      Set.of("AccessDenied", "AllAccessDisabled", "NoSuchBucket", "InvalidPart", "EntityTooSmall");

  int getStatus() {
    return http.statusCode();
  }

  /** Returns whether the key is absent. A 404 for a missing bucket or from a proxy is an error. */
  boolean isKeyAbsent() {
    return getStatus() == 404 && findInBody(ERROR_CODE).equals("NoSuchKey");
  }

  /** Returns whether a multipart upload is absent, which a response with status 200 can report. */
  boolean isUploadAbsent() {
    return getStatus() == 404 || findInBody(ERROR_CODE).equals("NoSuchUpload");
  }

  /** Returns whether a later attempt may not get this response's error. */
  boolean isTransientError() {
    return !http.isSuccessful()
        && ((getStatus() >= 500 && getStatus() != 501)
            || TRANSIENT_CLIENT_STATUSES.contains(getStatus())
            || TRANSIENT_CLIENT_CODES.contains(findInBody(ERROR_CODE)));
  }

  /** Returns this response if its status is 2xx, and otherwise throws a classified exception. */
  S3Response requireSuccess() {
    if (!http.isSuccessful()) {
      throw new StorageException(
          describeError(requestName),
          "HTTP %d %s".formatted(getStatus(), findInBody(ERROR_CODE)).strip(),
          isTransientError(),
          null);
    }
    return this;
  }

  /**
   * Like {@link #requireSuccess}, but also throws for an error in the body of a response with
   * status 200. The body must not be an object's content.
   */
  S3Response requireNoError() {
    String code = requireSuccess().findInBody(ERROR_CODE);
    if (!code.isEmpty()) {
      throw new StorageException(
          describeError(requestName), !PERMANENT_EMBEDDED_CODES.contains(code));
    }
    return this;
  }

  String describeError(String subject) {
    String text =
        "%s failed with HTTP %d %s %s"
            .formatted(subject, getStatus(), findInBody(ERROR_CODE), findInBody(ERROR_MESSAGE))
            .strip();
    // A request to the wrong region gets 301 or 400, and the response to a HEAD has no body.
    return http.firstMatchingHeader("x-amz-bucket-region")
        .filter(region -> getStatus() == 301 || getStatus() == 400)
        .map(region -> text + " (the bucket requires AWS_REGION=" + region + ")")
        .orElse(text);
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
