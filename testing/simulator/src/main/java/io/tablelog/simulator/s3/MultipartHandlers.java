package io.tablelog.simulator.s3;

import com.google.common.collect.Iterables;
import com.google.common.primitives.Ints;
import io.tablelog.simulator.http.Response;
import io.tablelog.simulator.object.MultipartUploads;
import io.tablelog.simulator.object.ObjectName;
import io.tablelog.simulator.object.ObjectService;
import io.tablelog.simulator.object.S3Error;
import io.tablelog.simulator.object.StoredObject;
import io.tablelog.simulator.object.UploadParts;
import io.tablelog.simulator.replica.Key;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.concurrent.CompletableFuture;

/** Executes the requests of multipart uploads. */
final class MultipartHandlers {
  private final ObjectService service;
  private final ObjectHandlers objectHandlers;

  MultipartHandlers(ObjectService service, ObjectHandlers objectHandlers) {
    this.service = service;
    this.objectHandlers = objectHandlers;
  }

  CompletableFuture<Response> createUpload(S3Request request) {
    return service
        .uploads()
        .createUpload(request.name(), request.getStoredHeaders())
        .thenApply(
            uploadId ->
                startResult("InitiateMultipartUploadResult", request)
                    .addElement("UploadId", uploadId)
                    .createResponse(200));
  }

  CompletableFuture<Response> uploadPart(S3Request request, StoredObject part) {
    return addPart(request, part).thenApply(ObjectHandlers::createUploadResponse);
  }

  CompletableFuture<Response> copyPart(S3Request request) {
    return objectHandlers
        .readCopySource(request)
        .thenCompose(
            source -> {
              ByteRange range = getCopyRange(request, source.size());
              return service.blobStore().copyContent(source, range.start(), range.end());
            })
        .thenCompose(writer -> writer.finishObject(Map.of(), false))
        .thenCompose(part -> addPart(request, part))
        .thenApply(part -> ObjectHandlers.createCopyResponse("CopyPartResult", part));
  }

  private static ByteRange getCopyRange(S3Request request, long size) {
    String header = request.headers().get("x-amz-copy-source-range");
    if (header == null) {
      return new ByteRange(0, size);
    }
    ByteRange range =
        ByteRange.parseHeader(header, size)
            .filter(unused -> header.matches("bytes=[0-9]+-[0-9]+"))
            .orElseThrow(() -> S3Error.INVALID_ARGUMENT.createException("Invalid range " + header));
    if (!header.endsWith("-" + (range.end() - 1))) {
      throw S3Error.INVALID_RANGE.createException(
          "Range %s exceeds a source of %d bytes".formatted(header, size));
    }
    return range;
  }

  private CompletableFuture<StoredObject> addPart(S3Request request, StoredObject part) {
    int partNumber = parsePartNumber(request.getParameter("partNumber"));
    return service.uploads().addPart(request.name(), getUploadId(request), partNumber, part);
  }

  CompletableFuture<Response> completeUpload(S3Request request, byte[] xml) {
    List<UploadParts.Selection> selections =
        XmlElement.parseDocument(xml)
            .getRequiredChildren("Part", UploadParts.MAX_PART_NUMBER)
            .stream()
            .map(
                part ->
                    new UploadParts.Selection(
                        parsePartNumber(part.getText("PartNumber").strip()),
                        part.getText("ETag").strip().replace("\"", "")))
            .toList();
    return service
        .uploads()
        .completeUpload(request.name(), getUploadId(request), selections, request.getPrecondition())
        .thenApply(
            object ->
                startResult("CompleteMultipartUploadResult", request)
                    .addElement("ETag", object.getQuotedEtag())
                    .createResponse(200));
  }

  CompletableFuture<Response> abortUpload(S3Request request) {
    return service
        .uploads()
        .abortUpload(request.name(), getUploadId(request))
        .thenApply(unused -> Response.createEmpty(204));
  }

