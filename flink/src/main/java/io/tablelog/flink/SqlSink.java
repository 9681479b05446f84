package io.tablelog.flink;

import static java.util.Objects.requireNonNull;

import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.apache.flink.api.common.functions.OpenContext;
import org.apache.flink.api.common.functions.RichMapFunction;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.datastream.DataStreamSink;
import org.apache.flink.table.connector.ChangelogMode;
import org.apache.flink.table.connector.ProviderContext;
import org.apache.flink.table.connector.RuntimeConverter;
import org.apache.flink.table.connector.sink.DataStreamSinkProvider;
import org.apache.flink.table.connector.sink.DynamicTableSink;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.runtime.typeutils.ExternalTypeInfo;
import org.apache.flink.table.types.DataType;
import org.apache.flink.types.Row;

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
    ToRowFunction toRow = new ToRowFunction(context.createDataStructureConverter(rowType));
    return (DataStreamSinkProvider) (provider, rows) -> addSink(provider, rows, toRow);
  }

  private DataStreamSink<Row> addSink(
      ProviderContext provider, DataStream<RowData> rows, ToRowFunction toRow) {
    Optional<String> planUid = provider.generateUid("tablelog");
    String suffix = planUid.isPresent() ? "" : allocateSuffix();
    SinkSettings ownSettings =
        settings.writerId() == null
            ? settings
            : settings.withWriterId(settings.writerId() + suffix);
    return rows.map(toRow, ExternalTypeInfo.<Row>of(rowType))
        .sinkTo(new CommittingSink(ownSettings, /* hasNamedRows= */ true))
        .uid(planUid.orElse("tablelog-" + sqlTableName + suffix));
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

  private static final class ToRowFunction extends RichMapFunction<RowData, Row> {
    private static final long serialVersionUID = 1;

    private final DataStructureConverter converter;

    ToRowFunction(DataStructureConverter converter) {
      this.converter = converter;
    }

    @Override
    public void open(OpenContext context) {
      converter.open(RuntimeConverter.Context.create(getRuntimeContext().getUserCodeClassLoader()));
    }

    @Override
    public Row map(RowData row) {
      return (Row) requireNonNull(converter.toExternal(row));
    }
  }
}
