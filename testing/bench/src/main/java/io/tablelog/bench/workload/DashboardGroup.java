package io.tablelog.bench.workload;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import java.util.EnumMap;
import java.util.Map;

/** Readers, each of which plans one scan per interval. */
public record DashboardGroup(
    @JsonUnwrapped GroupSettings settings,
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
