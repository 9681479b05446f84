package io.tablelog.spark.write;

import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.Partition;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.jobs.parquet.PartitionedWriter;
import io.tablelog.parquet.store.FileStores.StoredFile;
import io.tablelog.spark.convert.SparkSchemas;
import io.tablelog.spark.convert.SparkValues;
import io.tablelog.spark.parquet.InternalRowWriteSupport;
import io.tablelog.storage.PrefixedObjectStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.apache.spark.SparkEnv;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.BoundReference;
import org.apache.spark.sql.catalyst.expressions.Expression;
import org.apache.spark.sql.catalyst.expressions.UnsafeProjection;
import org.apache.spark.sql.catalyst.expressions.UnsafeRow;
import org.apache.spark.sql.connector.write.DataWriter;
import org.apache.spark.sql.connector.write.WriterCommitMessage;
import org.apache.spark.util.Utils;
import org.jspecify.annotations.Nullable;
import scala.jdk.javaapi.CollectionConverters;

/** Writes the rows of one task attempt, which are sorted by partition, to paths of its own. */
public final class TaskWriter implements DataWriter<InternalRow> {

  private final List<Field> partitionFields;
  private final List<Expression> partitionColumns = new ArrayList<>();
  private final @Nullable UnsafeProjection conversion;
  private final @Nullable UnsafeProjection partitionProjection;
  private final PartitionedWriter<InternalRow> files;
  private final long maxRowCount;
  private long rowCount;
  private @Nullable UnsafeRow partitionRow;
  private Partition partition = Partition.EMPTY;

  /** The uploaded files of a task attempt. */
  public record WrittenFiles(List<DataFile> files) implements WriterCommitMessage {}

  TaskWriter(TaskWriterFactory factory) {
    TableDefinition definition = factory.table().definition();
    partitionFields = definition.getPartitionFields();
    for (Field field : partitionFields) {
      partitionColumns.add(
          new BoundReference(
              definition.getSchema().getFields().indexOf(field),
              SparkSchemas.toSparkType(field.type()),
              true));
    }
    conversion = createProjection(factory.conversion());
    partitionProjection = createProjection(partitionColumns);
    StoredFile root =
        factory.table().storage().getStores().resolveLocation(factory.table().location());
    files =
        new PartitionedWriter<>(
            definition,
            new PrefixedObjectStore(root.store(), root.key()),
            factory.allocator()::allocatePath,
            () -> new InternalRowWriteSupport(definition.getSchema()),
            new PartitionedWriter.Limits(
                Path.of(Utils.getLocalDir(SparkEnv.get().conf())),
                1,
                factory.limits().targetByteCount()));
    maxRowCount = factory.limits().maxRowCount();
  }

  private static @Nullable UnsafeProjection createProjection(List<Expression> expressions) {
    return expressions.isEmpty()
        ? null
        : UnsafeProjection.create(CollectionConverters.asScala(expressions).toSeq());
  }

  @Override
  public void write(InternalRow input) throws IOException {
    InternalRow row = conversion == null ? input : conversion.apply(input);
    if (partitionProjection != null) {
      UnsafeRow values = partitionProjection.apply(row);
      if (!values.equals(partitionRow)) {
        partitionRow = values.copy();
        rowCount = 0;
        partition = Partition.EMPTY;
        for (int index = 0; index < partitionFields.size(); index++) {
          Field field = partitionFields.get(index);
          partition =
              partition.appendValue(
                  field.id(),
                  SparkValues.fromInternal(field.type(), partitionColumns.get(index).eval(row)));
        }
      }
    }
    files.writeRow(partition, row);
    if (++rowCount == maxRowCount) {
      files.finishOpenFiles();
      rowCount = 0;
    }
  }

  @Override
  public WrittenFiles commit() throws IOException {
    return new WrittenFiles(files.finishFiles());
  }

  @Override
  public void abort() {}

  @Override
  public void close() throws IOException {
    files.close();
  }
}
