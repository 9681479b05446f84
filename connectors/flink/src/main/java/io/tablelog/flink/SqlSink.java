package io.tablelog.flink;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.runtime.io.network.api.writer.SubtaskStateMapper;
import org.apache.flink.runtime.plugable.SerializationDelegate;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.datastream.DataStreamSink;
import org.apache.flink.streaming.api.operators.ChainingStrategy;
import org.apache.flink.streaming.api.transformations.PartitionTransformation;
import org.apache.flink.streaming.api.transformations.PhysicalTransformation;
import org.apache.flink.streaming.api.transformations.UnionTransformation;
import org.apache.flink.streaming.runtime.partitioner.StreamPartitioner;
import org.apache.flink.streaming.runtime.streamrecord.StreamRecord;
import org.apache.flink.table.connector.ChangelogMode;
import org.apache.flink.table.connector.ProviderContext;
import org.apache.flink.table.connector.sink.DataStreamSinkProvider;
import org.apache.flink.table.connector.sink.DynamicTableSink;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.types.DataType;
import org.apache.flink.table.types.logical.DecimalType;
import org.apache.flink.table.types.logical.RowType;
import org.apache.flink.types.Row;
import org.jspecify.annotations.Nullable;

/** The target of one SQL {@code INSERT}. */
final class SqlSink implements DynamicTableSink {
  /**
   * The number of sinks, for each SQL table, in the job that this thread is planning. Flink passes
   * no context from one sink to the next, but creates all of a job's sinks before it translates
   * any.
   */
  private static final ThreadLocal<Map<String, Integer>> SINK_COUNTS =
      ThreadLocal.withInitial(HashMap::new);

  private final SinkSettings settings;
  private final String sqlTableName;
  private final DataType rowType;

  private SqlSink(SinkSettings settings, String sqlTableName, DataType rowType) {
    this.settings = settings;
    this.sqlTableName = sqlTableName;
    this.rowType = rowType;
  }

  static SqlSink createSink(SinkSettings settings, String sqlTableName, DataType rowType) {
    SINK_COUNTS.remove();
    return new SqlSink(settings, sqlTableName, rowType);
  }

  @Override
  public ChangelogMode getChangelogMode(ChangelogMode requestedMode) {
    return ChangelogMode.insertOnly();
  }

  @Override
  public SinkRuntimeProvider getSinkRuntimeProvider(Context context) {
    BatchingOperator batching =
        new BatchingOperator(
            settings.definition(),
            (RowType) rowType.getLogicalType(),
            rowType.getChildren().stream().map(context::createDataStructureConverter).toList());
    return (DataStreamSinkProvider) (provider, rows) -> addSink(provider, rows, batching);
  }

  private DataStreamSink<Row> addSink(
      ProviderContext provider, DataStream<RowData> rows, BatchingOperator batching) {
    Optional<String> planUid = provider.generateUid("tablelog");
    String suffix = planUid.isPresent() ? "" : allocateSuffix();
    SinkSettings ownSettings =
        settings.writerId() == null
            ? settings
            : settings.withWriterId(settings.writerId() + suffix);
    String uid = planUid.orElse("tablelog-" + sqlTableName + suffix);
    InputChaining chaining =
        rows.getTransformation().getMaxParallelism() == 1
            ? InputChaining.selectChaining(rows.getExecutionEnvironment(), uid)
            : null;
    DataStream<Row> batches =
        addInputExchange(rows, chaining)
            .transform(
                "Tablelog rows", Types.ROW(Types.INT, Types.PRIMITIVE_ARRAY(Types.BYTE)), batching);
    if (chaining == InputChaining.CHAINED) {
      batches.getTransformation().setParallelism(1, /* parallelismConfigured= */ false);
    }
    // The generated ids of the query's operators, which name their state, depend on this chaining.
    ((PhysicalTransformation<?>) batches.getTransformation())
        .setChainingStrategy(
            chaining == InputChaining.UNCHAINED ? ChainingStrategy.HEAD : ChainingStrategy.ALWAYS);
    return new DataStream<>(
            rows.getExecutionEnvironment(),
            new PartitionTransformation<>(batches.getTransformation(), new WriterSelector()))
        .sinkTo(
            new CommittingSink(
                ownSettings,
                JobWriterIds.getForNextJob(),
                chaining == null ? null : chaining.formatStateName(uid)))
        .uid(uid);
  }

  /** Replaces Flink's own exchange before the sink, if there is one and it would carry decimals. */
  private DataStream<RowData> addInputExchange(
      DataStream<RowData> rows, @Nullable InputChaining chaining) {
    RowType type = (RowType) rowType.getLogicalType();
    boolean hasExchange =
        chaining == null
            ? rows.getTransformation() instanceof UnionTransformation
                || rows.getParallelism() != rows.getExecutionEnvironment().getParallelism()
            : chaining == InputChaining.UNCHAINED;
    return hasExchange && type.getChildren().stream().anyMatch(DecimalType.class::isInstance)
        ? new DataStream<>(
            rows.getExecutionEnvironment(),
            new PartitionTransformation<>(
                rows.getTransformation(), new DecimalRescalingPartitioner(type)))
        : rows;
  }

  /** Each sink of a job needs its own uid and writer id. The first has no suffix. */
  private String allocateSuffix() {
    int sinkNumber = SINK_COUNTS.get().merge(sqlTableName, 1, Integer::sum);
    return sinkNumber == 1 ? "" : "#" + sinkNumber;
  }

  @Override
  public DynamicTableSink copy() {
    return this;
  }

  @Override
  public String asSummaryString() {
    return "Tablelog";
  }

  /** Sends each batch to the writer that it names. */
  private static final class WriterSelector extends StreamPartitioner<Row> {
    private static final long serialVersionUID = 1;

    WriterSelector() {
      // A checkpoint must not store batches, whose format depends on the schema and the release.
      disableUnalignedCheckpoints();
    }

    @Override
    public int selectChannel(SerializationDelegate<StreamRecord<Row>> record) {
      return record.getInstance().getValue().<Integer>getFieldAs(0) % numberOfChannels;
    }

    @Override
    public StreamPartitioner<Row> copy() {
      return new WriterSelector();
    }

    @Override
    public SubtaskStateMapper getDownstreamSubtaskStateMapper() {
      return SubtaskStateMapper.ROUND_ROBIN;
    }

    @Override
    public boolean isPointwise() {
      return false;
    }

    @Override
    public String toString() {
      return "TABLELOG_PARTITION";
    }
  }
}
