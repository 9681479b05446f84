package io.tablelog.spark.read;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import io.tablelog.client.TablelogException;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.Field;
import io.tablelog.parquet.store.Transfers;
import io.tablelog.spark.convert.SparkValues;
import io.tablelog.spark.parquet.RangeInputStream;
import io.tablelog.spark.parquet.VectorizedFileReader;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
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

/**
 * Reads the splits of one task. While it decodes one, it fetches the first row group of the next,
 * and the footers and small files after that.
 */
final class FileTaskReader implements PartitionReader<ColumnarBatch> {
  private static final int PREFETCHED_FILE_COUNT = 16;
  private static final ExecutorService PREFETCH_THREADS =
      Executors.newCachedThreadPool(
          new ThreadFactoryBuilder().setDaemon(true).setNameFormat("tablelog-prefetch-%d").build());

  private final FileReaderFactory factory;
  private final List<FileTask.Split> splits;
  private final Deque<RangeInputStream> streams = new ArrayDeque<>();
  private int splitIndex;
  private @Nullable CompletableFuture<VectorizedParquetRecordReader> nextReader;
  private @Nullable VectorizedParquetRecordReader reader;
  private long remainingRowCount;
  private ColumnarBatch batch = new ColumnarBatch(new ColumnVector[0]);

  FileTaskReader(FileReaderFactory factory, FileTask task) {
    this.factory = factory;
    this.splits = task.splits();
  }

  @Override
  public boolean next() throws IOException {
    if (reader != null) {
      reader.nextBatch();
    }
    while (!publishBatch()) {
      closeReader();
      if (splitIndex == splits.size()) {
        return false;
      }
      openNextSplit();
    }
    return true;
  }

  private boolean publishBatch() {
    int rowCount;
    if (reader == null) {
      rowCount = (int) Math.min(remainingRowCount, factory.request().batchRowCount());
      remainingRowCount -= rowCount;
    } else {
      rowCount = reader.resultBatch().numRows();
    }
    batch.setNumRows(rowCount);
    return rowCount > 0;
  }

  private void openNextSplit() {
    FileTask.Split split = splits.get(splitIndex);
    InputFileBlockHolder.set(getLocation(split.file()), split.offset(), split.length());
    if (factory.readsFiles()) {
      reader = Transfers.awaitResult(nextReader == null ? startReader(splitIndex) : nextReader);
      nextReader = splitIndex + 1 < splits.size() ? startReader(splitIndex + 1) : null;
    } else {
      remainingRowCount = split.file().getLiveRowCount();
    }
    splitIndex++;
    batch =
        new ColumnarBatch(
            Arrays.stream(factory.readSchema().fields())
                .map(column -> getVector(column, split.file()))
                .toArray(ColumnVector[]::new));
  }

  /** Opens a split and loads its first batch. Calls are in the order of {@code index}. */
  private CompletableFuture<VectorizedParquetRecordReader> startReader(int index) {
    while (streams.size() < PREFETCHED_FILE_COUNT && index + streams.size() < splits.size()) {
      DataFile file = splits.get(index + streams.size()).file();
      streams.add(
          new RangeInputStream(
              factory.table().storage().getStores().resolveLocation(getLocation(file)),
              file.getByteCount()));
    }
    FileTask.Split split = splits.get(index);
    RangeInputStream stream = streams.remove();
    return CompletableFuture.supplyAsync(
        () -> {
          try {
            VectorizedParquetRecordReader opened =
                VectorizedFileReader.openReader(
                    factory.request(), split.file(), stream, split.offset(), split.length());
            opened.nextKeyValue();
            return opened;
          } catch (IOException | InterruptedException | RuntimeException e) {
            throw new TablelogException("Cannot read " + getLocation(split.file()), e);
          }
        },
        PREFETCH_THREADS);
  }

  private String getLocation(DataFile file) {
    return factory.table().getLocation(file.getPath());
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
            : UTF8String.fromString(getLocation(file));
    ConstantColumnVector vector =
        new ConstantColumnVector(factory.request().batchRowCount(), column.dataType());
    ColumnVectorUtils.populate(vector, new GenericInternalRow(new Object[] {value}), 0);
    return vector;
  }

  @Override
  public ColumnarBatch get() {
    return batch;
  }

  private void closeReader() throws IOException {
    if (reader != null) {
      reader.close();
      reader = null;
    }
  }

  /** A prefetched reader holds only heap memory, so it needs no closing. */
  @Override
  public void close() throws IOException {
    InputFileBlockHolder.unset();
    closeReader();
  }
}
