package io.tablelog.flink.sink.graph;

import static com.google.common.collect.MoreCollectors.onlyElement;

import com.google.common.collect.Streams;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.flink.row.RowConverter;
import io.tablelog.flink.row.RowDataConverter;
import io.tablelog.flink.sink.write.ChangeRouter;
import io.tablelog.flink.sink.write.KeyOrigins;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.flink.api.common.ExecutionConfig;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.api.dag.Transformation;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.operators.AbstractStreamOperator;
import org.apache.flink.streaming.api.operators.ChainingStrategy;
import org.apache.flink.streaming.api.operators.OneInputStreamOperator;
import org.apache.flink.streaming.api.operators.OutputTypeConfigurable;
import org.apache.flink.streaming.api.operators.SimpleOperatorFactory;
import org.apache.flink.streaming.api.transformations.OneInputTransformation;
import org.apache.flink.streaming.api.transformations.PartitionTransformation;
import org.apache.flink.streaming.api.transformations.PhysicalTransformation;
import org.apache.flink.streaming.api.transformations.SideOutputTransformation;
import org.apache.flink.streaming.api.transformations.UnionTransformation;
import org.apache.flink.streaming.runtime.partitioner.ForwardPartitioner;
import org.apache.flink.streaming.runtime.partitioner.KeyGroupStreamPartitioner;
import org.apache.flink.streaming.runtime.streamrecord.StreamRecord;
import org.apache.flink.table.connector.RuntimeConverter;
import org.apache.flink.table.connector.sink.DynamicTableSink.DataStructureConverter;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.types.logical.RowType;
import org.apache.flink.types.Row;
import org.jspecify.annotations.Nullable;

/**
 * Checks the rows of a changelog, and passes them to a {@link ChangeRouter}. The operator has no
 * state, because it emits all changes before each checkpoint barrier.
 */
