package io.tablelog.server.http;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.Map;

/** A complete response. */
public record HttpResponse(int status, String contentType, byte[] body) {
  private static final JsonMapper MAPPER =
      JsonMapper.builder().propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE).build();

  public static HttpResponse ofText(int status, String text) {
    return new HttpResponse(
        status, "text/plain; charset=utf-8", text.getBytes(StandardCharsets.UTF_8));
  }

  /** Serializes {@code value}, with the properties of records in snake case. */
  public static HttpResponse ofJson(int status, Object value) {
    try {
      return new HttpResponse(status, "application/json", MAPPER.writeValueAsBytes(value));
    } catch (JsonProcessingException failure) {
      throw new UncheckedIOException(failure);
    }
  }

  /** Returns an error in the form that Iceberg REST clients parse. */
  public static HttpResponse ofError(int status, String type, String message) {
    return ofJson(
        status, Map.of("error", Map.of("code", status, "type", type, "message", message)));
  }
}
