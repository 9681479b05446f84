package io.tablelog.flink.sink.graph;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Streams;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.flink.row.RowConverter;
import io.tablelog.flink.row.RowDataConverter;
import io.tablelog.flink.sink.SinkSettings;
import io.tablelog.flink.sink.write.ChangeRouter;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.flink.api.common.ExecutionConfig;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.api.common.typeutils.TypeSerializer;
import org.apache.flink.api.dag.Transformation;
import org.apache.flink.configuration.PipelineOptions;
import org.apache.flink.runtime.io.network.partition.consumer.IndexedInputGate;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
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
    implements OneInputStreamOperator<T, Row> {
  private static final long serialVersionUID = 1;

  final TableDefinition definition;
  transient ChangeRouter router;
  private final boolean assumesOrder;
  private boolean isOnlyOperator;

  @SuppressWarnings("NullAway.Init")
  private ChangeOperator(SinkSettings settings) {
    this.definition = settings.definition();
    this.assumesOrder = settings.assumesOrderedChanges();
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

  /** Lets a sink's only operator spare the writers their check while it has one subtask. */
  public static void markOnlyOperator(JobInput input) {
    List<Transformation<?>> nodes = streamOperators(input).toList();
    if (nodes.size() == 1 && getOperator(nodes.get(0)) instanceof ChangeOperator<?> operator) {
      operator.isOnlyOperator = true;
    }
  }

  /** Tells each SQL operator whether its plan keeps the order, once its parallelism is final. */
  public static void inspectSqlPlan(JobInput input, StreamExecutionEnvironment environment) {
    streamOperators(input)
        .forEach(
            node -> ((ForSql) requireNonNull(getOperator(node))).inspectPlan(node, environment));
  }

  private static Stream<Transformation<?>> streamOperators(JobInput input) {
    return input.streamNodes().filter(node -> getOperator(node) instanceof ChangeOperator);
  }

  private static @Nullable Object getOperator(Transformation<?> node) {
    return node instanceof OneInputTransformation<?, ?> transformation
            && transformation.getOperatorFactory() instanceof SimpleOperatorFactory<?> factory
        ? factory.getOperator()
        : null;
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

  @Override
  public void open() {
    boolean isOrdered =
        assumesOrder || hasOrderedInput(getContainingTask().getEnvironment().getAllInputGates());
    router =
        new ChangeRouter(definition, isOrdered, batch -> output.collect(new StreamRecord<>(batch)));
    if (isOrdered
        && isOnlyOperator
        && getRuntimeContext().getTaskInfo().getNumberOfParallelSubtasks() == 1) {
      router.markSingleOrigin();
    }
  }

  /** Returns whether this subtask is known to get the changes of each key in their order. */
  abstract boolean hasOrderedInput(IndexedInputGate[] inputGates);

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

    private transient RowConverter converter;
    private transient TypeSerializer<Row> serializer;

    @SuppressWarnings("NullAway.Init")
    public ForDataStream(SinkSettings settings) {
      super(settings);
    }

    /** Key selectors and functions are opaque, so any exchange may have reordered the changes. */
    @Override
    boolean hasOrderedInput(IndexedInputGate[] inputGates) {
      return inputGates.length == 0;
    }

    @Override
    public void open() {
      super.open();
      converter = new RowConverter(definition);
      serializer = getOperatorConfig().getTypeSerializerIn(0, getUserCodeClassloader());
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
          });
    }
  }

  /** Takes the rows of Flink SQL. */
  public static final class ForSql extends ChangeOperator<RowData>
      implements OutputTypeConfigurable<Row> {
    private static final long serialVersionUID = 1;

    private final RowType rowType;
    private final List<DataStructureConverter> fieldConverters;
    private final byte[] namedColumns;
    private transient int jobParallelism = ExecutionConfig.PARALLELISM_DEFAULT;
    private boolean isChained;
    private boolean isOrderedAsPlanned;
    private boolean isOrderedIfRescaled;
    private transient RowDataConverter converter;

    @SuppressWarnings("NullAway.Init")
    public ForSql(
        SinkSettings settings,
        RowType rowType,
        List<DataStructureConverter> fieldConverters,
        BitSet namedColumns) {
      super(settings);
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
    }

    /** Flink calls this as it adds the operator to the stream graph, with the final settings. */
    @Override
    public void setOutputType(TypeInformation<Row> type, ExecutionConfig configuration) {
      jobParallelism = configuration.getParallelism();
    }

    private void inspectPlan(Transformation<?> node, StreamExecutionEnvironment environment) {
      isChained = environment.isChainingEnabled();
      boolean chainsOperators =
          isChained
              && environment
                  .getConfiguration()
                  .get(
                      PipelineOptions
                          .OPERATOR_CHAINING_CHAIN_OPERATORS_WITH_DIFFERENT_MAX_PARALLELISM);
      isOrderedAsPlanned =
          !new SqlPlanOrder(jobParallelism, chainsOperators, /* isRescaled= */ false)
              .mergesSeparatedChanges(node);
      isOrderedIfRescaled =
          !new SqlPlanOrder(jobParallelism, chainsOperators, /* isRescaled= */ true)
              .mergesSeparatedChanges(node);
    }

    /**
     * An input gate has a channel for each sending subtask of the running job. An unchained
     * operator has a forward input, so only its own parallelism shows a rescaling.
     */
    @Override
    boolean hasOrderedInput(IndexedInputGate[] inputGates) {
      boolean hasOneSender =
          Arrays.stream(inputGates).allMatch(gate -> gate.getNumberOfInputChannels() == 1)
              && (isChained
                  || getRuntimeContext().getTaskInfo().getNumberOfParallelSubtasks() == 1);
      return isOrderedAsPlanned && (isOrderedIfRescaled || hasOneSender);
    }

    @Override
    public void processElement(StreamRecord<RowData> record) {
      RowData row = record.getValue();
      router.addChange(row.getRowKind(), namedColumns, batch -> converter.appendRow(batch, row));
    }
  }
}
