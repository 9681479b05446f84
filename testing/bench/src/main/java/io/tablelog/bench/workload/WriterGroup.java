package io.tablelog.bench.workload;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonUnwrapped;

/** Streaming writers, each of which commits one batch per interval. */
public record WriterGroup(
    @JsonUnwrapped GroupSettings settings,
    ReadSet readSet,
    Integer maxAttempts,
    @JsonProperty(required = true) int filesPerBatch,
    double rerunRatio,
    double outOfOrderRatio)
    implements ClientGroup {
  public WriterGroup {
    readSet = requireNonNullElse(readSet, ReadSet.NONE);
    maxAttempts = requireNonNullElse(maxAttempts, 1);
    checkArgument(
        maxAttempts > 0 && filesPerBatch > 0,
        "max_attempts=%s and files_per_batch=%s must be positive",
        maxAttempts,
        filesPerBatch);
    checkArgument(
        Math.min(rerunRatio, outOfOrderRatio) >= 0 && Math.max(rerunRatio, outOfOrderRatio) <= 1,
        "rerun_ratio=%s and out_of_order_ratio=%s must be between 0 and 1",
        rerunRatio,
        outOfOrderRatio);
  }

  @Override
  public String getKind() {
    return "writer";
  }
}
