package io.tablelog.spark.engine;

import com.google.common.collect.ImmutableSet;
import io.tablelog.core.file.Partition;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.PartitionField;
import io.tablelog.core.schema.PartitionSpec;
import io.tablelog.core.schema.Schema;
import io.tablelog.parquet.batch.RowBatch;
import io.tablelog.parquet.batch.ScalarVector;
import io.tablelog.parquet.read.DataFileReader;
import io.tablelog.planner.engine.TargetFile;
import java.io.Serializable;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;

/**
 * Selects the rows that belong in one of {@code partitions}, which all have {@code spec}, from
 * files of any specification. The time for a row does not depend on the number of partitions.
 */
public record PartitionFilter(PartitionSpec spec, ImmutableSet<Partition> partitions)
    implements Serializable {
  public static final PartitionFilter ALL_ROWS =
      new PartitionFilter(PartitionSpec.UNPARTITIONED, ImmutableSet.of(Partition.EMPTY));

  /** Returns those of {@code positions} whose rows are selected. */
  RoaringBitmap selectRows(Schema schema, TargetFile file, RoaringBitmap positions) {
    if (equals(ALL_ROWS)) {
      return positions;
    }
    List<Field> columns = spec.listSourceColumns(schema);
    int[] columnIndexes =
        spec.fields().stream()
            .mapToInt(field -> columns.indexOf(schema.getField(field.sourceId())))
            .toArray();
    RoaringBitmap selected = new RoaringBitmap();
    DataFileReader reader = file.openRows(columns, positions);
    for (RowBatch batch = reader.readBatch(); batch != null; batch = reader.readBatch()) {
      for (int row = 0; row < batch.getRowCount(); row++) {
        if (partitions.contains(computePartition(batch, columnIndexes, row))) {
          selected.add(reader.getPosition(row));
        }
      }
    }
    return selected;
  }

  /** Unlike a writer, accepts a row whose partition value is out of range for its type. */
  private Partition computePartition(RowBatch batch, int[] columnIndexes, int row) {
    Partition partition = Partition.EMPTY;
    for (int index = 0; index < columnIndexes.length; index++) {
      PartitionField field = spec.fields().get(index);
      ScalarVector source = (ScalarVector) batch.getColumn(columnIndexes[index]);
      partition =
          partition.appendValue(
              field, source.isNull(row) ? null : field.applyTransform(source.getValue(row)));
    }
    return partition;
  }
}
