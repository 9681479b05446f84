package io.tablelog.spark.write;

import io.tablelog.client.BatchId;
import io.tablelog.client.CommitConflictException;
import io.tablelog.jobs.JobResult;
import io.tablelog.spark.session.TableVersion;
import java.util.Optional;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;

/** Runs an append, or an overwrite of all rows, again after the rows that it read have changed. */
@FunctionalInterface
public interface AppendRerun {
  /**
   * Commits {@code command}, whose ordinary write has failed with {@code conflict}.
   *
   * @throws CommitConflictException if the query has no form that can catch up
   */
  JobResult rerunAppend(
      TableVersion target,
      LogicalPlan command,
      Optional<BatchId> batch,
      CommitConflictException conflict);
}
