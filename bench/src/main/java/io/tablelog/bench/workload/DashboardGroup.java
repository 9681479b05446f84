package io.tablelog.bench.workload;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.EnumMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Readers, each of which plans one scan per interval. */
public record DashboardGroup(
    @JsonProperty(required = true) int count,
    double startS,
    @Nullable Double endS,
    @Nullable Double intervalS,
    double phaseSpreadS,
    @Nullable PartitionRange partitionRange,
    double partitionSkew,
    @Nullable KeyRange keyRange,
    @JsonProperty(required = true) Map<PlanKind, Double> predicateMix)
    implements ClientGroup {
  public DashboardGroup {
    checkArgument(
        predicateMix.values().stream().allMatch(weight -> weight >= 0)
            && predicateMix.values().stream().anyMatch(weight -> weight > 0),
        "predicate_mix=%s needs a positive weight and no negative one",
        predicateMix);
    predicateMix = new EnumMap<>(predicateMix);
  }

  @Override
  public String getKind() {
    return "dashboard";
  }
}
