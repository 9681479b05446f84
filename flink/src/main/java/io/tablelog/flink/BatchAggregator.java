package io.tablelog.flink;

import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.FileList;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.apache.flink.api.common.state.ListStateDescriptor;
import org.apache.flink.api.common.typeutils.base.array.BytePrimitiveArraySerializer;
import org.apache.flink.core.io.SimpleVersionedSerialization;
import org.apache.flink.runtime.state.StateInitializationContext;
import org.apache.flink.runtime.state.StateSnapshotContext;
import org.apache.flink.streaming.api.connector.sink2.CommittableMessage;
import org.apache.flink.streaming.api.connector.sink2.CommittableSummary;
import org.apache.flink.streaming.api.connector.sink2.CommittableWithLineage;
import org.apache.flink.streaming.api.operators.AbstractStreamOperator;
import org.apache.flink.streaming.api.operators.OneInputStreamOperator;
import org.apache.flink.streaming.runtime.streamrecord.StreamRecord;
import org.jspecify.annotations.Nullable;

/**
 * Combines the files of all writers into one batch for each checkpoint.
 *
 * <p>Batch numbers are consecutive, unlike checkpoint ids. So the first new batch of a job that is
 * restored from outdated state always meets a committed batch, and fails before it duplicates rows.
 */
final class BatchAggregator extends AbstractStreamOperator<CommittableMessage<PendingBatch>>
    implements OneInputStreamOperator<
        CommittableMessage<DataFile>, CommittableMessage<PendingBatch>> {
  private static final long serialVersionUID = 1;
  private static final ListStateDescriptor<byte[]> NEXT_BATCH =
      new ListStateDescriptor<>("tablelog-next-batch", BytePrimitiveArraySerializer.INSTANCE);

  private final boolean hasExplicitWriterId;
  private final ArrayList<DataFile> files = new ArrayList<>();
  private String writerId;
  private long batchNumber;
  private long lastCheckpointId;

  BatchAggregator(@Nullable String explicitWriterId) {
    hasExplicitWriterId = explicitWriterId != null;
    // The id is part of the job graph, so a failover before the first checkpoint keeps it.
    writerId = explicitWriterId != null ? explicitWriterId : "flink-" + UUID.randomUUID();
  }

  @Override
  public void initializeState(StateInitializationContext context) throws Exception {
    super.initializeState(context);
    lastCheckpointId = context.getRestoredCheckpointId().orElse(0);
    for (byte[] bytes : context.getOperatorStateStore().getListState(NEXT_BATCH).get()) {
      PendingBatch next =
          SimpleVersionedSerialization.readVersionAndDeSerialize(
              new PendingBatch.Serializer(), bytes);
      if (!hasExplicitWriterId || next.writerId().equals(writerId)) {
        writerId = next.writerId();
        batchNumber = next.batchNumber();
      }
    }
  }

  @Override
  public void processElement(StreamRecord<CommittableMessage<DataFile>> record) {
    if (record.getValue() instanceof CommittableWithLineage<DataFile> message) {
      files.add(message.getCommittable());
    }
  }

  /** Flink aligns barriers inside a sink, so every writer's files have arrived. */
  @Override
  public void prepareSnapshotPreBarrier(long checkpointId) {
    emitBatch(checkpointId);
  }

  @Override
  public void finish() {
    emitBatch(lastCheckpointId + 1);
  }

  private void emitBatch(long checkpointId) {
    lastCheckpointId = checkpointId;
    if (!files.isEmpty()) {
      PendingBatch batch = new PendingBatch(writerId, batchNumber++, FileList.of(files));
      files.clear();
      output.collect(new StreamRecord<>(new CommittableSummary<>(0, 1, checkpointId, 1, 0)));
      output.collect(new StreamRecord<>(new CommittableWithLineage<>(batch, checkpointId, 0)));
    }
  }

  @Override
  public void snapshotState(StateSnapshotContext context) throws Exception {
    super.snapshotState(context);
    PendingBatch next = new PendingBatch(writerId, batchNumber, FileList.EMPTY);
    getOperatorStateBackend()
        .getListState(NEXT_BATCH)
        .update(
            List.of(
                SimpleVersionedSerialization.writeVersionAndSerialize(
                    new PendingBatch.Serializer(), next)));
  }
}
