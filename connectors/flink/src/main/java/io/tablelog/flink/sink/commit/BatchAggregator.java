package io.tablelog.flink.sink.commit;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.flink.connection.JobFailures;
import io.tablelog.flink.connection.TableClient;
import io.tablelog.flink.connection.TableConnection;
import io.tablelog.flink.sink.LeaseRenewal;
import io.tablelog.flink.sink.PendingBatch;
import io.tablelog.flink.sink.RunId;
import io.tablelog.flink.sink.SinkSettings;
import io.tablelog.flink.sink.SinkState;
import io.tablelog.flink.sink.WriteResult;
import io.tablelog.jobs.StreamSchemas;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.apache.flink.api.common.state.ListState;
import org.apache.flink.api.common.state.ListStateDescriptor;
import org.apache.flink.api.common.typeutils.base.array.BytePrimitiveArraySerializer;
import org.apache.flink.runtime.io.PullingAsyncDataInput.EndOfDataStatus;
import org.apache.flink.runtime.io.network.partition.consumer.InputGate;
import org.apache.flink.runtime.state.StateInitializationContext;
import org.apache.flink.runtime.state.StateSnapshotContext;
import org.apache.flink.streaming.api.connector.sink2.CommittableMessage;
import org.apache.flink.streaming.api.connector.sink2.CommittableSummary;
import org.apache.flink.streaming.api.connector.sink2.CommittableWithLineage;
import org.apache.flink.streaming.api.operators.AbstractStreamOperator;
import org.apache.flink.streaming.api.operators.OneInputStreamOperator;
import org.apache.flink.streaming.api.operators.util.SimpleVersionedListState;
import org.apache.flink.streaming.runtime.streamrecord.StreamRecord;
import org.jspecify.annotations.Nullable;

/**
 * Combines the results of all writers into one batch for each checkpoint. Checks belong here
 * instead of in the committer: before a checkpoint completes, the sources can still replay its
 * rows.
 */
