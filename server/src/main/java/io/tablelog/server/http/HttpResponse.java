package io.tablelog.server.http;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import io.tablelog.core.service.ServiceException;
import io.tablelog.storage.StorageException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.eclipse.jetty.http.HttpHeader;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A complete response. */
public record HttpResponse(int status, String contentType, byte[] body, Optional<String> etag) {
  private static final Logger LOG = LoggerFactory.getLogger(HttpResponse.class);
  private static final JsonMapper MAPPER =
      JsonMapper.builder().propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE).build();

  public HttpResponse(int status, String contentType, byte[] body) {
    this(status, contentType, body, Optional.empty());
  }

  /** Adds the quoted {@code entityTag}, and omits the body if {@code request} names that tag. */
  public HttpResponse withEtag(String entityTag, HttpRequest request) {
    boolean isUnchanged =
        request.headers().getCSV(HttpHeader.IF_NONE_MATCH, true).stream()
            .anyMatch(List.of(entityTag, "W/" + entityTag, "*")::contains);
    return new HttpResponse(
        isUnchanged ? 304 : status,
        contentType,
        isUnchanged ? new byte[0] : body,
        Optional.of(entityTag));
  }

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

  /** Returns the error for {@code failure}. Only the log gets the details of an unexpected one. */
  static HttpResponse ofFailure(Throwable failure) {
    String message = String.valueOf(failure.getMessage());
    return switch (classifyFailure(failure)) {
      case INVALID_REQUEST -> ofError(400, "BadRequestException", message);
      case PERMISSION_DENIED -> ofError(403, "ForbiddenException", message);
      case VERSION_UNAVAILABLE -> ofError(404, "NotFoundException", message);
      case CANCELLED, OVERLOADED, STORAGE_UNAVAILABLE, SERVER_UNAVAILABLE ->
          ofError(503, "ServiceUnavailableException", message);
      case INTERNAL -> {
        LOG.error("An HTTP request failed", failure);
        yield ofError(500, "InternalServerError", "The request failed; see the server's log");
      }
    };
  }

  private static ServiceException.Code classifyFailure(Throwable failure) {
    if (failure instanceof ServiceException known) {
      return known.getCode();
    } else if (failure instanceof StorageException storage && storage.isRetryable()) {
      return ServiceException.Code.STORAGE_UNAVAILABLE;
    }
    return failure instanceof IllegalArgumentException
        ? ServiceException.Code.INVALID_REQUEST
        : ServiceException.Code.INTERNAL;
  }
}