  CompletableFuture<Response> listParts(S3Request request) {
    int marker = request.getNumber("part-number-marker", 0);
    int limit = getLimit(request, "max-parts");
    return service
        .uploads()
        .listParts(request.name(), getUploadId(request))
        .thenApply(
            allParts -> {
              NavigableMap<Integer, StoredObject> parts = allParts.tailMap(marker, false);
              XmlWriter writer =
                  startResult("ListPartsResult", request)
                      .addElement("UploadId", getUploadId(request))
                      .addElement("PartNumberMarker", marker)
                      .addElement("MaxParts", limit)
                      .addElement("IsTruncated", parts.size() > limit);
              int lastNumber = marker;
              for (Map.Entry<Integer, StoredObject> part :
                  Iterables.limit(parts.entrySet(), limit)) {
                lastNumber = part.getKey();
                writer
                    .startElement("Part")
                    .addElement("PartNumber", lastNumber)
                    .addTime("LastModified", part.getValue().lastModifiedMillis())
                    .addElement("ETag", part.getValue().getQuotedEtag())
                    .addElement("Size", part.getValue().size())
                    .endElement();
              }
              return writer.addElement("NextPartNumberMarker", lastNumber).createResponse(200);
            });
  }

  CompletableFuture<Response> listUploads(S3Request request) {
    if (!request.getParameter("delimiter").isEmpty()) {
      throw S3Error.NOT_IMPLEMENTED.createException("A delimiter is unsupported for uploads");
    }
    int limit = getLimit(request, "max-uploads");
    return service
        .uploads()
        .listUploads(new ObjectName(request.name().bucket(), request.getParameter("prefix")))
        .thenApply(
            allUploads -> {
              List<MultipartUploads.OpenUpload> uploads =
                  allUploads.stream().filter(upload -> isAfterMarkers(upload, request)).toList();
              XmlWriter writer =
                  new XmlWriter("ListMultipartUploadsResult")
                      .addElement("Bucket", request.name().bucket())
                      .addElement("MaxUploads", limit)
                      .addElement("IsTruncated", uploads.size() > limit);
              if (uploads.size() > limit) {
                writer
                    .addElement("NextKeyMarker", uploads.get(limit - 1).key())
                    .addElement("NextUploadIdMarker", uploads.get(limit - 1).uploadId());
              }
              for (MultipartUploads.OpenUpload upload : Iterables.limit(uploads, limit)) {
                writer
                    .startElement("Upload")
                    .addElement("Key", upload.key())
                    .addElement("UploadId", upload.uploadId())
                    .addTime("Initiated", upload.initiatedMillis())
                    .endElement();
              }
              return writer.createResponse(200);
            });
  }

  private static boolean isAfterMarkers(MultipartUploads.OpenUpload upload, S3Request request) {
    int keyOrder =
        Key.encodeText(upload.key()).compareTo(Key.encodeText(request.getParameter("key-marker")));
    String idMarker = request.getParameter("upload-id-marker");
    return keyOrder > 0
        || (keyOrder == 0 && !idMarker.isEmpty() && upload.uploadId().compareTo(idMarker) > 0);
  }

  private static int getLimit(S3Request request, String parameter) {
    int maximum = ListHandlers.MAX_PAGE_SIZE;
    return Ints.constrainToRange(request.getNumber(parameter, maximum), 1, maximum);
  }

  private static int parsePartNumber(String text) {
    Integer number = Ints.tryParse(text);
    if (number == null || number < 1 || number > UploadParts.MAX_PART_NUMBER) {
      throw S3Error.INVALID_ARGUMENT.createException(
          "The part number is '%s'; expected 1 to %d".formatted(text, UploadParts.MAX_PART_NUMBER));
    }
    return number;
  }

  private static String getUploadId(S3Request request) {
    return request.getParameter("uploadId");
  }

  private static XmlWriter startResult(String rootName, S3Request request) {
    return new XmlWriter(rootName)
        .addElement("Bucket", request.name().bucket())
        .addElement("Key", request.name().key());
  }
}
