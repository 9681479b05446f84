package io.tablelog.flink.sink.graph;

import static com.google.common.base.Preconditions.checkArgument;

import java.math.BigDecimal;
import org.apache.flink.runtime.plugable.SerializationDelegate;
import org.apache.flink.streaming.runtime.partitioner.RebalancePartitioner;
import org.apache.flink.streaming.runtime.streamrecord.StreamRecord;
import org.apache.flink.table.data.DecimalData;
import org.apache.flink.table.data.GenericRowData;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.types.logical.DecimalType;
import org.apache.flink.table.types.logical.RowType;

/**
 * Rebalances a query's rows to the sink. Flink serializes a decimal without its scale, so each one
 * first gets that of its SQL type. An operator for this would change the generated ids in
 * savepoints.
 */
public final class DecimalRescalingPartitioner extends RebalancePartitioner<RowData> {
  private static final long serialVersionUID = 1;

  private final RowType rowType;

  public DecimalRescalingPartitioner(RowType rowType) {
    this.rowType = rowType;
  }

  @Override
  public int selectChannel(SerializationDelegate<StreamRecord<RowData>> record) {
    for (int index = 0; index < rowType.getFieldCount(); index++) {
      RowData row = record.getInstance().getValue();
      if (rowType.getTypeAt(index) instanceof DecimalType type && !row.isNullAt(index)) {
        DecimalData value = row.getDecimal(index, type.getPrecision(), type.getScale());
        if (value.scale() != type.getScale() || value.precision() != type.getPrecision()) {
          GenericRowData rescaled = copyRow(row);
          rescaled.setField(index, rescaleDecimal(value.toBigDecimal(), type));
          record.setInstance(record.getInstance().copy(rescaled));
        }
      }
    }
    return super.selectChannel(record);
  }

  private GenericRowData copyRow(RowData row) {
    GenericRowData copy = new GenericRowData(row.getRowKind(), rowType.getFieldCount());
    for (int index = 0; index < copy.getArity(); index++) {
      copy.setField(
          index, RowData.createFieldGetter(rowType.getTypeAt(index), index).getFieldOrNull(row));
    }
    return copy;
  }

  private static DecimalData rescaleDecimal(BigDecimal value, DecimalType type) {
    DecimalData rescaled = DecimalData.fromBigDecimal(value, type.getPrecision(), type.getScale());
    checkArgument(
        rescaled != null && rescaled.toBigDecimal().compareTo(value) == 0,
        "The SQL type %s cannot hold %s",
        type,
        value);
    return rescaled;
  }
}
