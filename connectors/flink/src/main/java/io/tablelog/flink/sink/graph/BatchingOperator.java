package io.tablelog.flink.sink.graph;

import io.tablelog.core.schema.TableDefinition;
import io.tablelog.flink.row.RowDataConverter;
import io.tablelog.flink.sink.write.PartitionRouter;
import io.tablelog.parquet.batch.RowBatch;
import java.util.List;
import org.apache.flink.streaming.api.operators.AbstractStreamOperator;
import org.apache.flink.streaming.api.operators.OneInputStreamOperator;
import org.apache.flink.streaming.runtime.streamrecord.StreamRecord;
import org.apache.flink.table.connector.RuntimeConverter;
import org.apache.flink.table.connector.sink.DynamicTableSink.DataStructureConverter;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.types.logical.RowType;
import org.apache.flink.types.Row;

/**
 * Converts the rows of Flink SQL to pairs of a writer's index and a serialized batch. Flink
 * shuffles those far more cheaply than single rows. The operator has no state, because it emits all
 * rows before each checkpoint barrier.
 */
public final class BatchingOperator extends AbstractStreamOperator<Row>
    implements OneInputStreamOperator<RowData, Row> {
  private static final long serialVersionUID = 1;
  private static final int MAX_BATCH_BYTE_COUNT = 1 << 20;
  private static final int SIZE_CHECK_ROW_COUNT = 8;

  private final TableDefinition definition;
  private final RowType rowType;
  private final List<DataStructureConverter> fieldConverters;
  private transient RowDataConverter converter;
  private transient RowBatch batch;
  private transient PartitionRouter router;

  @SuppressWarnings("NullAway.Init")
  public BatchingOperator(
      TableDefinition definition, RowType rowType, List<DataStructureConverter> fieldConverters) {
    this.definition = definition;
    this.rowType = rowType;
    this.fieldConverters = fieldConverters;
  }

  @Override
  public void open() {
    fieldConverters.forEach(
        field -> field.open(RuntimeConverter.Context.create(getUserCodeClassloader())));
    batch = new RowBatch(definition.getSchema().getFields());
    converter = new RowDataConverter(batch.getFields(), rowType, fieldConverters);
    var task = getRuntimeContext().getTaskInfo();
    router =
        new PartitionRouter(
            definition,
            task.getIndexOfThisSubtask(),
            task.getNumberOfParallelSubtasks(),
            (rows, writerIndex) -> output.collect(new StreamRecord<>(Row.of(writerIndex, rows))));
  }

  @Override
  public void processElement(StreamRecord<RowData> record) {
    converter.appendRow(batch, record.getValue());
    if (batch.getRowCount() % SIZE_CHECK_ROW_COUNT == 0
        && batch.getByteCount() >= MAX_BATCH_BYTE_COUNT) {
      router.routeRows(batch, /* endsCheckpoint= */ false);
    }
  }

  @Override
  public void prepareSnapshotPreBarrier(long checkpointId) {
    router.routeRows(batch, /* endsCheckpoint= */ true);
  }

  @Override
  public void finish() {
    router.routeRows(batch, /* endsCheckpoint= */ true);
  }
}
