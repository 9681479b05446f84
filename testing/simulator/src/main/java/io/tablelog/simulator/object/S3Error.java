package io.tablelog.simulator.object;

/** The S3 error codes that the simulator returns, with their HTTP statuses. */
public enum S3Error {
  BAD_DIGEST(400, "BadDigest"),
  ENTITY_TOO_LARGE(400, "EntityTooLarge"),
  ENTITY_TOO_SMALL(400, "EntityTooSmall"),
  INCOMPLETE_BODY(400, "IncompleteBody"),
  INVALID_ARGUMENT(400, "InvalidArgument"),
  INVALID_BUCKET_NAME(400, "InvalidBucketName"),
  INVALID_DIGEST(400, "InvalidDigest"),
  INVALID_PART(400, "InvalidPart"),
  INVALID_PART_ORDER(400, "InvalidPartOrder"),
  INVALID_REQUEST(400, "InvalidRequest"),
  INVALID_URI(400, "InvalidURI"),
  KEY_TOO_LONG(400, "KeyTooLongError"),
  MALFORMED_XML(400, "MalformedXML"),
  NO_SUCH_BUCKET(404, "NoSuchBucket"),
  NO_SUCH_KEY(404, "NoSuchKey"),
  NO_SUCH_UPLOAD(404, "NoSuchUpload"),
  METHOD_NOT_ALLOWED(405, "MethodNotAllowed"),
  BUCKET_NOT_EMPTY(409, "BucketNotEmpty"),
  CONDITIONAL_REQUEST_CONFLICT(409, "ConditionalRequestConflict"),
  OPERATION_ABORTED(409, "OperationAborted"),
  PRECONDITION_FAILED(412, "PreconditionFailed"),
  INVALID_RANGE(416, "InvalidRange"),
  INTERNAL_ERROR(500, "InternalError"),
  NOT_IMPLEMENTED(501, "NotImplemented"),
  SERVICE_UNAVAILABLE(503, "ServiceUnavailable"),
  SLOW_DOWN(503, "SlowDown");

  private final int status;
  private final String code;

  S3Error(int status, String code) {
    this.status = status;
    this.code = code;
  }

  public int getStatus() {
    return status;
  }

  public String getCode() {
    return code;
  }

  public S3Exception createException(String message) {
    return new S3Exception(this, message);
  }
}
