package io.tablelog.storage.s3;

import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.Locale;
import java.util.Map;
import java.util.SortedMap;
import java.util.StringJoiner;
import java.util.TreeMap;
import software.amazon.awssdk.http.SdkHttpMethod;

/**
 * An unsigned request that is not yet bound to an endpoint.
 *
 * @param key the key within the bucket, or {@code ""} for a request to the bucket
 * @param headers by lower-case name
 * @param parameters the query parameters, with percent-encoded names and values
 */
record S3Request(
    SdkHttpMethod method,
    String key,
    SortedMap<String, String> headers,
    SortedMap<String, String> parameters,
    byte[] body) {
  S3Request(SdkHttpMethod method, String key) {
    this(method, key, new TreeMap<>(), new TreeMap<>(), new byte[0]);
  }

  S3Request(SdkHttpMethod method, String key, byte[] body) {
    this(method, key, new TreeMap<>(), new TreeMap<>(), body);
    headers.put("content-type", "application/octet-stream");
  }

  S3Request addHeader(String name, String value) {
    headers.put(name.toLowerCase(Locale.ROOT), value);
    return this;
  }

  S3Request addParameter(String name, String value) {
    parameters.put(encodeText(name), encodeText(value));
    return this;
  }

  /** Returns the percent-encoded path of the key under {@code bucketPath}. */
  String getPath(String bucketPath) {
    return bucketPath + "/" + encodeText(key).replace("%2F", "/");
  }

  /** Returns the query in the canonical form of a signature, or {@code ""}. */
  String getQuery() {
    StringJoiner query = new StringJoiner("&");
    for (Map.Entry<String, String> parameter : parameters.entrySet()) {
      query.add(parameter.getKey() + "=" + parameter.getValue());
    }
    return query.toString();
  }

  /** Encodes all but the unreserved characters of RFC 3986, which differ from an HTML form's. */
  private static String encodeText(String text) {
    return URLEncoder.encode(text, StandardCharsets.UTF_8)
        .replace("+", "%20")
        .replace("*", "%2A")
        .replace("%7E", "~");
  }
}
