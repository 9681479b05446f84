package io.tablelog.bench.workload;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.MapperFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import java.util.List;
import java.util.Set;

/** One run, as described by a workload file. Times are seconds from the end of the preload. */
public record Workload(
    @JsonProperty(required = true) long seed,
    @JsonProperty(required = true) double durationS,
    double warmupS,
    @JsonProperty(required = true) String storageProfile,
    @JsonProperty(required = true) List<TableGroup> tables,
    @JsonProperty(required = true) CleanupSettings cleanup,
    List<Fault> faults) {
  /** The time that pending calls get after the run, and that a fault's window outlasts it. */
  public static final double GRACE_S = 10;

  private static final ObjectMapper MAPPER =
      JsonMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(MapperFeature.ACCEPT_CASE_INSENSITIVE_ENUMS)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .enable(DeserializationFeature.FAIL_ON_NUMBERS_FOR_ENUMS)
          .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
          .build();

  public Workload {
    checkArgument(
        warmupS >= 0 && durationS > warmupS,
        "Expected 0 <= warmup_s < duration_s, but warmup_s=%s and duration_s=%s",
        warmupS,
        durationS);
    checkArgument(
        Set.of("s3-standard", "s3-throttled", "s3-express", "none").contains(storageProfile),
        "storage_profile=%s must be s3-standard, s3-throttled, s3-express or none",
        storageProfile);
    checkArgument(!tables.isEmpty(), "tables must not be empty");
    requireNonNull(cleanup, "cleanup must not be null");
    faults = requireNonNullElse(faults, List.of());
  }

  /**
   * Parses and validates the text of a workload file.
   *
   * @throws IllegalArgumentException if a field is unknown, missing or out of range
   */
  public static Workload parseJson(String json) {
    try {
      return MAPPER.readValue(json, Workload.class);
    } catch (JsonProcessingException e) {
      throw new IllegalArgumentException("Invalid workload: " + e.getMessage(), e);
    }
  }
}
