package io.tablelog.planner.source;

import io.tablelog.core.file.Partition;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.parquet.batch.RowBatch;
import io.tablelog.parquet.write.PartitionSplitter;
import io.tablelog.planner.engine.RowEngine;
import java.io.Serializable;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;

/**
 * Predicts the partition of each inserted row, in order to choose the task that writes it. That
 * task evaluates the row again, so a wrong prediction costs only a file.
 */
record InsertPartitioner(RowEngine engine, TableDefinition definition) implements Serializable {
  private static final int BATCH_ROW_COUNT = 1024;

  /** Passes each of {@code ordinals}, with the partition of its row, to {@code consumer}. */
  void partitionRows(RowBlock rows, IntStream ordinals, ObjIntConsumer<Partition> consumer) {
    if (!definition.getPartitionSpec().isPartitioned()) {
      ordinals.forEach(ordinal -> consumer.accept(Partition.EMPTY, ordinal));
      return;
    }
    RowEngine.InsertEvaluator evaluator = engine.createInsertEvaluator();
    PartitionSplitter splitter = new PartitionSplitter(definition);
    RowBatch batch = new RowBatch(definition.getSchema().getFields());
    int[] batchOrdinals = new int[BATCH_ROW_COUNT];
    for (var iterator = ordinals.iterator(); iterator.hasNext(); ) {
      int ordinal = iterator.nextInt();
      if (evaluator.evaluateClauses(rows.getRow(ordinal), batch)) {
        batchOrdinals[batch.getRowCount()] = ordinal;
        batch.finishRows(1);
      } else {
        consumer.accept(Partition.EMPTY, ordinal);
      }
      if (batch.getRowCount() >= (iterator.hasNext() ? BATCH_ROW_COUNT : 1)) {
        splitter.splitBatch(
            batch,
            (partition, unused, indexes, start, end) -> {
              for (int index = start; index < end; index++) {
                consumer.accept(partition, batchOrdinals[indexes == null ? index : indexes[index]]);
              }
            });
        batch.clearRows();
      }
    }
  }
}
