package io.tablelog.simulator.s3;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.simulator.fault.PrefixLimits;
import io.tablelog.simulator.http.Response;
import io.tablelog.simulator.object.Buckets;
import io.tablelog.simulator.object.ObjectService;
import java.util.concurrent.CompletableFuture;

/** Executes a verified request. Thread-safe. */
final class S3Dispatcher {
  private final Buckets buckets;
  private final ObjectHandlers objects;
  private final ListHandlers listings;
  private final MultipartHandlers uploads;

  S3Dispatcher(ObjectService service, PrefixLimits limits) {
    buckets = service.buckets();
    objects = new ObjectHandlers(service, limits);
    listings = new ListHandlers(service);
    uploads = new MultipartHandlers(service, objects);
  }

  CompletableFuture<Response> executeRequest(
      Operation operation, S3Request request, RequestBody.Content content) {
    CompletableFuture<Void> bucketCheck =
        operation == Operation.LIST_BUCKETS || operation == Operation.CREATE_BUCKET
            ? completedFuture(null)
            : buckets.checkBucketExists(request.name().bucket());
    return bucketCheck.thenCompose(unused -> dispatchRequest(operation, request, content));
  }

  private CompletableFuture<Response> dispatchRequest(
      Operation operation, S3Request request, RequestBody.Content content) {
    String bucket = request.name().bucket();
    return switch (operation) {
      case LIST_BUCKETS -> listings.listBuckets();
      case CREATE_BUCKET ->
          buckets.createBucket(bucket).thenApply(unused -> Response.createEmpty(200));
      case HEAD_BUCKET -> completedFuture(Response.createEmpty(200));
      case DELETE_BUCKET ->
          buckets.deleteBucket(bucket).thenApply(unused -> Response.createEmpty(204));
      case GET_BUCKET_LOCATION ->
          completedFuture(new XmlWriter("LocationConstraint").createResponse(200));
      case LIST_OBJECTS -> listings.listObjects(request);
      case DELETE_OBJECTS -> objects.deleteObjects(request, content.xml());
      case GET_OBJECT -> objects.getObject(request, true);
      case HEAD_OBJECT -> objects.getObject(request, false);
      case GET_OBJECT_TAGGING ->
          objects
              .getObject(request, false)
              .thenApply(
                  unused -> new XmlWriter("Tagging").startElement("TagSet").createResponse(200));
      case PUT_OBJECT -> objects.putObject(request, requireNonNull(content.object()));
      case COPY_OBJECT -> objects.copyObject(request);
      case DELETE_OBJECT -> objects.deleteObject(request);
      case CREATE_UPLOAD -> uploads.createUpload(request);
      case UPLOAD_PART -> uploads.uploadPart(request, requireNonNull(content.object()));
      case COPY_PART -> uploads.copyPart(request);
      case COMPLETE_UPLOAD -> uploads.completeUpload(request, content.xml());
      case ABORT_UPLOAD -> uploads.abortUpload(request);
      case LIST_PARTS -> uploads.listParts(request);
      case LIST_UPLOADS -> uploads.listUploads(request);
    };
  }
}
