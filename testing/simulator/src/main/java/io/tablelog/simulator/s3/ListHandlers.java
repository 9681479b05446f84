package io.tablelog.simulator.s3;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tablelog.simulator.http.Response;
import io.tablelog.simulator.object.Listing;
import io.tablelog.simulator.object.ObjectService;
import io.tablelog.simulator.object.S3Error;
import io.tablelog.simulator.object.StoredObject;
import java.net.URLEncoder;
import java.util.Base64;
import java.util.concurrent.CompletableFuture;

/** Executes ListObjects in both versions, ListObjectVersions and ListBuckets. */
final class ListHandlers {
  static final int MAX_PAGE_SIZE = 1000;

  private final ObjectService service;

  ListHandlers(ObjectService service) {
    this.service = service;
  }

  CompletableFuture<Response> listBuckets() {
    return service
        .buckets()
        .listBuckets()
        .thenApply(
            buckets -> {
              XmlWriter writer = new XmlWriter("ListAllMyBucketsResult");
              addOwner(writer).startElement("Buckets");
              buckets.forEach(
                  (name, createdMillis) ->
                      writer
                          .startElement("Bucket")
                          .addElement("Name", name)
                          .addTime("CreationDate", createdMillis)
                          .endElement());
              return writer.createResponse(200);
            });
  }

  CompletableFuture<Response> listObjects(S3Request request) {
    Listing.Query query =
        new Listing.Query(
            request.getParameter("prefix"),
            request.getParameter("delimiter"),
            getMarker(request),
            Math.min(request.getNumber("max-keys", MAX_PAGE_SIZE), MAX_PAGE_SIZE));
    return service
        .lister()
        .listObjects(request.name().bucket(), query)
        .thenApply(listing -> createListResponse(request, query, listing));
  }

  private static String getMarker(S3Request request) {
    if (!request.hasParameter("list-type")) {
      return request.getParameter(request.hasParameter("versions") ? "key-marker" : "marker");
    }
    String token = request.getParameter("continuation-token");
    try {
      return token.isEmpty()
          ? request.getParameter("start-after")
          : new String(Base64.getUrlDecoder().decode(token), UTF_8);
    } catch (IllegalArgumentException e) {
      throw S3Error.INVALID_ARGUMENT.createException("Invalid continuation token " + token);
    }
  }

  private static Response createListResponse(
      S3Request request, Listing.Query query, Listing listing) {
    boolean listsVersions = request.hasParameter("versions");
    XmlWriter writer =
        new XmlWriter(listsVersions ? "ListVersionsResult" : "ListBucketResult")
            .addElement("Name", request.name().bucket())
            .addElement("MaxKeys", query.limit())
            .addElement("IsTruncated", listing.nextMarker() != null);
    // Version 1 repeats the prefix unencoded, as S3 does.
    boolean isVersion1 = !listsVersions && !request.hasParameter("list-type");
    writer.addElement("Prefix", isVersion1 ? query.prefix() : encodeKey(request, query.prefix()));
    if (!query.delimiter().isEmpty()) {
      writer.addElement("Delimiter", encodeKey(request, query.delimiter()));
    }
    if (request.hasParameter("encoding-type")) {
      writer.addElement("EncodingType", "url");
    }
    if (request.hasParameter("list-type")) {
      addTokens(writer, request, listing);
    } else {
      addMarkers(writer, request, listsVersions ? "KeyMarker" : "Marker", listing);
    }
    listing.objects().forEach((key, object) -> addObject(writer, request, key, object));
    for (String prefix : listing.commonPrefixes()) {
      writer
          .startElement("CommonPrefixes")
          .addElement("Prefix", encodeKey(request, prefix))
          .endElement();
    }
    return writer.createResponse(200);
  }

  private static void addTokens(XmlWriter writer, S3Request request, Listing listing) {
    writer.addElement("KeyCount", listing.objects().size() + listing.commonPrefixes().size());
    if (request.hasParameter("continuation-token")) {
      writer.addElement("ContinuationToken", request.getParameter("continuation-token"));
    }
    if (request.hasParameter("start-after")) {
      writer.addElement("StartAfter", encodeKey(request, request.getParameter("start-after")));
    }
    if (listing.nextMarker() != null) {
      writer.addElement(
          "NextContinuationToken",
          Base64.getUrlEncoder().encodeToString(listing.nextMarker().getBytes(UTF_8)));
    }
  }

  private static void addMarkers(
      XmlWriter writer, S3Request request, String name, Listing listing) {
    writer.addElement(name, encodeKey(request, getMarker(request)));
    if (listing.nextMarker() != null) {
      writer.addElement("Next" + name, encodeKey(request, listing.nextMarker()));
      if (request.hasParameter("versions")) {
        writer.addElement("NextVersionIdMarker", "null");
      }
    }
  }

  private static void addObject(
      XmlWriter writer, S3Request request, String key, StoredObject object) {
    boolean listsVersions = request.hasParameter("versions");
    writer
        .startElement(listsVersions ? "Version" : "Contents")
        .addElement("Key", encodeKey(request, key))
        .addTime("LastModified", object.lastModifiedMillis())
        .addElement("ETag", object.getQuotedEtag())
        .addElement("Size", object.size())
        .addElement("StorageClass", "STANDARD");
    if (listsVersions) {
      writer.addElement("VersionId", "null").addElement("IsLatest", true);
    }
    if (!request.hasParameter("list-type") || request.getParameter("fetch-owner").equals("true")) {
      addOwner(writer);
    }
    writer.endElement();
  }

  @CanIgnoreReturnValue
  private static XmlWriter addOwner(XmlWriter writer) {
    return writer
        .startElement("Owner")
        .addElement("ID", "simulator")
        .addElement("DisplayName", "simulator")
        .endElement();
  }

  private static String encodeKey(S3Request request, String key) {
    return request.hasParameter("encoding-type")
        ? URLEncoder.encode(key, UTF_8).replace("+", "%20").replace("%2F", "/")
        : key;
  }
}
