package io.tablelog.simulator.s3;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.netty.handler.codec.http.HttpHeaders;
import io.tablelog.simulator.fault.PrefixLimits;
import io.tablelog.simulator.http.HttpDates;
import io.tablelog.simulator.http.Response;
import io.tablelog.simulator.object.ObjectName;
import io.tablelog.simulator.object.ObjectService;
import io.tablelog.simulator.object.Precondition;
import io.tablelog.simulator.object.S3Error;
import io.tablelog.simulator.object.S3Exception;
import io.tablelog.simulator.object.StoredObject;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Executes the requests that read, write and delete objects. */
final class ObjectHandlers {
  private static final int MAX_DELETE_KEY_COUNT = 1000;
  private static final String OVERRIDE_PREFIX = "response-";

  private final ObjectService service;
  private final PrefixLimits limits;

  ObjectHandlers(ObjectService service, PrefixLimits limits) {
    this.limits = limits;
    this.service = service;
  }

  CompletableFuture<Response> getObject(S3Request request, boolean includesContent) {
    return service
        .objects()
        .getObject(request.name(), includesContent)
        .thenApply(object -> createReadResponse(request, object, includesContent));
  }

  private Response createReadResponse(
      S3Request request, StoredObject object, boolean includesContent) {
    if (!isModified(request.headers(), "", object)) {
      return Response.createEmpty(304).setHeader("ETag", object.getQuotedEtag());
    }
    Optional<ByteRange> requestedRange =
        ByteRange.parseHeader(request.headers().get("Range", ""), object.size());
    ByteRange range = requestedRange.orElse(new ByteRange(0, object.size()));
    Response response =
        Response.createEmpty(requestedRange.isPresent() ? 206 : 200)
            .setHeader("Content-Length", range.getLength())
            .setHeader("Content-Type", "binary/octet-stream")
            .setHeader("Accept-Ranges", "bytes")
            .setHeader("ETag", object.getQuotedEtag())
            .setHeader("Last-Modified", HttpDates.formatDate(object.lastModifiedMillis()));
    if (requestedRange.isPresent()) {
      response.setHeader(
          "Content-Range",
          "bytes " + range.start() + "-" + (range.end() - 1) + "/" + object.size());
    }
    boolean includesChecksum =
        requestedRange.isEmpty()
            && request.headers().contains("x-amz-checksum-mode", "ENABLED", true);
    object
        .headers()
        .forEach(
            (name, value) -> {
              if (includesChecksum || !name.startsWith(ChecksumAlgorithm.HEADER_PREFIX)) {
                response.setHeader(name, value);
              }
            });
    for (String header : S3Request.STORED_HEADERS) {
      if (request.hasParameter(OVERRIDE_PREFIX + header)) {
        String value = request.getParameter(OVERRIDE_PREFIX + header).strip();
        if (value.chars().anyMatch(Character::isISOControl)) {
          throw S3Error.INVALID_ARGUMENT.createException(
              OVERRIDE_PREFIX + header + " contains a control character");
        }
        response.setHeader(header, value);
      }
    }
    return includesContent
        ? response.withReader(service.blobStore().createReader(object, range.start(), range.end()))
        : response;
  }

  /** Evaluates the conditional headers of a read in the order of RFC 9110; throws for a 412. */
  private static boolean isModified(HttpHeaders headers, String prefix, StoredObject object) {
    long modifiedMillis = object.lastModifiedMillis() / 1000 * 1000;
    String ifMatch = headers.get(prefix + "if-match");
    if (ifMatch != null
        ? !object.matchesEtag(ifMatch)
        : modifiedMillis > headers.getTimeMillis(prefix + "if-unmodified-since", Long.MAX_VALUE)) {
      throw S3Error.PRECONDITION_FAILED.createException("The object has changed");
    }
    String ifNoneMatch = headers.get(prefix + "if-none-match");
    return ifNoneMatch != null
        ? !object.matchesEtag(ifNoneMatch)
        : modifiedMillis > headers.getTimeMillis(prefix + "if-modified-since", Long.MIN_VALUE);
  }

  CompletableFuture<Response> putObject(S3Request request, StoredObject object) {
    return service
        .objects()
        .putObject(request.name(), object, request.getPrecondition())
        .thenApply(ObjectHandlers::createUploadResponse);
  }

  static Response createUploadResponse(StoredObject object) {
    Response response = Response.createEmpty(200).setHeader("ETag", object.getQuotedEtag());
    object
        .headers()
        .forEach(
            (name, value) -> {
              if (name.startsWith(ChecksumAlgorithm.HEADER_PREFIX)) {
                response.setHeader(name, value);
              }
            });
    return response;
  }

  CompletableFuture<Response> copyObject(S3Request request) {
    boolean replacesHeaders =
        request.headers().contains("x-amz-metadata-directive", "REPLACE", true);
    if (!replacesHeaders && request.getCopySource().equals(request.name())) {
      throw S3Error.INVALID_REQUEST.createException("A copy to the same key must replace metadata");
    }
    return readCopySource(request)
        .thenCompose(
            source -> {
              Map<String, String> headers =
                  replacesHeaders ? request.getStoredHeaders() : source.headers();
              return service
                  .blobStore()
                  .copyContent(source, 0, source.size())
                  .thenCompose(writer -> writer.finishObject(headers, true));
            })
        .thenCompose(
            copy -> service.objects().putObject(request.name(), copy, request.getPrecondition()))
        .thenApply(copy -> createCopyResponse("CopyObjectResult", copy));
  }

