package io.tablelog.spark.write;

import com.google.common.collect.ImmutableSet;
import io.tablelog.client.BatchId;
import io.tablelog.client.Transaction;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.PartitionSpec;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.jobs.JobResult;
import io.tablelog.jobs.SchemaChangedException;
import io.tablelog.jobs.rewrite.RedoPolicy;
import io.tablelog.planner.RowChangeJob;
import io.tablelog.planner.engine.Statement;
import io.tablelog.spark.convert.RowCondition;
import io.tablelog.spark.engine.PartitionFilter;
import io.tablelog.spark.engine.RowChange;
import io.tablelog.spark.engine.SparkStatement;
import io.tablelog.spark.read.ReadSet;
import io.tablelog.spark.session.TableVersion;
import java.util.List;
import java.util.Optional;

/** The rows that an overwrite removes. */
sealed interface Replacement {

  /** Returns the statement that deletes the rows and adds {@code files}. */
  Statement createStatement(TableVersion target, ReadSet reads, List<DataFile> files);

  /** Runs that statement until it commits. It continues after a concurrent ADD COLUMN. */
  default JobResult commitFiles(
      Transaction transaction,
      TableVersion target,
      ReadSet reads,
      List<DataFile> files,
      Optional<BatchId> batch) {
    try (Statement statement = createStatement(target, reads, files)) {
      return RowChangeJob.commitStatement(
          transaction, statement, RedoPolicy.DEFAULT, batch.orElse(null));
    } catch (SchemaChangedException e) {
      TableDefinition current = transaction.getSnapshot().getDefinition();
      if (!target.pendingChanges().isEmpty()
          || !current.getSchema().getFields().containsAll(target.getSchema().getFields())
          || !current.getPartitioning().equals(target.getDefinition().getPartitioning())) {
        throw e;
      }
      return commitFiles(
          transaction, target.withSnapshot(transaction.getSnapshot()), reads, files, batch);
    }
  }

  /** The rows that match any condition. */
  record MatchingRows(RowCondition condition) implements Replacement {
    @Override
    public Statement createStatement(TableVersion target, ReadSet reads, List<DataFile> files) {
      return new SparkStatement(target, RowChange.ofDeletion(condition), reads, files);
    }
  }

  /** Every row of the table. */
  record AllRows() implements Replacement {
    @Override
    public Statement createStatement(TableVersion target, ReadSet reads, List<DataFile> files) {
      return SparkStatement.ofPartitionOverwrite(target, PartitionFilter.ALL_ROWS, reads, files);
    }
  }

  /** The partitions that the write has rows for. */
  record WrittenPartitions() implements Replacement {
    @Override
    public Statement createStatement(TableVersion target, ReadSet reads, List<DataFile> files) {
      // As in Delta Lake, the mode applies only to partitioned tables, even for an empty write.
      PartitionSpec spec = target.getDefinition().getPartitionSpec();
      PartitionFilter filter =
          spec.isPartitioned()
              ? new PartitionFilter(
                  spec,
                  files.stream().map(DataFile::getPartition).collect(ImmutableSet.toImmutableSet()))
              : PartitionFilter.ALL_ROWS;
      return SparkStatement.ofPartitionOverwrite(target, filter, reads, files);
    }
  }
}
