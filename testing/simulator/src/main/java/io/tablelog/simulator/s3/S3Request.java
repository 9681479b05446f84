package io.tablelog.simulator.s3;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Ints;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.tablelog.simulator.object.ObjectName;
import io.tablelog.simulator.object.Precondition;
import io.tablelog.simulator.object.S3Error;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The parsed head of a path-style S3 request. Bucket and key are empty where the path has none. */
record S3Request(
    String method, ObjectName name, Map<String, List<String>> parameters, HttpHeaders headers) {
  static final Set<String> STORED_HEADERS =
      Set.of(
          "cache-control",
          "content-disposition",
          "content-encoding",
          "content-language",
          "content-type",
          "expires");

  static S3Request parseRequest(HttpRequest request) {
    QueryStringDecoder target = decodeTarget(request.uri());
    return new S3Request(
        request.method().name(), parseName(target.path()), target.parameters(), request.headers());
  }

  /** Decodes a path and query; it refuses bytes that would otherwise silently name another key. */
  private static QueryStringDecoder decodeTarget(String uri) {
    try {
      QueryStringDecoder target = new QueryStringDecoder(uri, UTF_8, true, 100, true);
      boolean hasInvalidUtf8 =
          target.path().indexOf('\uFFFD') >= 0
              && !target.rawPath().toUpperCase(Locale.ROOT).contains("%EF%BF%BD");
      checkArgument(!hasInvalidUtf8 && uri.chars().allMatch(character -> character < 0x80));
      var unused = target.parameters();
      return target;
    } catch (IllegalArgumentException e) {
      throw S3Error.INVALID_URI.createException("The URI is not percent-encoded UTF-8");
    }
  }

  private static ObjectName parseName(String path) {
    String[] segments = path.substring(path.startsWith("/") ? 1 : 0).split("/", 2);
    return new ObjectName(segments[0], segments.length > 1 ? segments[1] : "");
  }

  ObjectName getCopySource() {
    return parseName(decodeTarget(headers.get("x-amz-copy-source", "")).path());
  }

  boolean hasParameter(String parameter) {
    return parameters.containsKey(parameter);
  }

  /** Returns a query parameter, or the empty string. */
  String getParameter(String parameter) {
    List<String> values = parameters.get(parameter);
    return values == null ? "" : values.get(0);
  }

  int getNumber(String parameter, int defaultValue) {
    String text = getParameter(parameter);
    Integer number = text.isEmpty() ? Integer.valueOf(defaultValue) : Ints.tryParse(text);
    if (number == null || number < 0) {
      throw S3Error.INVALID_ARGUMENT.createException(
          "%s is '%s'; expected a non-negative integer".formatted(parameter, text));
    }
    return number;
  }

  Precondition getPrecondition() {
    return new Precondition(headers.get("If-Match"), headers.get("If-None-Match"));
  }

  /** Returns the headers that a later GET of the object repeats, with lower-case names. */
  Map<String, String> getStoredHeaders() {
    Map<String, String> stored = new HashMap<>();
    for (Map.Entry<String, String> header : headers) {
      String headerName = header.getKey().toLowerCase(Locale.ROOT);
      if (STORED_HEADERS.contains(headerName) || headerName.startsWith("x-amz-meta-")) {
        stored.merge(headerName, header.getValue(), (first, second) -> first + "," + second);
      }
    }
    stored.computeIfPresent("content-encoding", (unused, value) -> removeChunkedEncoding(value));
    return stored;
  }

  private static @Nullable String removeChunkedEncoding(String encodings) {
    String remaining =
        Arrays.stream(encodings.split(","))
            .filter(encoding -> !encoding.strip().equals("aws-chunked"))
            .collect(Collectors.joining(","))
            .strip();
    return remaining.isEmpty() ? null : remaining;
  }
}