  CompletableFuture<StoredObject> readCopySource(S3Request request) {
    ObjectName name = request.getCopySource();
    return service
        .buckets()
        .checkBucketExists(name.bucket())
        .thenCompose(unused -> service.objects().getObject(name, true))
        .thenApply(
            source -> {
              if (!isModified(request.headers(), "x-amz-copy-source-", source)) {
                throw S3Error.PRECONDITION_FAILED.createException("The source has not changed");
              }
              return source;
            });
  }

  static Response createCopyResponse(String rootName, StoredObject copy) {
    return new XmlWriter(rootName)
        .addElement("ETag", copy.getQuotedEtag())
        .addTime("LastModified", copy.lastModifiedMillis())
        .createResponse(200);
  }

  CompletableFuture<Response> deleteObject(S3Request request) {
    return service
        .objects()
        .deleteObject(request.name(), request.getPrecondition())
        .thenApply(unused -> Response.createEmpty(204));
  }

  static S3Exception createLimitException() {
    return S3Error.SLOW_DOWN.createException("The prefix has exceeded its request limit");
  }

  /** Deletes each key on its own, and reports each result in the body. */
  CompletableFuture<Response> deleteObjects(S3Request request, byte[] xml) {
    return completedFuture(xml)
        .thenApplyAsync(XmlElement::parseDocument, service.bulkExecutor())
        .thenCompose(
            document ->
                admitDeletions(document)
                    .thenComposeAsync(
                        counts -> deleteListedKeys(request, document, counts),
                        service.bulkExecutor()));
  }

  /** Yields, for each prefix, how many of the listed keys are within its limit. */
  private CompletableFuture<Map<String, Integer>> admitDeletions(XmlElement document) {
    Map<String, Integer> keyCounts = new HashMap<>();
    for (XmlElement object : document.getRequiredChildren("Object", MAX_DELETE_KEY_COUNT)) {
      keyCounts.merge(PrefixLimits.getPrefix(object.getText("Key")), 1, Integer::sum);
    }
    Map<String, Integer> admittedCounts = new ConcurrentHashMap<>();
    return CompletableFuture.allOf(
            keyCounts.entrySet().stream()
                .map(
                    entry ->
                        limits
                            .admitOperations(
                                new PrefixLimits.Demand(
                                    entry.getKey(), /* isWrite= */ true, entry.getValue()))
                            .thenAccept(count -> admittedCounts.put(entry.getKey(), count)))
                .toArray(CompletableFuture<?>[]::new))
        .thenApply(unused -> admittedCounts);
  }

  private CompletableFuture<Response> deleteListedKeys(
      S3Request request, XmlElement document, Map<String, Integer> admittedCounts) {
    Map<ObjectName, Precondition> targets = new LinkedHashMap<>();
    Map<ObjectName, CompletableFuture<Void>> deletions = new LinkedHashMap<>();
    for (XmlElement object : document.getRequiredChildren("Object", MAX_DELETE_KEY_COUNT)) {
      ObjectName name = new ObjectName(request.name().bucket(), object.getText("Key"));
      if (admittedCounts.merge(PrefixLimits.getPrefix(name.key()), -1, Integer::sum) < 0) {
        deletions.put(name, CompletableFuture.failedFuture(createLimitException()));
      } else {
        targets.put(name, new Precondition(object.findText("ETag").orElse(null), null));
      }
    }
    boolean isQuiet = document.findText("Quiet").filter("true"::equals).isPresent();
    CompletableFuture<Void> batch =
        service
            .objects()
            .deleteObjects(
                targets.keySet().stream()
                    .filter(name -> Precondition.NONE.equals(targets.get(name)))
                    .toList());
    targets.forEach(
        (name, precondition) ->
            deletions.put(
                name,
                precondition.isConditional()
                    ? service.objects().deleteObject(name, precondition)
                    : batch));
    return CompletableFuture.allOf(
            deletions.values().stream().distinct().toArray(CompletableFuture[]::new))
        .handleAsync(
            (unused, anyFailure) -> createDeleteResponse(deletions, isQuiet),
            service.bulkExecutor());
  }

  private static Response createDeleteResponse(
      Map<ObjectName, CompletableFuture<Void>> finishedDeletions, boolean isQuiet) {
    XmlWriter writer = new XmlWriter("DeleteResult");
    finishedDeletions.forEach(
        (name, deletion) ->
            addDeleteResult(
                writer, name, deletion.handle((unused, failure) -> failure).join(), isQuiet));
    return writer.createResponse(200);
  }

  private static void addDeleteResult(
      XmlWriter writer, ObjectName name, @Nullable Throwable failure, boolean isQuiet) {
    if (failure != null) {
      addError(writer.startElement("Error").addElement("Key", name.key()), failure).endElement();
    } else if (!isQuiet) {
      writer.startElement("Deleted").addElement("Key", name.key()).endElement();
    }
  }

  static Response createErrorResponse(Throwable failure) {
    S3Exception exception = S3Exception.convertFailure(failure);
    return addError(new XmlWriter("Error"), exception)
        .createResponse(exception.getError().getStatus());
  }

  private static XmlWriter addError(XmlWriter writer, Throwable failure) {
    S3Exception exception = S3Exception.convertFailure(failure);
    // XML 1.0 has no form for control characters, and a client must be able to read the code.
    return writer
        .addElement("Code", exception.getError().getCode())
        .addElement(
            "Message", exception.getMessage().replaceAll("[\\x00-\\x1F\\uFFFE\\uFFFF]", "?"));
  }
}
