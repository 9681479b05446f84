package io.tablelog.bench.workload;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import org.jspecify.annotations.Nullable;

/** The fields that writer, merge and dashboard groups share. An absent field is null. */
public sealed interface ClientGroup permits WriterGroup, MergeGroup, DashboardGroup {
  int count();

  double startS();

  @Nullable Double endS();

  @Nullable Double intervalS();

  double phaseSpreadS();

  @Nullable PartitionRange partitionRange();

  double partitionSkew();

  @Nullable KeyRange keyRange();

  /** Returns the group's kind as the report names it. */
  String getKind();

  default double getEndS(double runDurationS) {
    return Math.min(requireNonNullElse(endS(), runDurationS), runDurationS);
  }

  /** Returns the time between a client's calls, which is infinite if it makes one call. */
  default double getIntervalS() {
    return requireNonNullElse(intervalS(), Double.POSITIVE_INFINITY);
  }

  default PartitionRange getPartitions(int partitionCount) {
    return requireNonNullElse(partitionRange(), new PartitionRange(0, partitionCount));
  }

  default KeyRange getKeys() {
    return requireNonNullElse(keyRange(), KeyRange.DEFAULT);
  }

  /** Throws {@link IllegalArgumentException} if a shared field is out of range. */
  default void checkFields(int partitionCount) {
    checkArgument(
        count() >= 0 && startS() >= 0 && phaseSpreadS() >= 0 && partitionSkew() >= 0,
        "count, start_s, phase_spread_s and partition_skew must not be negative in %s",
        this);
    checkArgument(getIntervalS() > 0, "interval_s=%s must be positive", intervalS());
    checkArgument(
        getPartitions(partitionCount).end() <= partitionCount,
        "%s exceeds partition_count=%s",
        partitionRange(),
        partitionCount);
  }
}
