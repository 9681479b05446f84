package io.tablelog.bench.workload;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonUnwrapped;

/** Jobs that each rewrite files in one slice of the group's partitions. */
public record MergeGroup(
    @JsonUnwrapped GroupSettings settings,
    ReadSet readSet,
    Integer maxAttempts,
    double durationS,
    int removedFileCount,
    int addedFileCount)
    implements ClientGroup {
  public MergeGroup {
    readSet = requireNonNullElse(readSet, ReadSet.NONE);
    maxAttempts = requireNonNullElse(maxAttempts, 1);
    checkArgument(maxAttempts > 0, "max_attempts=%s must be positive", maxAttempts);
    checkArgument(
        durationS >= 0 && removedFileCount >= 0 && addedFileCount >= 0,
        "A merge's duration_s=%s, removed_file_count=%s and added_file_count=%s must not be negative",
        durationS,
        removedFileCount,
        addedFileCount);
  }

  @Override
  public String getKind() {
    return "merge";
  }
}