public abstract class ChangeOperator<T> extends AbstractStreamOperator<Row>
    implements OneInputStreamOperator<T, Row>, OutputTypeConfigurable<Row> {
  private static final long serialVersionUID = 1;

  final TableDefinition definition;
  transient ChangeRouter router;
  private boolean isOnlyOperator;
  private transient int jobParallelism = ExecutionConfig.PARALLELISM_DEFAULT;

  @SuppressWarnings("NullAway.Init")
  private ChangeOperator(TableDefinition definition) {
    this.definition = definition;
  }

  /** Returns the batches of {@code rows}, partitioned by key. */
  public static <T> DataStream<Row> shuffleChanges(
      DataStream<T> rows, @Nullable String uid, Supplier<ChangeOperator<T>> createOperator) {
    return WriterSelector.partitionBatches(addOperators(rows, uid, createOperator));
  }

  /** Each operator has the parallelism of its input, because a rebalance would reorder changes. */
  @SuppressWarnings("unchecked")
  private static <T> DataStream<Row> addOperators(
      DataStream<T> rows, @Nullable String uid, Supplier<ChangeOperator<T>> createOperator) {
    Transformation<T> input = rows.getTransformation();
    if (input instanceof UnionTransformation) {
      return Streams.mapWithIndex(
              input.getInputs().stream(),
              (branch, index) ->
                  addOperators(
                      new DataStream<>(rows.getExecutionEnvironment(), (Transformation<T>) branch),
                      uid == null ? null : uid + "-" + index,
                      createOperator))
          .reduce((first, second) -> first.union(second))
          .orElseThrow();
    }
    // In batch mode, Flink sorts the input of a KeyedStream's operator, and may rescale an
    // unspecified edge. Either would reorder the changes of a key.
    DataStream<Row> batches =
        new DataStream<>(
                rows.getExecutionEnvironment(),
                input instanceof PartitionTransformation
                    ? input
                    : new PartitionTransformation<>(input, new ForwardPartitioner<>()))
            .transform("Tablelog changes", WriterSelector.RECORD_TYPE, createOperator.get());
    var operator = (PhysicalTransformation<Row>) batches.getTransformation();
    copyInputParallelism(operator);
    operator.setChainingStrategy(ChainingStrategy.ALWAYS);
    if (uid != null) {
      operator.setUid(uid);
    }
    return batches;
  }

  /** Flink replaces the default parallelism of a sink's operators with that of the sink. */
  public static void restoreParallelism(JobInput input) {
    streamOperators(input).forEach(ChangeOperator::copyInputParallelism);
  }

  public static Stream<Transformation<?>> streamOperators(JobInput input) {
    return input.streamNodes().filter(node -> JobInput.hasOperator(node, ChangeOperator.class));
  }

  /** Returns the job's parallelism once Flink has added the operators to its stream graph. */
  static int getJobParallelism(JobInput input) {
    return getOperator(streamOperators(input).findFirst().orElseThrow()).jobParallelism;
  }

  /**
   * Makes a SQL operator refuse different changes of a key if an input has several channels, or the
   * operator has more subtasks than {@code maxSubtaskCount}.
   */
  static void enableChannelCheck(Transformation<?> node, int maxSubtaskCount) {
    var operator = (ForSql) getOperator(node);
    operator.checksChannels = true;
    operator.maxSubtaskCount = maxSubtaskCount;
  }

  /**
   * Exempts the changes of a sink's only operator from the writers' check if it has one subtask.
   */
  public static void markOnlyOperator(JobInput input) {
    getOperator(streamOperators(input).collect(onlyElement())).isOnlyOperator = true;
  }

  private static ChangeOperator<?> getOperator(Transformation<?> node) {
    var factory =
        (SimpleOperatorFactory<?>) ((OneInputTransformation<?, ?>) node).getOperatorFactory();
    return (ChangeOperator<?>) factory.getOperator();
  }

  private static void copyInputParallelism(Transformation<?> operator) {
    Transformation<?> input = operator.getInputs().get(0);
    while (input instanceof PartitionTransformation || input instanceof SideOutputTransformation) {
      input = input.getInputs().get(0);
    }
    // A subtask that the adaptive batch scheduler gives several subpartitions reads them in
    // succession, which would reorder changes without giving them different origins.
    boolean followsKeyBy =
        operator.getInputs().get(0) instanceof PartitionTransformation<?> exchange
            && exchange.getPartitioner() instanceof KeyGroupStreamPartitioner;
    operator.setParallelism(
        input.getParallelism(),
        input.isParallelismConfigured() || (followsKeyBy && input.getParallelism() > 0));
  }

  /** Flink calls this as it adds the operator to the stream graph, with the final configuration. */
  @Override
  public void setOutputType(TypeInformation<Row> type, ExecutionConfig configuration) {
    jobParallelism = configuration.getParallelism();
  }

  @Override
  public void open() {
    router = new ChangeRouter(definition, batch -> output.collect(new StreamRecord<>(batch)));
    if (isOnlyOperator && getRuntimeContext().getTaskInfo().getNumberOfParallelSubtasks() == 1) {
      router.markSingleOrigin();
    }
  }

  @Override
  public void prepareSnapshotPreBarrier(long checkpointId) {
    router.flushChanges();
  }

  @Override
  public void finish() {
    router.flushChanges();
  }

  /** Takes the rows of the DataStream API. */
  public static final class ForDataStream extends ChangeOperator<Row> {
    private static final long serialVersionUID = 1;

    /** Whether the input is an {@link OriginPartitioner}. */
    private final boolean checksOrigins;

    private transient @Nullable KeyOrigins keyOrigins;
    private transient RowConverter converter;
    private transient TypeSerializer<Row> serializer;

    @SuppressWarnings("NullAway.Init")
    public ForDataStream(TableDefinition definition, boolean checksOrigins) {
      super(definition);
      this.checksOrigins = checksOrigins;
    }

    @Override
    public void open() {
      super.open();
      converter = new RowConverter(definition);
      serializer = getOperatorConfig().getTypeSerializerIn(0, getUserCodeClassloader());
      resetOrigins();
    }

    @Override
    public void prepareSnapshotPreBarrier(long checkpointId) {
      super.prepareSnapshotPreBarrier(checkpointId);
      resetOrigins();
    }

    private void resetOrigins() {
      keyOrigins =
          checksOrigins ? new KeyOrigins(definition, KeyOrigins.Check.DIFFERENT_ORIGINS) : null;
    }

    @Override
    public void processElement(StreamRecord<Row> record) {
      // A positional row gets the names of its type from the serializer, which object reuse skips.
      Row row =
          getExecutionConfig().isObjectReuseEnabled()
              ? serializer.copy(record.getValue())
              : record.getValue();
      BitSet namedColumns = new BitSet();
      @Nullable Object[] values = converter.convertChange(row, namedColumns);
      router.addChange(
          row.getKind(),
          namedColumns.toByteArray(),
          batch -> {
            for (int index = 0; index < values.length; index++) {
              batch.getColumn(index).appendObject(values[index]);
            }
            batch.finishRows(1);
            if (keyOrigins != null && OriginPartitioner.isOriginId(record.getTimestamp())) {
              keyOrigins.addChange(batch, batch.getRowCount() - 1, record.getTimestamp());
            }
          });
    }
  }

  /** Takes the rows of Flink SQL. */
  public static final class ForSql extends ChangeOperator<RowData> {
    private static final long serialVersionUID = 1;

    private final RowType rowType;
    private final List<DataStructureConverter> fieldConverters;
    private final byte[] namedColumns;
    private boolean checksChannels;
    private int maxSubtaskCount;
    private transient @Nullable KeyOrigins keyOrigins;
    private transient RowDataConverter converter;

    @SuppressWarnings("NullAway.Init")
    public ForSql(
        TableDefinition definition,
        RowType rowType,
        List<DataStructureConverter> fieldConverters,
        BitSet namedColumns) {
      super(definition);
      this.rowType = rowType;
      this.fieldConverters = fieldConverters;
      this.namedColumns = namedColumns.toByteArray();
    }

    @Override
    public void open() {
      super.open();
      fieldConverters.forEach(
          field -> field.open(RuntimeConverter.Context.create(getUserCodeClassloader())));
      List<Field> fields = ChangeRouter.createBatch(definition).getFields();
      converter =
          new RowDataConverter(
              fields.subList(0, definition.getSchema().getFields().size()),
              rowType,
              fieldConverters);
      if (checksChannels
          && (hasInputWithSeveralChannels()
              || getRuntimeContext().getTaskInfo().getNumberOfParallelSubtasks()
                  > maxSubtaskCount)) {
        keyOrigins = new KeyOrigins(definition, KeyOrigins.Check.ALL_CHANGES);
      }
    }

    /** An input gate has a channel for each sending subtask of the running job. */
    private boolean hasInputWithSeveralChannels() {
      return Arrays.stream(getContainingTask().getEnvironment().getAllInputGates())
          .anyMatch(gate -> gate.getNumberOfInputChannels() > 1);
    }

    @Override
    public void prepareSnapshotPreBarrier(long checkpointId) {
      super.prepareSnapshotPreBarrier(checkpointId);
      if (keyOrigins != null) {
        keyOrigins = new KeyOrigins(definition, KeyOrigins.Check.ALL_CHANGES);
      }
    }

    @Override
    public void processElement(StreamRecord<RowData> record) {
      RowData row = record.getValue();
      router.addChange(
          row.getRowKind(),
          namedColumns,
          batch -> {
            converter.appendRow(batch, row);
            if (keyOrigins != null) {
              keyOrigins.addChange(batch, batch.getRowCount() - 1, /* originId= */ 0);
            }
          });
    }
  }
}
