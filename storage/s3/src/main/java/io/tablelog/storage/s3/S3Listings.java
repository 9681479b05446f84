package io.tablelog.storage.s3;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.storage.BlockingExecutor;
import io.tablelog.storage.ListPage;
import io.tablelog.storage.ObjectInfo;
import io.tablelog.storage.ObjectKeys;
import io.tablelog.storage.StorageException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.services.s3.model.CommonPrefix;
import software.amazon.awssdk.services.s3.model.EncodingType;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.S3Object;

/** Blocking listings under one root prefix, with retries. */
final class S3Listings {
  /** Below the 1,000 names of a page, so that a range has room for unexpected ones. */
  private static final int RANGE_NAME_COUNT = 900;

  private final S3Transport transport;
  private final String rootPrefix;

  S3Listings(S3Transport transport, String rootPrefix) {
    this.transport = transport;
    this.rootPrefix = rootPrefix;
  }

  ListPage listObjects(String prefix, String startAfter) {
    ListObjectsV2Request.Builder request = createRequest(ObjectKeys.validatePrefix(prefix));
    if (!startAfter.isEmpty()) {
      request.startAfter(rootPrefix + startAfter);
    }
    while (true) {
      ListObjectsV2Response page = fetchNextPage(request);
      List<ObjectInfo> objects = new ArrayList<>();
      for (S3Object object : page.contents()) {
        String key = object.key().substring(rootPrefix.length());
        // Other tools mark directories with empty objects, whose keys are not valid here.
        if (!key.isEmpty() && !key.endsWith("/")) {
          objects.add(new ObjectInfo(key, object.size(), object.lastModified()));
        }
      }
      if (!objects.isEmpty() || !page.isTruncated()) {
        checkOrder(startAfter, objects);
        return new ListPage(objects, page.isTruncated());
      }
    }
  }

  /** Callers page by the last key, so they would skip objects or repeat a page forever. */
  private void checkOrder(String startAfter, List<ObjectInfo> objects) {
    String previousKey = startAfter;
    for (ObjectInfo object : objects) {
      if (ObjectKeys.ORDER.compare(object.key(), previousKey) <= 0) {
        throw new StorageException(
            "A listing has key=%s after key=%s; use a service that sorts listings and honours start-after"
                .formatted(rootPrefix + object.key(), rootPrefix + previousKey),
            false);
      }
      previousKey = object.key();
    }
  }

  /** Lists one range on {@code executor} for each page of {@code expectedNames}. Does not block. */
  CompletableFuture<List<String>> listDirectories(
      String prefix, List<String> expectedNames, BlockingExecutor executor) {
    CompletableFuture<Set<String>> union = completedFuture(new TreeSet<>(ObjectKeys.ORDER));
    for (int index = 0; index == 0 || index < expectedNames.size(); index += RANGE_NAME_COUNT) {
      String start = index == 0 ? "" : expectedNames.get(index);
      String end =
          index + RANGE_NAME_COUNT < expectedNames.size()
              ? expectedNames.get(index + RANGE_NAME_COUNT)
              : "";
      union =
          union.thenCombine(
              executor.submitOperation(() -> listRange(prefix, start, end)),
              (names, range) -> {
                names.addAll(range);
                return names;
              });
    }
    return union.thenApply(List::copyOf);
  }

  /** Lists at least the directories of the keys in (start, end]. An empty bound is open. */
  private List<String> listRange(String prefix, String start, String end) {
    String directory = ObjectKeys.toDirectoryPrefix(prefix);
    ListObjectsV2Request.Builder request = createRequest(directory).delimiter("/");
    if (!start.isEmpty()) {
      request.startAfter(rootPrefix + directory + start);
    }
    List<String> names = new ArrayList<>();
    ListObjectsV2Response page;
    do {
      page = fetchNextPage(request);
      for (CommonPrefix child : page.commonPrefixes()) {
        names.add(
            child
                .prefix()
                .substring(rootPrefix.length() + directory.length(), child.prefix().length() - 1));
      }
    } while (page.isTruncated()
        && (end.isEmpty()
            || names.isEmpty()
            || ObjectKeys.ORDER.compare(names.get(names.size() - 1) + "/", end) < 0));
    return names;
  }

  private ListObjectsV2Request.Builder createRequest(String prefix) {
    return ListObjectsV2Request.builder()
        .bucket(transport.getBucket())
        .encodingType(EncodingType.URL)
        .prefix(rootPrefix + prefix);
  }

  /** Fetches the page that {@code request} names, and points {@code request} at the next one. */
  private ListObjectsV2Response fetchNextPage(ListObjectsV2Request.Builder request) {
    ListObjectsV2Response page =
        Retries.retryOperation(
            () ->
                transport.sendRequest(
                    SdkHttpMethod.GET,
                    rootPrefix,
                    (client, overrides) ->
                        requireComplete(
                            client.listObjectsV2(
                                request.overrideConfiguration(overrides).build()))));
    request.continuationToken(page.nextContinuationToken());
    return page;
  }

  /** The SDK reads an empty body, or a proxy's page, as a listing without objects. */
  private static ListObjectsV2Response requireComplete(ListObjectsV2Response page)
      throws IOException {
    if (page.isTruncated() == null
        || (page.isTruncated() && page.nextContinuationToken() == null)) {
      throw new IOException("The response is not a complete listing");
    }
    return page;
  }
}
