package io.tablelog.flink;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import org.apache.flink.api.common.functions.OpenContext;
import org.apache.flink.api.common.functions.RichMapFunction;
import org.apache.flink.configuration.ConfigOption;
import org.apache.flink.configuration.ConfigOptions;
import org.apache.flink.configuration.ReadableConfig;
import org.apache.flink.table.connector.ChangelogMode;
import org.apache.flink.table.connector.RuntimeConverter;
import org.apache.flink.table.connector.sink.DataStreamSinkProvider;
import org.apache.flink.table.connector.sink.DynamicTableSink;
import org.apache.flink.table.data.RowData;
import org.apache.flink.table.factories.DynamicTableSinkFactory;
import org.apache.flink.table.factories.FactoryUtil;
import org.apache.flink.table.runtime.typeutils.ExternalTypeInfo;
import org.apache.flink.table.types.DataType;
import org.apache.flink.types.Row;

/** The sink in Flink SQL: {@code 'connector' = 'tablelog'}. */
public final class TablelogTableFactory implements DynamicTableSinkFactory {
  private static final ConfigOption<String> WAREHOUSE =
      ConfigOptions.key("warehouse").stringType().noDefaultValue();
  private static final ConfigOption<String> TABLE =
      ConfigOptions.key("table").stringType().noDefaultValue();
  private static final ConfigOption<String> SERVERS =
      ConfigOptions.key("servers").stringType().defaultValue("");
  private static final ConfigOption<Boolean> DIRECT_FALLBACK =
      ConfigOptions.key("direct-fallback").booleanType().defaultValue(true);
  private static final ConfigOption<String> WRITER_ID =
      ConfigOptions.key("writer-id").stringType().noDefaultValue();
  private static final ConfigOption<Duration> LEASE_TIMEOUT =
      ConfigOptions.key("lease-timeout")
          .durationType()
          .defaultValue(TablelogSink.DEFAULT_LEASE_TIMEOUT);
  private static final ConfigOption<Map<String, String>> ENVIRONMENT =
      ConfigOptions.key("environment").mapType().defaultValue(Map.of());

  @Override
  public String factoryIdentifier() {
    return "tablelog";
  }

  @Override
  public Set<ConfigOption<?>> requiredOptions() {
    return Set.of(WAREHOUSE);
  }

  @Override
  public Set<ConfigOption<?>> optionalOptions() {
    return Set.of(TABLE, SERVERS, DIRECT_FALLBACK, WRITER_ID, LEASE_TIMEOUT, ENVIRONMENT);
  }

  @Override
  public DynamicTableSink createDynamicTableSink(Context context) {
    FactoryUtil.TableFactoryHelper helper = FactoryUtil.createTableFactoryHelper(this, context);
    helper.validate();
    ReadableConfig options = helper.getOptions();
    String tableName =
        options.getOptional(TABLE).orElse(context.getObjectIdentifier().getObjectName());
    TablelogSink.Builder builder =
        TablelogSink.builder(options.get(WAREHOUSE), tableName)
            .setServers(
                Splitter.on(',').trimResults().omitEmptyStrings().splitToList(options.get(SERVERS)))
            .setDirectFallback(options.get(DIRECT_FALLBACK))
            .setEnvironment(options.get(ENVIRONMENT))
            .setLeaseTimeout(options.get(LEASE_TIMEOUT));
    options.getOptional(WRITER_ID).ifPresent(builder::setWriterId);
    return new SqlSink(
        builder.build(),
        context.getObjectIdentifier().asSummaryString(),
        context.getPhysicalRowDataType());
  }

  private record SqlSink(TablelogSink sink, String name, DataType rowType)
      implements DynamicTableSink {
    @Override
    public ChangelogMode getChangelogMode(ChangelogMode requestedMode) {
      return ChangelogMode.insertOnly();
    }

    @Override
    public SinkRuntimeProvider getSinkRuntimeProvider(DynamicTableSink.Context context) {
      ToRowFunction toRow = new ToRowFunction(context.createDataStructureConverter(rowType));
      return (DataStreamSinkProvider)
          (provider, rows) ->
              rows.map(toRow, ExternalTypeInfo.<Row>of(rowType))
                  .sinkTo(sink)
                  .uid(provider.generateUid("tablelog").orElse("tablelog-" + name));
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

  private static final class ToRowFunction extends RichMapFunction<RowData, Row> {
    private static final long serialVersionUID = 1;

    private final DynamicTableSink.DataStructureConverter converter;

    ToRowFunction(DynamicTableSink.DataStructureConverter converter) {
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
