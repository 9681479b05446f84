package io.tablelog.spark.write;

import io.tablelog.client.BatchId;
import io.tablelog.core.file.DataFile;
import io.tablelog.spark.session.TableVersion;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.apache.spark.sql.connector.distributions.Distribution;
import org.apache.spark.sql.connector.distributions.Distributions;
import org.apache.spark.sql.connector.expressions.Expressions;
import org.apache.spark.sql.connector.expressions.FieldReference;
import org.apache.spark.sql.connector.expressions.NamedReference;
import org.apache.spark.sql.connector.expressions.SortDirection;
import org.apache.spark.sql.connector.expressions.SortOrder;
import org.apache.spark.sql.connector.write.BatchWrite;
import org.apache.spark.sql.connector.write.DataWriterFactory;
import org.apache.spark.sql.connector.write.LogicalWriteInfo;
import org.apache.spark.sql.connector.write.PhysicalWriteInfo;
import org.apache.spark.sql.connector.write.RequiresDistributionAndOrdering;
import org.apache.spark.sql.connector.write.WriterCommitMessage;
import org.apache.spark.sql.connector.write.streaming.StreamingWrite;

/** A batch write, or one micro-batch of a streaming write. */
final class TablelogWrite implements RequiresDistributionAndOrdering, RetryableWrite {
  private final TableVersion target;
  private final LogicalWriteInfo info;
  private final String operation;
  private final Supplier<Optional<Replacement>> findReplacement;
  private final NamedReference[] partitionColumns;
  private boolean streaming;

  TablelogWrite(
      TableVersion target,
      LogicalWriteInfo info,
      String operation,
      Supplier<Optional<Replacement>> findReplacement) {
    this.target = target;
    this.info = info;
    this.operation = operation;
    this.findReplacement = findReplacement;
    this.partitionColumns =
        target.getDefinition().getPartitionFields().stream()
            .flatMap(
                field ->
                    Arrays.stream(info.schema().fieldNames())
                        .filter(field.name()::equalsIgnoreCase)
                        .limit(1))
            .map(FieldReference::column)
            .toArray(NamedReference[]::new);
  }

  @Override
  public String description() {
    return operation + " " + target.table().getName();
  }

  /** A shuffle gives fewer files, but adds a stage to every micro-batch. */
  @Override
  public Distribution requiredDistribution() {
    return partitionColumns.length > 0 && info.options().getBoolean("shuffle", !streaming)
        ? Distributions.clustered(partitionColumns)
        : Distributions.unspecified();
  }

  @Override
  public boolean distributionStrictlyRequired() {
    return streaming;
  }

  /** With sorted input a task has one open file, however many partitions it writes. */
  @Override
  public SortOrder[] requiredOrdering() {
    return Arrays.stream(partitionColumns)
        .map(column -> Expressions.sort(column, SortDirection.ASCENDING))
        .toArray(SortOrder[]::new);
  }

  @Override
  public BatchWrite toBatch() {
    Optional<BatchId> batch = BatchIds.takeBatchId(info.options());
    DriverCommit commit =
        new DriverCommit(
            target, operation, ReadSet.findReads(target), findReplacement.get().orElse(null));
    return new BatchWrite() {
      @Override
      public DataWriterFactory createBatchWriterFactory(PhysicalWriteInfo physicalInfo) {
        return new TaskWriterFactory(target.getFiles(), commit.getFileAllocator(), List.of());
      }

      @Override
      public boolean useCommitCoordinator() {
        return false;
      }

      @Override
      public void commit(WriterCommitMessage[] messages) {
        commit.commitFiles(collectFiles(messages), batch);
      }

      @Override
      public void abort(WriterCommitMessage[] messages) {}
    };
  }

  /** Spark calls this method before it asks for the distribution. */
  @Override
  public StreamingWrite toStreaming() {
    streaming = true;
    return new MicroBatchWrite(target, info, operation, findReplacement.get().orElse(null));
  }

  @Override
  public Optional<Runnable> planRerun() {
    return RetryableWrite.planRerun(target.table(), info.options(), operation);
  }

  static List<DataFile> collectFiles(WriterCommitMessage[] messages) {
    return Arrays.stream(messages)
        .flatMap(message -> ((TaskWriter.WrittenFiles) message).files().stream())
        .toList();
  }
}
