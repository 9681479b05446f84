package io.tablelog.spark.procedure;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Iterables;
import io.tablelog.client.BatchId;
import io.tablelog.client.Transaction;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.Field;
import io.tablelog.jobs.JobResult;
import io.tablelog.jobs.TableJob;
import io.tablelog.jobs.rewrite.RedoPolicy;
import io.tablelog.jobs.rewrite.RewriteLoop;
import io.tablelog.spark.session.TableVersion;
import io.tablelog.spark.write.FileLimits;
import io.tablelog.spark.write.InputColumns;
import io.tablelog.spark.write.ReadSet;
import io.tablelog.spark.write.RowJobs;
import java.util.Arrays;
import java.util.List;
import org.apache.spark.sql.Column;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.execution.QueryExecution;
import org.apache.spark.sql.functions;
import org.jspecify.annotations.Nullable;

/**
 * An upsert by key. It first writes the source to data files, so that every round and every retried
 * task sees the same rows even if the source query is not deterministic.
 */
final class SparkMergeJob extends TableJob {
  private final TableVersion head;
  private final String sourceName;
  private final List<String> keyColumns;
  private final RedoPolicy policy;

  SparkMergeJob(TableVersion head, String sourceName, List<String> keyColumns, RedoPolicy policy) {
    super(head.table(), "merge");
    checkArgument(!keyColumns.isEmpty(), "Argument key must name at least one column");
    this.head = head;
    this.sourceName = sourceName;
    this.keyColumns = keyColumns;
    this.policy = policy;
  }

  @Override
  protected boolean redoesConflicts() {
    return true;
  }

  @Override
  protected JobResult runAttempt(@Nullable BatchId batch) {
    try (Transaction transaction = table.beginTransaction()) {
      transaction.setOperation(operation);
      RowJobs jobs =
          new RowJobs(
              head.travelTo(transaction.getSnapshot()),
              transaction.getFileAllocator(),
              FileLimits.DEFAULT);
      List<Field> keys = keyColumns.stream().map(jobs.getVersion().getSchema()::getField).toList();
      List<DataFile> sourceFiles = stageSource(jobs);
      checkUniqueKeys(jobs, sourceFiles, keys);
      return RewriteLoop.runJob(
          transaction, new UpsertRewriter(jobs, sourceFiles, keys), policy, batch);
    }
  }

  private List<DataFile> stageSource(RowJobs jobs) {
    SparkSession session = SparkSession.active();
    QueryExecution source = session.table(sourceName).queryExecution();
    checkArgument(
        ReadSet.findReads(head, source.analyzed()).isEmpty(),
        "Source %s reads the current version of the target table, which cannot be redone incrementally; use VERSION AS OF, or MERGE INTO",
        sourceName);
    Dataset<Row> rows =
        RowJobs.renameColumns(
            org.apache.spark.sql.classic.Dataset.ofRows(
                session, InputColumns.resolveColumns(jobs.getVersion(), source.analyzed(), false)),
            "s");
    Column[] partitionColumns =
        jobs.getColumns("s", jobs.getVersion().getDefinition().getPartitionFields());
    if (partitionColumns.length > 0) {
      rows =
          rows.hint("rebalance", (Object[]) partitionColumns)
              .sortWithinPartitions(partitionColumns);
    }
    return jobs.writeGroups(
            List.of(List.of()), rows.withColumn(RowJobs.GROUP, functions.lit(0)), "s")
        .get(0)
        .outputs();
  }

  private void checkUniqueKeys(RowJobs jobs, List<DataFile> sourceFiles, List<Field> keys) {
    Column[] columns = jobs.getColumns("s", keys);
    Column hasKey = Arrays.stream(columns).map(Column::isNotNull).reduce(Column::and).orElseThrow();
    List<Row> duplicates =
        jobs.readFiles(sourceFiles, "s")
            .where(hasKey)
            .groupBy(columns)
            .count()
            .where("count > 1")
            .drop("count")
            .takeAsList(1);
    checkArgument(
        duplicates.isEmpty(),
        "Source %s has several rows with key %s = %s",
        sourceName,
        keyColumns,
        Iterables.getFirst(duplicates, null));
  }
}
