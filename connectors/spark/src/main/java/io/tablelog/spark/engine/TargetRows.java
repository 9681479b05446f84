package io.tablelog.spark.engine;

import com.google.common.primitives.Ints;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.Schema;
import io.tablelog.parquet.batch.RowBatch;
import io.tablelog.parquet.read.DataFileReader;
import io.tablelog.planner.engine.TargetFile;
import io.tablelog.spark.convert.BatchValues;
import io.tablelog.spark.convert.HiddenColumn;
import io.tablelog.spark.convert.SparkSchemas;
import io.tablelog.spark.session.TableFiles;
import java.util.ArrayList;
import java.util.List;
import org.apache.spark.sql.catalyst.InternalRow;
import org.apache.spark.sql.catalyst.expressions.SpecificInternalRow;
import org.apache.spark.unsafe.types.UTF8String;
import org.roaringbitmap.RoaringBitmap;

/** Iterates over rows of a target file in Spark's representation. Not thread-safe. */
final class TargetRows {
  private final DataFileReader reader;
  private final EqualityFilter filter;
  private final InternalRow row;

  /** The ordinal in {@link #row} of each column of {@link #reader}. */
  private final int[] storedOrdinals;

  private int positionOrdinal = -1;
  private RowBatch batch = new RowBatch(List.of());
  private int[] selectedRows = {};
  private int selectedCount;
  private int returnedCount;
  private int rowIndex;

  /**
   * Opens the rows at {@code positions} that pass {@code filter}. The {@code columnNames} may
   * include hidden columns.
   */
  TargetRows(
      TableFiles table,
      List<String> columnNames,
      TargetFile file,
      RoaringBitmap positions,
      EqualityFilter filter) {
    this.filter = filter;
    Schema schema = table.definition().getSchema();
    List<Field> fields =
        columnNames.stream().map(name -> HiddenColumn.resolveField(schema, name)).toList();
    row = new SpecificInternalRow(SparkSchemas.toSparkSchema(fields));
    List<Field> storedFields = new ArrayList<>();
    for (int ordinal = 0; ordinal < fields.size(); ordinal++) {
      Field field = fields.get(ordinal);
      if (HiddenColumn.FILE.isField(field)) {
        row.update(
            ordinal,
            UTF8String.fromString(table.getLocation(file.openedFile().file().getPhysicalPath())));
      } else if (HiddenColumn.POSITION.isField(field)) {
        positionOrdinal = ordinal;
      } else {
        storedFields.add(field);
      }
    }
    storedOrdinals = storedFields.stream().mapToInt(fields::indexOf).toArray();
    reader = file.openRows(storedFields, positions);
  }

  /** Moves to the next row, and returns false if there is none. */
  boolean advanceRow() {
    while (returnedCount == selectedCount) {
      RowBatch nextBatch = reader.readBatch();
      if (nextBatch == null) {
        return false;
      }
      batch = nextBatch;
      selectedRows = Ints.ensureCapacity(selectedRows, batch.getRowCount(), 0);
      selectedCount = filter.selectRows(batch, selectedRows);
      returnedCount = 0;
    }
    rowIndex = selectedRows[returnedCount++];
    for (int column = 0; column < storedOrdinals.length; column++) {
      BatchValues.copyValue(batch.getColumn(column), rowIndex, row, storedOrdinals[column]);
    }
    if (positionOrdinal >= 0) {
      row.setLong(positionOrdinal, getPosition());
    }
    return true;
  }

  /** Returns the object that holds the current row. */
  InternalRow getRow() {
    return row;
  }

  int getPosition() {
    return reader.getPosition(rowIndex);
  }
}
