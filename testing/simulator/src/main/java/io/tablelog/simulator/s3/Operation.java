package io.tablelog.simulator.s3;

import io.tablelog.simulator.fault.RequestKind;
import io.tablelog.simulator.object.S3Error;
import io.tablelog.simulator.object.S3Exception;
import java.util.regex.Pattern;

/** The supported S3 operations. */
enum Operation {
  LIST_BUCKETS(RequestKind.LIST),
  CREATE_BUCKET(RequestKind.PUT),
  HEAD_BUCKET(RequestKind.HEAD),
  DELETE_BUCKET(RequestKind.DELETE),
  GET_BUCKET_LOCATION(RequestKind.GET),
  LIST_OBJECTS(RequestKind.LIST),
  DELETE_OBJECTS(RequestKind.DELETE),
  GET_OBJECT(RequestKind.GET),
  HEAD_OBJECT(RequestKind.HEAD),
  GET_OBJECT_TAGGING(RequestKind.GET),
  PUT_OBJECT(RequestKind.PUT),
  COPY_OBJECT(RequestKind.PUT),
  DELETE_OBJECT(RequestKind.DELETE),
  CREATE_UPLOAD(RequestKind.PUT),
  UPLOAD_PART(RequestKind.PUT),
  COPY_PART(RequestKind.PUT),
  COMPLETE_UPLOAD(RequestKind.PUT),
  ABORT_UPLOAD(RequestKind.DELETE),
  LIST_PARTS(RequestKind.LIST),
  LIST_UPLOADS(RequestKind.LIST);

  /**
   * Any other parameter may select a subresource, and {@code PUT ?acl} must not replace an object.
   */
  private static final Pattern SUPPORTED_PARAMETERS =
      Pattern.compile(
          "x-id|(?i:x-amz-.*)|response-.*|AWSAccessKeyId|Signature|Expires|list-type|prefix"
              + "|delimiter|marker|start-after|continuation-token|encoding-type|fetch-owner"
              + "|max-(keys|parts|uploads|buckets)|(key|version-id|upload-id|part-number)-marker"
              + "|versions|location|delete|uploads|uploadId|partNumber");

  private final RequestKind kind;

  Operation(RequestKind kind) {
    this.kind = kind;
  }

  RequestKind getKind(S3Request request) {
    return kind == RequestKind.PUT && request.getPrecondition().isConditional()
        ? RequestKind.CONDITIONAL_PUT
        : kind;
  }

  /** Returns whether the request body is object content. */
  boolean isUpload() {
    return this == PUT_OBJECT || this == UPLOAD_PART;
  }

  static Operation selectOperation(S3Request request) {
    // The AWS CLI reads the tags of a large object before it copies it. No object has any.
    if (request.hasParameter("tagging") && request.method().equals("GET")) {
      return GET_OBJECT_TAGGING;
    } else if (!request.headers().get("x-amz-tagging", "").isEmpty()) {
      throw S3Error.NOT_IMPLEMENTED.createException("Object tags are unsupported");
    }
    for (String parameter : request.parameters().keySet()) {
      if (!SUPPORTED_PARAMETERS.matcher(parameter).matches()) {
        throw S3Error.NOT_IMPLEMENTED.createException("Unsupported query parameter " + parameter);
      }
    }
    if (request.name().bucket().isEmpty()) {
      if (request.method().equals("GET")) {
        return LIST_BUCKETS;
      }
      throw createMethodError(request);
    } else if (request.name().key().isEmpty()) {
      return selectBucketOperation(request);
    }
    return request.hasParameter("uploadId") || request.hasParameter("uploads")
        ? selectUploadOperation(request)
        : selectObjectOperation(request);
  }

  private static Operation selectBucketOperation(S3Request request) {
    return switch (request.method()) {
      case "GET" ->
          request.hasParameter("location")
              ? GET_BUCKET_LOCATION
              : request.hasParameter("uploads") ? LIST_UPLOADS : LIST_OBJECTS;
      case "HEAD" -> HEAD_BUCKET;
      case "PUT" -> CREATE_BUCKET;
      case "DELETE" -> DELETE_BUCKET;
      default -> {
        if (request.method().equals("POST") && request.hasParameter("delete")) {
          yield DELETE_OBJECTS;
        }
        throw createMethodError(request);
      }
    };
  }

  private static Operation selectUploadOperation(S3Request request) {
    return switch (request.method()) {
      case "GET" -> LIST_PARTS;
      case "PUT" -> request.headers().contains("x-amz-copy-source") ? COPY_PART : UPLOAD_PART;
      case "POST" -> request.hasParameter("uploads") ? CREATE_UPLOAD : COMPLETE_UPLOAD;
      case "DELETE" -> ABORT_UPLOAD;
      default -> throw createMethodError(request);
    };
  }

  private static Operation selectObjectOperation(S3Request request) {
    if (request.hasParameter("partNumber")) {
      throw S3Error.NOT_IMPLEMENTED.createException("partNumber without uploadId is unsupported");
    }
    return switch (request.method()) {
      case "GET" -> GET_OBJECT;
      case "HEAD" -> HEAD_OBJECT;
      case "PUT" -> request.headers().contains("x-amz-copy-source") ? COPY_OBJECT : PUT_OBJECT;
      case "DELETE" -> DELETE_OBJECT;
      default -> throw createMethodError(request);
    };
  }

  private static S3Exception createMethodError(S3Request request) {
    return S3Error.METHOD_NOT_ALLOWED.createException(
        "Method %s is not allowed on /%s".formatted(request.method(), request.name()));
  }
}
