package io.tablelog.spark.read;

import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.Field;
import io.tablelog.spark.convert.SparkValues;
import io.tablelog.spark.parquet.RangeInputStream;
import io.tablelog.spark.parquet.VectorizedFileReader;
import io.tablelog.spark.session.TableFiles;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import org.apache.spark.rdd.InputFileBlockHolder;
import org.apache.spark.sql.catalyst.expressions.GenericInternalRow;
import org.apache.spark.sql.connector.read.PartitionReader;
import org.apache.spark.sql.execution.datasources.parquet.VectorizedParquetRecordReader;
import org.apache.spark.sql.execution.vectorized.ColumnVectorUtils;
import org.apache.spark.sql.execution.vectorized.ConstantColumnVector;
import org.apache.spark.sql.types.StructField;
import org.apache.spark.sql.vectorized.ColumnVector;
import org.apache.spark.sql.vectorized.ColumnarBatch;
import org.apache.spark.unsafe.types.UTF8String;
import org.jspecify.annotations.Nullable;

/** Reads the splits of one task, while it prefetches the footers and small files that come next. */
final class FileTaskReader implements PartitionReader<ColumnarBatch> {
  private static final int PREFETCHED_FILE_COUNT = 16;

  private final FileReaderFactory factory;
  private final List<FileTask.Split> splits;
  private final Deque<RangeInputStream> streams = new ArrayDeque<>();
  private int splitIndex;
  private @Nullable VectorizedParquetRecordReader reader;
  private long remainingRowCount;
  private ColumnarBatch batch = new ColumnarBatch(new ColumnVector[0]);

  FileTaskReader(FileReaderFactory factory, FileTask task) {
    this.factory = factory;
    this.splits = task.splits();
  }

  @Override
  public boolean next() throws IOException {
    while (!readBatch()) {
      close();
      if (splitIndex == splits.size()) {
        return false;
      }
      openNextSplit();
    }
    return true;
  }

  private boolean readBatch() throws IOException {
    int rowCount;
    if (reader == null) {
      rowCount = (int) Math.min(remainingRowCount, factory.request().batchRowCount());
      remainingRowCount -= rowCount;
    } else {
      rowCount = reader.nextBatch() ? reader.resultBatch().numRows() : 0;
    }
    batch.setNumRows(rowCount);
    return rowCount > 0;
  }

  private void openNextSplit() throws IOException {
    FileTask.Split split = splits.get(splitIndex);
    String location = factory.table().getLocation(split.file().getPath());
    InputFileBlockHolder.set(location, split.offset(), split.length());
    if (factory.readsFiles()) {
      prefetchFiles();
      try {
        reader =
            VectorizedFileReader.openReader(
                factory.request(), split.file(), streams.remove(), split.offset(), split.length());
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("Interrupted while opening " + location);
      } catch (RuntimeException e) {
        throw new IOException("Cannot read " + location, e);
      }
    } else {
      remainingRowCount = split.file().getRowCount();
    }
    splitIndex++;
    batch =
        new ColumnarBatch(
            Arrays.stream(factory.readSchema().fields())
                .map(column -> getVector(column, split.file()))
                .toArray(ColumnVector[]::new));
  }

  private void prefetchFiles() {
    while (streams.size() < PREFETCHED_FILE_COUNT && splitIndex + streams.size() < splits.size()) {
      DataFile file = splits.get(splitIndex + streams.size()).file();
      TableFiles table = factory.table();
      streams.add(
          new RangeInputStream(
              table.storage().getStores().resolveLocation(table.getLocation(file.getPath())),
              file.getByteCount()));
    }
  }

  private ColumnVector getVector(StructField column, DataFile file) {
    var storedIndex = factory.request().columns().getFieldIndex(column.name());
    if (reader != null && storedIndex.isDefined()) {
      return reader.resultBatch().column((Integer) storedIndex.get());
    }
    Optional<Field> field = factory.table().definition().getSchema().findField(column.name());
    Object value =
        field.isPresent()
            ? SparkValues.toInternal(
                field.get().type(),
                file.getPartition().getValue(file.getPartition().indexOf(field.get().id())))
            : UTF8String.fromString(factory.table().getLocation(file.getPath()));
    ConstantColumnVector vector =
        new ConstantColumnVector(factory.request().batchRowCount(), column.dataType());
    ColumnVectorUtils.populate(vector, new GenericInternalRow(new Object[] {value}), 0);
    return vector;
  }

  @Override
  public ColumnarBatch get() {
    return batch;
  }

  @Override
  public void close() throws IOException {
    InputFileBlockHolder.unset();
    if (reader != null) {
      reader.close();
      reader = null;
    }
  }
}
