package io.tablelog.flink;

import io.tablelog.parquet.write.TableWriter;
import java.nio.ByteBuffer;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.UnaryOperator;
import org.apache.flink.api.connector.sink2.Committer;
import org.apache.flink.api.connector.sink2.CommitterInitContext;
import org.apache.flink.api.connector.sink2.SinkWriter;
import org.apache.flink.api.connector.sink2.SupportsCommitter;
import org.apache.flink.api.connector.sink2.WriterInitContext;
import org.apache.flink.core.io.SimpleVersionedSerializer;
import org.apache.flink.streaming.api.connector.sink2.CommittableMessage;
import org.apache.flink.streaming.api.connector.sink2.CommittableMessageTypeInfo;
import org.apache.flink.streaming.api.connector.sink2.SupportsPreCommitTopology;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.transformations.SinkTransformation;
import org.apache.flink.types.Row;

/** The sink's topology: parallel writers, one {@link BatchAggregator}, and the committer. */
final class CommittingSink extends TablelogSink
    implements SupportsCommitter<PendingBatch>,
        SupportsPreCommitTopology<WriteResult, PendingBatch> {
  private static final long serialVersionUID = 1;

  private final SinkSettings settings;
  private final boolean receivesBatches;
  private final UUID sinkId = UUID.randomUUID();

  /** {@code receivesBatches} states that the input is the output of a {@link BatchingOperator}. */
  CommittingSink(SinkSettings settings, boolean receivesBatches) {
    this.settings = settings;
    this.receivesBatches = receivesBatches;
  }

  @Override
  public SinkWriter<Row> createWriter(WriterInitContext context) {
    RunId runId = RunId.of(context.getJobInfo().getJobId(), sinkId);
    return new TablelogSinkWriter(
        TableClient.openTable(settings, runId.formatLeaseOwner()),
        settings,
        receivesBatches ? CommittingSink::writeBatch : createRowConsumer(context));
  }

  private BiConsumer<TableWriter, Row> createRowConsumer(WriterInitContext context) {
    // A positional row gets the names of its type only from the serializer, which Flink skips
    // between chained operators when it reuses objects.
    UnaryOperator<Row> addFieldNames =
        context.isObjectReuseEnabled()
            ? context.<Row>createInputSerializer()::copy
            : UnaryOperator.identity();
    RowConverter converter = new RowConverter(settings.definition());
    return (files, row) -> files.writeRow(converter.convertRow(addFieldNames.apply(row)));
  }

  private static void writeBatch(TableWriter files, Row record) {
    files.writeSerializedRows(ByteBuffer.wrap(record.getFieldAs(1)));
  }

  @Override
  public DataStream<CommittableMessage<PendingBatch>> addPreCommitTopology(
      DataStream<CommittableMessage<WriteResult>> results) {
    SubmissionChecks.checkJob(results, settings);
    // The writers of all uses of one sink label their leases alike. Its aggregators then take other
    // ids, so that they share no writer id and release none of each other's leases.
    UUID aggregatorId = countUses(results) > 1 ? UUID.randomUUID() : sinkId;
    return results
        .global()
        .transform(
            "Tablelog batch",
            CommittableMessageTypeInfo.of(PendingBatch.Serializer::new),
            new BatchAggregator(settings, aggregatorId))
        .uid("tablelog-batch")
        .forceNonParallel()
        .global();
  }

  private long countUses(DataStream<?> stream) {
    return stream.getExecutionEnvironment().getTransformations().stream()
        .filter(node -> node instanceof SinkTransformation<?, ?> sink && equals(sink.getSink()))
        .count();
  }

  @Override
  public Committer<PendingBatch> createCommitter(CommitterInitContext context) {
    return new BatchCommitter(
        settings, () -> TableClient.openTable(settings, TableConnection.DEFAULT_OWNER));
  }

  @Override
  public SimpleVersionedSerializer<WriteResult> getWriteResultSerializer() {
    return new WriteResult.Serializer();
  }

  @Override
  public SimpleVersionedSerializer<PendingBatch> getCommittableSerializer() {
    return new PendingBatch.Serializer();
  }
}
