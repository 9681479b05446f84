package handwritten;

import static handwritten.Retries.retryOperation;
import static handwritten.XmlDocuments.findChildren;
import static handwritten.XmlDocuments.getChildText;

import io.tablelog.storage.ListPage;
import io.tablelog.storage.ObjectInfo;
import io.tablelog.storage.ObjectKeys;
import io.tablelog.storage.StorageException;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.w3c.dom.Element;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.utils.Md5Utils;

/** Blocking listings and batch deletes under one root prefix, with retries. */
final class S3BucketOperations {
  /** The limit of the DeleteObjects API. */
  static final int MAX_DELETE_KEY_COUNT = 1000;

  private static final Set<String> PERMANENT_DELETE_CODES =
      Set.of("AccessDenied", "AllAccessDisabled", "NoSuchBucket");

  private final S3Transport transport;
  private final String rootPrefix;

  S3BucketOperations(S3Transport transport, String rootPrefix) {
    this.transport = transport;
    this.rootPrefix = rootPrefix;
  }

  ListPage listObjects(String prefix, String startAfter) {
    S3Request request = createListRequest(ObjectKeys.validatePrefix(prefix));
    if (!startAfter.isEmpty()) {
      request.addParameter("start-after", rootPrefix + startAfter);
    }
    while (true) {
      Element result = fetchListResult(request);
      UnaryOperator<String> keyDecoder = createKeyDecoder(result);
      List<ObjectInfo> objects = new ArrayList<>();
      for (Element contents : findChildren(result, "Contents")) {
        String key = keyDecoder.apply(getChildText(contents, "Key"));
        // Other tools mark directories with empty objects, whose keys are not valid here.
        if (!key.isEmpty() && !key.endsWith("/")) {
          objects.add(
              new ObjectInfo(
                  key,
                  Long.parseLong(getChildText(contents, "Size")),
                  Instant.parse(getChildText(contents, "LastModified"))));
        }
      }
      boolean truncated = advanceRequest(request, result);
      if (!objects.isEmpty() || !truncated) {
        return new ListPage(objects, truncated);
      }
    }
  }

  List<String> listDirectories(String prefix) {
    String directory = ObjectKeys.toDirectoryPrefix(prefix);
    S3Request request = createListRequest(directory).addParameter("delimiter", "/");
    List<String> names = new ArrayList<>();
    Element result;
    do {
      result = fetchListResult(request);
      UnaryOperator<String> keyDecoder = createKeyDecoder(result);
      for (Element commonPrefix : findChildren(result, "CommonPrefixes")) {
        String child = keyDecoder.apply(getChildText(commonPrefix, "Prefix"));
        names.add(child.substring(directory.length(), child.length() - 1));
      }
    } while (advanceRequest(request, result));
    names.sort(ObjectKeys.ORDER);
    return names;
  }

  /** Deletes at most {@link #MAX_DELETE_KEY_COUNT} keys, which include the root prefix. */
  void deleteObjects(List<String> bucketKeys) {
    byte[] body =
        XmlDocuments.writeItems(
            "Delete",
            "Object",
            bucketKeys.stream().map(key -> Map.of("Key", key)).toList(),
            // A quiet response lists only the failures.
            Map.of("Quiet", "true"));
    S3Request request =
        new S3Request(SdkHttpMethod.POST, "", body)
            .addParameter("delete", "")
            .addHeader("Content-MD5", Md5Utils.md5AsBase64(body));
    retryOperation(
        () -> {
          S3Response response = transport.sendRequest(request).requireSuccess();
          // Without failures, a quiet response may have no body.
          List<Element> errors =
              response.body().length == 0
                  ? List.of()
                  : findChildren(XmlDocuments.parseResponse(response, "DeleteResult"), "Error");
          for (Element error : errors) {
            String code = getChildText(error, "Code");
            if (!code.equals("NoSuchKey")) {
              throw new StorageException(
                  "DELETE of %s failed with %s".formatted(getChildText(error, "Key"), code),
                  !PERMANENT_DELETE_CODES.contains(code));
            }
          }
          return response;
        });
  }

  private S3Request createListRequest(String prefix) {
    return new S3Request(SdkHttpMethod.GET, "")
        .addParameter("list-type", "2")
        .addParameter("encoding-type", "url")
        .addParameter("prefix", rootPrefix + prefix);
  }

  private Element fetchListResult(S3Request request) {
    return retryOperation(
        () -> XmlDocuments.parseResponse(transport.sendRequest(request), "ListBucketResult"));
  }

  /** Points {@code request} at the page after {@code result}, and returns whether one exists. */
  private static boolean advanceRequest(S3Request request, Element result) {
    boolean truncated = Boolean.parseBoolean(getChildText(result, "IsTruncated"));
    if (truncated) {
      request.addParameter("continuation-token", getChildText(result, "NextContinuationToken"));
    }
    return truncated;
  }

  private UnaryOperator<String> createKeyDecoder(Element result) {
    boolean encoded = !findChildren(result, "EncodingType").isEmpty();
    return text ->
        (encoded ? URLDecoder.decode(text, StandardCharsets.UTF_8) : text)
            .substring(rootPrefix.length());
  }
}
