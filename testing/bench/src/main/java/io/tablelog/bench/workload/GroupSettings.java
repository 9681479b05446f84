package io.tablelog.bench.workload;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.annotation.JsonAnySetter;
import com.fasterxml.jackson.annotation.JsonProperty;
import org.jspecify.annotations.Nullable;

/** The fields that writer, merge and dashboard groups share. An absent field is null. */
public record GroupSettings(
    @JsonProperty(required = true) int count,
    double startS,
    @Nullable Double endS,
    @Nullable Double intervalS,
    double phaseSpreadS,
    @Nullable PartitionRange partitionRange,
    double partitionSkew,
    @Nullable KeyRange keyRange) {
  public GroupSettings {
    checkArgument(
        count >= 0 && startS >= 0 && phaseSpreadS >= 0 && partitionSkew >= 0,
        "count=%s, start_s=%s, phase_spread_s=%s and partition_skew=%s must not be negative",
        count,
        startS,
        phaseSpreadS,
        partitionSkew);
    checkArgument(intervalS == null || intervalS > 0, "interval_s=%s must be positive", intervalS);
  }

  /**
   * Jackson passes the unknown fields of a group to its unwrapped member, and would ignore them.
   */
  @JsonAnySetter
  @SuppressWarnings("DoNotCallSuggester") // Only Jackson calls it.
  void rejectField(String name, @Nullable Object value) {
    throw new IllegalArgumentException("Unknown field %s=%s".formatted(name, value));
  }
}