public final class BatchAggregator extends AbstractStreamOperator<CommittableMessage<PendingBatch>>
    implements OneInputStreamOperator<
        CommittableMessage<WriteResult>, CommittableMessage<PendingBatch>> {
  private static final long serialVersionUID = 2;

  private final SinkSettings settings;
  private final UUID sinkId;
  private final String writerOperatorId;
  private final boolean hasPeriodicCheckpoints;

  /** Null if the job has its own writer id, or commits once like any other statement. */
  private final @Nullable String defaultWriterId;

  /** The empty state that records an {@code InputChaining}. */
  private final @Nullable String chainingStateName;

  /** Why the job may only resume from state, or null. */
  private final @Nullable String startRefusal;

  private final CutOverCheck cutOverCheck;

  private transient @Nullable TableClient client;
  private transient @Nullable BatchSequence batches;
  private transient @Nullable StateRecovery recovery;
  private transient @Nullable LeaseRenewal renewal;
  private transient long lastCheckpointId;
  private transient boolean isFinished;

  public BatchAggregator(
      SinkSettings settings,
      UUID sinkId,
      String writerOperatorId,
      boolean hasPeriodicCheckpoints,
      @Nullable String defaultWriterId,
      @Nullable String chainingStateName,
      @Nullable String startRefusal,
      CutOverCheck cutOverCheck) {
    this.startRefusal = startRefusal;
    this.cutOverCheck = cutOverCheck;
    this.settings = settings;
    this.sinkId = sinkId;
    this.writerOperatorId = writerOperatorId;
    this.hasPeriodicCheckpoints = hasPeriodicCheckpoints;
    this.defaultWriterId = defaultWriterId;
    this.chainingStateName = chainingStateName;
  }

  @Override
  public void initializeState(StateInitializationContext context) throws Exception {
    super.initializeState(context);
    if (chainingStateName != null) {
      getListState(chainingStateName).clear();
    }
    lastCheckpointId = context.getRestoredCheckpointId().orElse(0);
    client = settings.openTable(TableConnection.DEFAULT_OWNER);
    RunId runId =
        RunId.of(getRuntimeContext().getJobInfo().getJobId(), sinkId)
            .withWriterOperator(writerOperatorId);
    recovery = new StateRecovery(client.table(), settings, runId);
    SinkState previous = Iterables.getOnlyElement(getStoredState().get(), null);
    if (previous == null && startRefusal != null) {
      throw JobFailures.createPermanentFailure(startRefusal);
    }
    if (previous == null) {
      cutOverCheck.checkRestoredCheckpoint(client.table().getSnapshot());
    }
    if (defaultWriterId != null && previous == null) {
      previous = recovery.startDefaultStream(defaultWriterId);
    }
    batches = new BatchSequence(settings, recovery.recoverState(previous));
    renewal = new LeaseRenewal(client.table(), settings.leaseTimeout(), lease -> false);
  }

  @Override
  public void processElement(StreamRecord<CommittableMessage<WriteResult>> record) {
    if (record.getValue() instanceof CommittableWithLineage<WriteResult> message) {
      requireNonNull(batches).addResult(message.getCommittable());
      requireNonNull(renewal).addLeases(message.getCommittable().retiredLeaseIds());
    }
  }

  /** After an aligned barrier, every writer's result has arrived. */
  @Override
  public void prepareSnapshotPreBarrier(long checkpointId) {
    if (!areBarriersAligned()) {
      if (haveWritersStopped()) {
        throw JobFailures.createPermanentFailure(
            "A job without execution.checkpointing.interval cannot stop with a savepoint, because resuming from it could write rows to %s twice. This run has committed none of its rows. Start from where it started, with an interval"
                .formatted(settings.connection()));
      }
      return;
    }
    if (haveWritersStopped()) {
      requireNonNull(batches).retireActiveLeases();
    }
    lastCheckpointId = checkpointId;
    emitBatches(requireNonNull(batches).finishBatch(false));
  }

  /**
   * Without periodic checkpoints, rows overtake a barrier until the input ends. Timers and
   * asynchronous operators emit rows even after the sources have stopped.
   */
  private boolean areBarriersAligned() {
    return hasPeriodicCheckpoints || isFinished;
  }

  /** A stop without draining calls no method of an operator, but it ends the task's input. */
  private boolean haveWritersStopped() {
    InputGate[] inputs = getContainingTask().getEnvironment().getAllInputGates();
    return inputs.length > 0
        && Arrays.stream(inputs)
            .noneMatch(input -> input.hasReceivedEndOfData() == EndOfDataStatus.NOT_END_OF_DATA);
  }

  /**
   * Without checkpoints, some releases of Flink commit only up to the restored checkpoint's id plus
   * 1.
   */
  @Override
  public void finish() {
    isFinished = true;
    lastCheckpointId++;
    requireNonNull(batches).retireLeases(requireNonNull(recovery).findOwnLeases());
    emitBatches(batches.finishBatch(true));
  }

  @SuppressWarnings("deprecation") // Flink 1.20 has no other constructor of CommittableSummary.
  private void emitBatches(List<PendingBatch> finished) {
    if (finished.isEmpty()) {
      return;
    }
    if (finished.stream().anyMatch(batch -> !batch.content().files().isEmpty())) {
      checkSchema();
    }
    int count = finished.size();
    output.collect(
        new StreamRecord<>(new CommittableSummary<>(0, 1, lastCheckpointId, count, count, 0)));
    for (PendingBatch batch : finished) {
      output.collect(new StreamRecord<>(new CommittableWithLineage<>(batch, lastCheckpointId, 0)));
    }
  }

  private void checkSchema() {
    TableDefinition current = requireNonNull(client).table().getSnapshot().getDefinition();
    if (settings.upserts()
        && current
            .findPrimaryKey()
            .filter(settings.definition().findPrimaryKey().orElseThrow()::hasColumnsOf)
            .isEmpty()) {
      throw JobFailures.createPermanentFailure(
          "The primary key or the sequence column of %s changed after the job was submitted. Submit the job again from its latest checkpoint"
              .formatted(settings.connection()));
    }
    Optional<Field> replaced =
        StreamSchemas.findReplacedField(settings.definition().getSchema(), current.getSchema());
    if (replaced.isPresent()) {
      throw JobFailures.createPermanentFailure(
          "Field '%s' of %s was dropped or replaced after the job was submitted. Submit the job again from its latest checkpoint"
              .formatted(replaced.get().name(), settings.connection()));
    }
  }

  @Override
  public void snapshotState(StateSnapshotContext context) throws Exception {
    super.snapshotState(context);
    getStoredState()
        .update(
            List.of(
                areBarriersAligned() ? requireNonNull(batches).getState() : SinkState.UNALIGNED));
  }

  private ListState<SinkState> getStoredState() throws Exception {
    return new SimpleVersionedListState<>(
        getListState("tablelog-next-batch"), new SinkState.Serializer());
  }

  private ListState<byte[]> getListState(String name) throws Exception {
    return getOperatorStateBackend()
        .getListState(new ListStateDescriptor<>(name, BytePrimitiveArraySerializer.INSTANCE));
  }

  @Override
  public void close() throws Exception {
    if (renewal != null) {
      renewal.close();
    }
    if (client != null) {
      client.close();
    }
    super.close();
  }
}
