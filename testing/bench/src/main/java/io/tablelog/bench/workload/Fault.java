package io.tablelog.bench.workload;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonProperty;

/** A fault that affects {@code count} targets from {@code startS}. */
public record Fault(
    @JsonProperty(required = true) double startS,
    double durationS,
    Integer count,
    @JsonProperty(required = true) Target target,
    @JsonProperty(required = true) Action action) {

  /** What a fault affects. */
  public enum Target {
    WRITER,
    MERGE,
    SERVICE_NODE,
    STORAGE_NODE,
    STORAGE
  }

  /** What happens to the target. */
  public enum Action {
    KILL,
    RESTART,
    PAUSE,
    /** A server stays alive but cannot serve. Only the user's fault command can apply this. */
    MISCONFIGURE,
    OUTAGE,
    DROP_RESPONSES
  }

  public Fault {
    count = requireNonNullElse(count, 1);
    checkArgument(
        startS >= 0 && durationS >= 0 && count >= 0,
        "A fault's start_s=%s, duration_s=%s and count=%s must not be negative",
        startS,
        durationS,
        count);
    checkArgument(
        target == Target.STORAGE || (action != Action.OUTAGE && action != Action.DROP_RESPONSES),
        "action=%s requires target=storage, but target=%s",
        action,
        target);
    checkArgument(
        target == Target.SERVICE_NODE || action != Action.MISCONFIGURE,
        "action=%s requires target=service_node, but target=%s",
        action,
        target);
  }

  /** Returns whether the fault affects nodes or storage, and so interrupts the steady state. */
  public boolean affectsInfrastructure() {
    return target != Target.WRITER && target != Target.MERGE;
  }
}
