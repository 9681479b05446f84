package io.tablelog.bench.workload;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

/** A group of like clients, with the defaults of its shared settings. */
public sealed interface ClientGroup permits WriterGroup, MergeGroup, DashboardGroup {
  GroupSettings settings();

  /** Returns the group's kind as the report names it. */
  String getKind();

  default double getEndS(double runDurationS) {
    return Math.min(requireNonNullElse(settings().endS(), runDurationS), runDurationS);
  }

  /** Returns the time between a client's calls, which is infinite if it makes one call. */
  default double getIntervalS() {
    return requireNonNullElse(settings().intervalS(), Double.POSITIVE_INFINITY);
  }

  default PartitionRange getPartitions(int partitionCount) {
    return requireNonNullElse(settings().partitionRange(), new PartitionRange(0, partitionCount));
  }

  default KeyRange getKeys() {
    return requireNonNullElse(settings().keyRange(), KeyRange.DEFAULT);
  }

  /** Throws {@link IllegalArgumentException} if the group exceeds its table. */
  default void checkFields(int partitionCount) {
    checkArgument(
        getPartitions(partitionCount).end() <= partitionCount,
        "%s exceeds partition_count=%s",
        settings().partitionRange(),
        partitionCount);
  }
}
