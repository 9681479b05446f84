package io.tablelog.spark.write;

import com.google.common.primitives.Ints;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.Partitioning;
import io.tablelog.parquet.write.TableWriter;
import io.tablelog.spark.convert.InternalRows;
import io.tablelog.spark.session.TableFiles;
import java.util.List;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.UnsafeProjection;
import org.apache.spark.sql.connector.write.DataWriter;
import org.apache.spark.sql.connector.write.WriterCommitMessage;
import org.jspecify.annotations.Nullable;
import scala.jdk.javaapi.CollectionConverters;

/** Writes the rows of one task attempt to paths of its own. */
public final class TaskWriter implements DataWriter<InternalRow> {

  private final @Nullable UnsafeProjection conversion;
  private final TableWriter files;

  /** The uploaded files of a task attempt. */
  public record WrittenFiles(List<DataFile> files) implements WriterCommitMessage {}

  TaskWriter(TaskWriterFactory factory) {
    conversion =
        factory.conversion().isEmpty()
            ? null
            : UnsafeProjection.create(CollectionConverters.asScala(factory.conversion()).toSeq());
    FileLimits limits = factory.limits();
    // Spark sorts only by identity columns, and a stream by those of the specification at its
    // start.
    Partitioning partitioning = factory.table().definition().getPartitioning();
    boolean isSorted = !partitioning.hasEvolved() && !partitioning.getCurrentSpec().hasTransforms();
    files =
        new TableWriter(
            factory.table().definition(),
            factory.table().getObjectStore(),
            factory.allocator()::allocatePath,
            TableFiles.getWriterOptions()
                .withTargetByteCount(limits.targetByteCount())
                .withMaxRowCount(
                    limits.maxRowCount() > 0
                        ? Ints.saturatedCast(limits.maxRowCount())
                        : Integer.MAX_VALUE)
                .withMaxOpenFileCount(
                    isSorted ? 1 : TableFiles.getWriterOptions().maxOpenFileCount()));
    if (!isSorted) {
      files.shareMemoryLimit();
    }
  }

  @Override
  public void write(InternalRow input) {
    files.writeRow(conversion == null ? input : conversion.apply(input), InternalRows::appendRow);
  }

  @Override
  public WrittenFiles commit() {
    return new WrittenFiles(files.finishFiles());
  }

  @Override
  public void abort() {}

  @Override
  public void close() {
    files.close();
  }
}
