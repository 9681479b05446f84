package io.tablelog.spark.write;

import io.tablelog.client.BatchId;
import io.tablelog.spark.convert.RowCondition;
import io.tablelog.spark.read.ReadSet;
import io.tablelog.spark.session.TableVersion;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.connector.write.BatchWrite;
import org.apache.spark.sql.connector.write.LogicalWriteInfo;
import org.apache.spark.sql.connector.write.streaming.StreamingWrite;
import org.apache.spark.sql.execution.datasources.v2.FileBatchWrite;

/** A batch write, or one micro-batch of a streaming write. */
final class TablelogWrite extends PartitionedWrite implements RetryableWrite {
  private final TableVersion target;
  private final LogicalWriteInfo info;
  private final String operation;
  private final Supplier<Optional<Replacement>> findReplacement;

  private boolean streaming;

  TablelogWrite(
      TableVersion target,
      LogicalWriteInfo info,
      String operation,
      Supplier<Optional<Replacement>> findReplacement) {
    super(target.getDefinition(), info.schema());
    this.target = target;
    this.info = info;
    this.operation = operation;
    this.findReplacement = findReplacement;
  }

  @Override
  public String description() {
    return operation + " " + target.table().getName();
  }

  @Override
  boolean shufflesRows() {
    return streaming
        ? MicroBatchWrite.shufflesRows(info)
        : WriteOptions.parseOptions(info.options().asCaseSensitiveMap()).findShuffle().orElse(true);
  }

  @Override
  public boolean distributionStrictlyRequired() {
    return streaming;
  }

  @Override
  public BatchWrite toBatch() {
    WriteOptions options = WriteOptions.parseOptions(info.options().asCaseSensitiveMap());
    Optional<RowCondition> replaceWhere = options.findReplaceWhere(target.getSchema());
    Optional<Replacement> replacement =
        Overwrites.applyOptions(target, findReplacement.get(), options, replaceWhere);
    List<Expression> conversion =
        InputColumns.addCheck(InputColumns.createConversion(target, info.schema()), replaceWhere);
    Optional<BatchId> batch = BatchIds.takeBatchId(info.options());
    DriverCommit commit =
        new DriverCommit(target, operation, ReadSet.findReads(target), replacement.orElse(null));

    return new FileBatchWrite(
        new TaskWriterFactory(
            target.getFiles(), commit.getFileAllocator(), options.getFileLimits(), conversion),
        files -> commit.commitFiles(files, batch));
  }

  /** Spark calls this method before it asks for the distribution. */
  @Override
  public StreamingWrite toStreaming() {
    streaming = true;
    return new MicroBatchWrite(info, operation, findReplacement.get().orElse(null));
  }

  @Override
  public Optional<Runnable> planRerun() {
    return RetryableWrite.planRerun(target.table(), info.options(), operation);
  }
}
