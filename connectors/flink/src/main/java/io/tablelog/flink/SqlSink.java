package io.tablelog.flink;

import static com.google.common.base.Preconditions.checkArgument;

import io.grpc.Context;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.StructType;
import io.tablelog.flink.row.FieldMatching;
import io.tablelog.flink.sink.JobWriterIds;
import io.tablelog.flink.sink.SinkSettings;
import io.tablelog.flink.sink.graph.BatchingOperator;
import io.tablelog.flink.sink.graph.ChangeOperator;
import io.tablelog.flink.sink.graph.DecimalRescalingPartitioner;
import io.tablelog.flink.sink.graph.InputChaining;
import io.tablelog.flink.sink.graph.WriterSelector;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.datastream.DataStreamSink;
import org.apache.flink.streaming.api.operators.ChainingStrategy;
import org.apache.flink.streaming.api.transformations.PartitionTransformation;
import org.apache.flink.streaming.api.transformations.PhysicalTransformation;
import org.apache.flink.streaming.api.transformations.UnionTransformation;
import org.apache.flink.table.catalog.ResolvedSchema;
import org.apache.flink.table.connector.ChangelogMode;
import org.apache.flink.table.connector.ProviderContext;
import org.apache.flink.table.connector.sink.DataStreamSinkProvider;
import org.apache.flink.table.connector.sink.DynamicTableSink;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.types.DataType;
import org.apache.flink.table.types.logical.DecimalType;
import org.apache.flink.table.types.logical.LogicalType;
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

  /** Unlike {@link #rowType}, this has computed columns, which a column list's indexes count. */
  private final List<String> declaredNames;

  private final boolean fillsOnlyNewTable;
  private final boolean mayReplaceTable;

  private SqlSink(
      SinkSettings settings,
      String sqlTableName,
      ResolvedSchema schema,
      boolean fillsOnlyNewTable,
      boolean mayReplaceTable) {
    this.settings = settings;
    this.sqlTableName = sqlTableName;
    this.rowType = schema.toPhysicalRowDataType();
    this.declaredNames = schema.getColumnNames();
    this.fillsOnlyNewTable = fillsOnlyNewTable;
    this.mayReplaceTable = mayReplaceTable;
  }

  static SqlSink createSink(
      SinkSettings settings,
      String sqlTableName,
      ResolvedSchema schema,
      boolean fillsOnlyNewTable,
      boolean mayReplaceTable) {
    SINK_COUNTS.remove();
    return new SqlSink(settings, sqlTableName, schema, fillsOnlyNewTable, mayReplaceTable);
  }

  @Override
  public ChangelogMode getChangelogMode(ChangelogMode requestedMode) {
    // Only its before-image shows that an update changes a key, or no longer matches a filter.
    return settings.upserts() ? requestedMode : ChangelogMode.insertOnly();
  }

  @Override
  public SinkRuntimeProvider getSinkRuntimeProvider(Context context) {
    List<DataStructureConverter> converters =
        rowType.getChildren().stream().map(context::createDataStructureConverter).toList();
    boolean hasColumnList = context.getTargetColumns().orElse(new int[0][]).length > 0;
    if (settings.upserts()) {
      RowType type = (RowType) rowType.getLogicalType();
      BitSet namedColumns = findNamedColumns(context, type);
      int columnCount = settings.definition().getSchema().getFields().size();
      boolean namesAllFields =
          namedColumns.cardinality() == columnCount && namedColumns.length() == columnCount;
      // The table may get further columns while a job with a column list runs.
      boolean defersDeletes = !namesAllFields || hasColumnList;
      return (DataStreamSinkProvider)
          (provider, rows) ->
              addUpsertSink(
                  provider,
                  createStatement(defersDeletes, hasColumnList),
                  ChangeOperator.shuffleChanges(
                      rows,
                      provider.generateUid("tablelog-changes").orElse(null),
                      () -> new ChangeOperator.ForSql(settings, type, converters, namedColumns)));
    }
    BatchingOperator batching =
        new BatchingOperator(settings.definition(), (RowType) rowType.getLogicalType(), converters);
    return (DataStreamSinkProvider)
        (provider, rows) ->
            addSink(
                provider,
                createStatement(/* defersDeletes= */ false, hasColumnList),
                rows,
                batching);
  }

  private CommittingSink.Statement createStatement(boolean defersDeletes, boolean hasColumnList) {
    return new CommittingSink.Statement(
        defersDeletes, fillsOnlyNewTable, mayReplaceTable && !hasColumnList);
  }

  /** Returns the statement's column list, or else the SQL schema, as in {@code ChangeRouter}. */
  private BitSet findNamedColumns(Context context, RowType type) {
    List<String> names = new ArrayList<>();
    for (int[] path : context.getTargetColumns().orElse(new int[0][])) {
      String name = declaredNames.get(path[0]);
      checkArgument(path.length == 1, "An upsert must set column '%s' as a whole", name);
      names.add(name);
    }
    BitSet columns = new BitSet();
    List<Field> fields = settings.definition().getSchema().getFields();
    FieldMatching.matchNames(
        fields,
        names.isEmpty() ? type.getFieldNames() : names,
        (name, index) -> {
          columns.set(index);
          forEachOmittedMember(
              fields.get(index),
              type.getTypeAt(type.getFieldIndex(name)),
              member -> columns.set(fields.size() + member.id()));
        });
    return columns;
  }

  private static void forEachOmittedMember(
      Field field, LogicalType sqlType, Consumer<Field> action) {
    if (field.type() instanceof StructType struct && sqlType instanceof RowType row) {
      List<Field> omitted = new ArrayList<>(struct.fields());
      FieldMatching.matchNames(
          struct.fields(),
          row.getFieldNames(),
          (name, index) -> {
            Field member = struct.fields().get(index);
            omitted.remove(member);
            forEachOmittedMember(member, row.getTypeAt(row.getFieldIndex(name)), action);
          });
      omitted.forEach(action);
    }
  }

  /** The uid and the writer id of one of the job's sinks. */
  private record Instance(String uid, SinkSettings settings) {}

  private Instance allocateInstance(ProviderContext provider) {
    Optional<String> planUid = provider.generateUid("tablelog");
    String suffix = planUid.isPresent() ? "" : allocateSuffix();
    return new Instance(
        planUid.orElse("tablelog-" + sqlTableName + suffix),
        settings.writerId() == null
            ? settings
            : settings.withWriterId(settings.writerId() + suffix));
  }

  private DataStreamSink<Row> addUpsertSink(
      ProviderContext provider, CommittingSink.Statement statement, DataStream<Row> batches) {
    Instance instance = allocateInstance(provider);
    return batches
        .sinkTo(
            new CommittingSink(instance.settings(), statement, JobWriterIds.getForNextJob(), null))
        .uid(instance.uid());
  }

  private DataStreamSink<Row> addSink(
      ProviderContext provider,
      CommittingSink.Statement statement,
      DataStream<RowData> rows,
      BatchingOperator batching) {
    Instance instance = allocateInstance(provider);
    String uid = instance.uid();
    InputChaining chaining =
        rows.getTransformation().getMaxParallelism() == 1
            ? InputChaining.selectChaining(rows.getExecutionEnvironment(), uid)
            : null;
    DataStream<Row> batches =
        addInputExchange(rows, chaining)
            .transform("Tablelog rows", WriterSelector.RECORD_TYPE, batching);
    if (chaining == InputChaining.CHAINED) {
      batches.getTransformation().setParallelism(1, /* parallelismConfigured= */ false);
    }
    // The generated ids of the query's operators, which name their state, depend on this chaining.
    ((PhysicalTransformation<?>) batches.getTransformation())
        .setChainingStrategy(
            chaining == InputChaining.UNCHAINED ? ChainingStrategy.HEAD : ChainingStrategy.ALWAYS);
    return WriterSelector.partitionBatches(batches)
        .sinkTo(
            new CommittingSink(
                instance.settings(),
                statement,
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
}
