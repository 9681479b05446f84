package io.tablelog.spark.write;

import io.tablelog.client.BatchId;
import io.tablelog.client.CommitConflictException;
import io.tablelog.jobs.JobResult;
import io.tablelog.spark.session.TableVersion;
import java.util.Optional;
import org.apache.spark.sql.catalyst.plans.logical.AppendData;

/** Runs an append whose query reads its target again, so that it catches up with other writers. */
@FunctionalInterface
public interface AppendRerun {
  /**
   * Commits {@code command}, whose ordinary write has failed with {@code conflict}.
   *
   * @throws CommitConflictException if the query has no form that can catch up
   */
  JobResult rerunAppend(
      TableVersion target,
      AppendData command,
      Optional<BatchId> batch,
      CommitConflictException conflict);
}
