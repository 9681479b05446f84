package io.tablelog.spark.read;

import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.Schema;
import io.tablelog.spark.convert.HiddenColumn;
import io.tablelog.spark.convert.SparkSchemas;
import io.tablelog.spark.convert.SparkValues;
import io.tablelog.spark.parquet.SelectionRecordReader;
import java.io.Closeable;
import java.io.IOException;
import java.util.Arrays;
import java.util.OptionalLong;
import java.util.function.BiFunction;
import org.apache.spark.sql.catalyst.expressions.GenericInternalRow;
import org.apache.spark.sql.execution.vectorized.ColumnVectorUtils;
import org.apache.spark.sql.execution.vectorized.ConstantColumnVector;
import org.apache.spark.sql.execution.vectorized.OnHeapColumnVector;
import org.apache.spark.sql.types.DataTypes;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.sql.vectorized.ColumnVector;
import org.apache.spark.sql.vectorized.ColumnarBatch;
import org.apache.spark.unsafe.types.UTF8String;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** The live rows of one split, in the scan's columns. */
interface SplitBatches extends Closeable {
  /** Moves to the next batch, which is not empty, and returns false if there is none. */
  boolean advanceBatch() throws IOException;

  ColumnarBatch getBatch();

  /** The rows of a file that need not be opened, because all of the scan's columns are constant. */
  final class Constant implements SplitBatches {
    private final ColumnarBatch batch;
    private final int maxBatchRowCount;
    private long remainingRowCount;

    Constant(FileReaderFactory scan, DataFile file) {
      batch = createBatch(scan, (name, column) -> createConstant(scan, file, column));
      maxBatchRowCount = scan.request().batchRowCount();
      remainingRowCount = file.getLiveRowCount();
    }

    @Override
    public boolean advanceBatch() {
      batch.setNumRows((int) Math.min(remainingRowCount, maxBatchRowCount));
      remainingRowCount -= batch.numRows();
      return batch.numRows() > 0;
    }

    @Override
    public ColumnarBatch getBatch() {
      return batch;
    }

    @Override
    public void close() {}
  }

  /** The batches of Spark's Parquet decoder, without the deleted rows. No value is copied. */
  final class Decoded implements SplitBatches {
    private final SelectionRecordReader reader;
    private final LiveRowSelector selector;
    private final OptionalLong firstRowId;
    private final ColumnarBatch batch;
    private @Nullable RowIds rowIds;
    private boolean hasLoadedBatch;

    private record RowIds(ColumnVector stored, OnHeapColumnVector effective) {}

    /** Takes over a {@code reader} that has loaded its first batch. */
    Decoded(
        FileReaderFactory scan,
        DataFile file,
        SelectionRecordReader reader,
        RoaringBitmap deletedPositions) {
      this.reader = reader;
      this.selector =
          new LiveRowSelector(
              reader.getPositions(),
              deletedPositions,
              scan.request().batchRowCount(),
              scan.readsPositions());
      this.firstRowId = file.getAttributes().firstRowId();
      this.hasLoadedBatch = reader.resultBatch().numRows() > 0;
      StructType storedColumns = scan.createRequest(file).columns();
      this.batch =
          createBatch(
              scan, (name, column) -> createVector(scan, file, storedColumns, name, column));
    }

    private ColumnVector createVector(
        FileReaderFactory scan,
        DataFile file,
        StructType storedColumns,
        String requestedName,
        Field column) {
      if (HiddenColumn.POSITION.isField(column)) {
        return selector.getPositions();
      }
      // The field's name has another case if it was renamed after the query's analysis.
      var storedIndex = storedColumns.getFieldIndex(requestedName);
      if (storedIndex.isEmpty()) {
        return createConstant(scan, file, column);
      }
      ColumnVector stored =
          selector.selectValues(reader.resultBatch().column((Integer) storedIndex.get()));
      if (HiddenColumn.ROW_ID.isField(column) && firstRowId.isPresent()) {
        rowIds =
            new RowIds(
                stored, new OnHeapColumnVector(scan.request().batchRowCount(), DataTypes.LongType));
        return rowIds.effective;
      }
      return stored;
    }

    @Override
    public boolean advanceBatch() throws IOException {
      while (hasLoadedBatch || reader.nextBatch()) {
        hasLoadedBatch = false;
        batch.setNumRows(selector.advanceBatch(reader.resultBatch().numRows()));
        if (batch.numRows() > 0) {
          computeRowIds();
          return true;
        }
      }
      return false;
    }

    private void computeRowIds() {
      for (int row = 0; rowIds != null && row < batch.numRows(); row++) {
        rowIds.effective.putLong(
            row,
            rowIds.stored.isNullAt(row)
                ? firstRowId.orElseThrow() + selector.getPositions().getLong(row)
                : rowIds.stored.getLong(row));
      }
    }

    @Override
    public ColumnarBatch getBatch() {
      return batch;
    }

    @Override
    public void close() throws IOException {
      reader.close();
    }
  }

  private static ColumnarBatch createBatch(
      FileReaderFactory scan, BiFunction<String, Field, ColumnVector> createVector) {
    Schema schema = scan.table().definition().getSchema();
    return new ColumnarBatch(
        Arrays.stream(scan.readSchema().fieldNames())
            .map(name -> createVector.apply(name, HiddenColumn.resolveField(schema, name)))
            .toArray(ColumnVector[]::new));
  }

  /** Returns the vector of a partition column, or of the file's location. */
  private static ColumnVector createConstant(FileReaderFactory scan, DataFile file, Field column) {

    Object value =
        HiddenColumn.FILE.isField(column)
            ? UTF8String.fromString(scan.table().getLocation(file.getPhysicalPath()))
            : SparkValues.toInternal(
                column.type(),
                file.getPartition().getValue(file.getPartition().indexOf(column.id())));
    ConstantColumnVector vector =
        new ConstantColumnVector(
            scan.request().batchRowCount(), SparkSchemas.toSparkType(column.type()));
    ColumnVectorUtils.populate(vector, new GenericInternalRow(new Object[] {value}), 0);
    return vector;
  }
}
