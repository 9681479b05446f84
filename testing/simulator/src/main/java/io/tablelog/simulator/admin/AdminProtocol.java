package io.tablelog.simulator.admin;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The paths and JSON messages of the administrative API. */
public final class AdminProtocol {
  /** No bucket name starts with an underscore. */
  public static final String PATH_PREFIX = "/_admin/";

  public static final String READY = "ready";
  public static final String STATUS = "status";
  public static final String FAULTS = "faults";
  public static final String PROFILE = "profile";
  public static final String EMPTY_OBJECTS = "empty-objects";
  public static final String MISSING_KEYS = "missing-keys";
  public static final String DELETIONS = "deletions";
  public static final String ADMISSIONS = "admissions";

  /** The most keys in one bulk request. */
  public static final int MAX_KEY_COUNT = 5000;

  private static final ObjectMapper MAPPER =
      JsonMapper.builder()
          .defaultSetterInfo(JsonSetter.Value.forContentNulls(Nulls.FAIL))
          .withConfigOverride(
              List.class, type -> type.setSetterInfo(JsonSetter.Value.forValueNulls(Nulls.FAIL)))
          .withConfigOverride(
              Set.class, type -> type.setSetterInfo(JsonSetter.Value.forValueNulls(Nulls.FAIL)))
          .withConfigOverride(
              Map.class, type -> type.setSetterInfo(JsonSetter.Value.forValueNulls(Nulls.FAIL)))
          .build();

  /** Keys of one bucket. */
  public record KeyBatch(@JsonSetter(nulls = Nulls.FAIL) String bucket, List<String> keys) {}

  /** Asks for one page of the deleted keys under {@code prefix} and after {@code marker}. */
  public record DeletionQuery(
      @JsonSetter(nulls = Nulls.FAIL) String bucket,
      @JsonSetter(nulls = Nulls.AS_EMPTY) String prefix,
      @JsonSetter(nulls = Nulls.AS_EMPTY) String marker) {}

  private AdminProtocol() {}

  public static byte[] encodeMessage(Object message) {
    try {
      return MAPPER.writeValueAsBytes(message);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Parses a message; throws {@link IllegalArgumentException} if it is malformed. */
  public static <T> T decodeMessage(byte[] json, Class<T> type) {
    try {
      T message = MAPPER.readValue(json, type);
      checkArgument(message != null, "Expected %s, but the JSON is null", type.getSimpleName());
      return message;
    } catch (IOException e) {
      throw new IllegalArgumentException(
          "Invalid %s: %s".formatted(type.getSimpleName(), e.getMessage()), e);
    }
  }
}
