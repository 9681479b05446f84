package io.tablelog.storage.s3;

import io.tablelog.storage.StorageException;
import io.tablelog.storage.ThrottledException;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import software.amazon.awssdk.awscore.exception.AwsServiceException;
import software.amazon.awssdk.services.s3.model.S3Error;

/** Classifies the failures of S3 requests by the caller's next action. */
final class S3Errors {
  private static final Set<Integer> TRANSIENT_STATUSES = Set.of(307, 408, 409);
  private static final Set<String> TRANSIENT_CODES =
      Set.of("RequestTimeout", "IncompleteBody", "BadDigest", "XAmzContentSHA256Mismatch");
  private static final Set<String> THROTTLING_CODES =
      Set.of("SlowDown", "SlowDownRead", "SlowDownWrite", "KMS.ThrottlingException");
  private static final Set<String> PERMANENT_EMBEDDED_CODES =
      Set.of(
          "AccessDenied",
          "AllAccessDisabled",
          "NoSuchBucket",
          "InvalidPart",
          "EntityTooSmall",
          "NoSuchUpload");

  private S3Errors() {}

  /** Converts an error response. {@code subject} names the request in the message. */
  static StorageException convertResponse(String subject, AwsServiceException response) {
    int status = response.statusCode();
    String code = getCode(response);
    String reason = ("HTTP " + status + " " + code).strip();
    String message =
        (subject
                    + " failed with "
                    + reason
                    + " "
                    + Objects.toString(response.awsErrorDetails().errorMessage(), ""))
                .strip()
            + describeRegion(response);
    if (response.isThrottlingException() || THROTTLING_CODES.contains(code)) {
      return new ThrottledException(message, reason, response);
    }
    boolean isTransient =
        status == 200
            ? !PERMANENT_EMBEDDED_CODES.contains(code)
            : (status >= 500 && status != 501)
                || TRANSIENT_STATUSES.contains(status)
                || TRANSIENT_CODES.contains(code)
                || response.isClockSkewException();
    return new StorageException(message, reason, isTransient, response);
  }

  /** Converts the error of one key in the response to DeleteObjects. */
  static StorageException convertDeleteError(S3Error error) {
    String code = Objects.toString(error.code(), "");
    String message = "DELETE of %s failed with %s".formatted(error.key(), code);
    return THROTTLING_CODES.contains(code)
        ? new ThrottledException(message, code, null)
        : new StorageException(message, code, !PERMANENT_EMBEDDED_CODES.contains(code), null);
  }

  /** Returns whether the key is absent. A 404 for a missing bucket or from a proxy is an error. */
  static boolean isKeyAbsent(AwsServiceException response) {
    return response.statusCode() == 404 && getCode(response).equals("NoSuchKey");
  }

  /** The response to a HEAD has no body, and so no error code. */
  static boolean mayReportExpiredToken(AwsServiceException response) {
    return response.statusCode() == 400
        && Set.of("ExpiredToken", "TokenRefreshRequired", "").contains(getCode(response));
  }

  /** Returns the error code, or {@code ""} for a response without one. */
  static String getCode(AwsServiceException response) {
    return Objects.toString(response.awsErrorDetails().errorCode(), "");
  }

  /** A request to the wrong region gets 301 or 400, and the response to a HEAD has no body. */
  private static String describeRegion(AwsServiceException response) {
    return Optional.ofNullable(response.awsErrorDetails().sdkHttpResponse())
        .filter(http -> http.statusCode() == 301 || http.statusCode() == 400)
        .flatMap(http -> http.firstMatchingHeader("x-amz-bucket-region"))
        .map(region -> " (the bucket requires AWS_REGION=" + region + ")")
        .orElse("");
  }
}
