package io.tablelog.flink;

import com.google.common.base.Splitter;
import com.google.common.collect.Sets;
import io.grpc.Context;
import io.tablelog.client.Catalog;
import io.tablelog.core.service.TableNames;
import io.tablelog.flink.connection.FlinkVersions;
import io.tablelog.flink.connection.TableConnection;
import io.tablelog.flink.sink.SinkSettings;
import io.tablelog.flink.sql.CallStack;
import io.tablelog.flink.sql.SqlCatalog;
import io.tablelog.flink.sql.SqlSchemaChecks;
import io.tablelog.flink.sql.SqlSource;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.flink.api.common.RuntimeExecutionMode;
import org.apache.flink.configuration.ConfigOption;
import org.apache.flink.configuration.ConfigOptions;
import org.apache.flink.configuration.ExecutionOptions;
import org.apache.flink.configuration.ReadableConfig;
import org.apache.flink.table.api.ValidationException;
import org.apache.flink.table.api.config.TableConfigOptions;
import org.apache.flink.table.connector.sink.DynamicTableSink;
import org.apache.flink.table.connector.source.DynamicTableSource;
import org.apache.flink.table.factories.DynamicTableSinkFactory;
import org.apache.flink.table.factories.DynamicTableSourceFactory;
import org.apache.flink.table.factories.FactoryUtil;
import org.apache.flink.table.types.DataType;
import org.apache.flink.table.types.logical.RowType;

/** The sink and the source in Flink SQL: {@code 'connector' = 'tablelog'}. */
public final class TablelogTableFactory
    implements DynamicTableSinkFactory, DynamicTableSourceFactory {
  static final String IDENTIFIER = "tablelog";

  static final ConfigOption<String> WAREHOUSE =
      ConfigOptions.key("warehouse").stringType().noDefaultValue();
  static final ConfigOption<String> TABLE =
      ConfigOptions.key("table").stringType().noDefaultValue();

  private static final ConfigOption<String> SERVERS =
      ConfigOptions.key("servers").stringType().defaultValue("");
  private static final ConfigOption<Boolean> DIRECT_FALLBACK =
      ConfigOptions.key("direct-fallback").booleanType().noDefaultValue();
  private static final ConfigOption<Boolean> UPSERT =
      ConfigOptions.key("upsert").booleanType().noDefaultValue();
  private static final ConfigOption<String> WRITER_ID =
      ConfigOptions.key("writer-id").stringType().noDefaultValue();
  private static final ConfigOption<Duration> LEASE_TIMEOUT =
      ConfigOptions.key("lease-timeout")
          .durationType()
          .defaultValue(TablelogSink.DEFAULT_LEASE_TIMEOUT);
  private static final ConfigOption<Map<String, String>> ENVIRONMENT =
      ConfigOptions.key("environment").mapType().defaultValue(Map.of());
  private static final ConfigOption<Boolean> ALLOW_NON_RESTORED_STATE =
      ConfigOptions.key("allow-non-restored-state").booleanType().defaultValue(false);
  private static final ConfigOption<Boolean> ALLOW_UNDONE_BATCHES =
      ConfigOptions.key("allow-undone-batches").booleanType().defaultValue(false);
  private static final ConfigOption<Boolean> ALLOW_IGNORED_CHANGES =
      ConfigOptions.key("allow-ignored-changes").booleanType().defaultValue(false);
  private static final ConfigOption<Boolean> ASSUME_ALIGNED_STATE =
      ConfigOptions.key("assume-aligned-state").booleanType().defaultValue(false);
  private static final ConfigOption<Boolean> ASSUME_ORDERED_CHANGES =
      ConfigOptions.key("assume-ordered-changes").booleanType().defaultValue(false);
  private static final ConfigOption<Boolean> ALLOW_UNORDERED_CHANGES =
      ConfigOptions.key("allow-unordered-changes").booleanType().defaultValue(false);
  private static final ConfigOption<Boolean> ASSUME_INSERT =
      ConfigOptions.key("assume-insert").booleanType().defaultValue(false);
  private static final ConfigOption<Boolean> STREAMING =
      ConfigOptions.key("streaming").booleanType().noDefaultValue();
  private static final ConfigOption<Boolean> CHANGELOG =
      ConfigOptions.key("changelog").booleanType().noDefaultValue();
  private static final ConfigOption<Boolean> SKIP_CHANGE_COMMITS =
      ConfigOptions.key("skip-change-commits").booleanType().defaultValue(false);
  private static final ConfigOption<String> STARTING_VERSION =
      ConfigOptions.key("starting-version").stringType().noDefaultValue();
  private static final ConfigOption<Long> ENDING_VERSION =
      ConfigOptions.key("ending-version").longType().noDefaultValue();
  private static final ConfigOption<Duration> POLL_INTERVAL =
      ConfigOptions.key("poll-interval")
          .durationType()
          .defaultValue(TablelogSource.DEFAULT_POLL_INTERVAL);

  /** The options that a catalog passes to all of its tables, beside {@link #WAREHOUSE}. */
  static final Set<ConfigOption<?>> CONNECTION_OPTIONS =
      Set.of(SERVERS, DIRECT_FALLBACK, LEASE_TIMEOUT, ENVIRONMENT);

  @Override
  public String factoryIdentifier() {
    return IDENTIFIER;
  }

  @Override
  public Set<ConfigOption<?>> requiredOptions() {
    return Set.of(WAREHOUSE);
  }

  @Override
  public Set<ConfigOption<?>> optionalOptions() {
    return Sets.union(
        CONNECTION_OPTIONS,
        Set.of(
            TABLE,
            SqlCatalog.CATALOG_TABLE,
            SqlCatalog.FILL_ONLY_NEW_TABLE,
            ALLOW_IGNORED_CHANGES,
            ASSUME_ALIGNED_STATE,
            ASSUME_ORDERED_CHANGES,
            ALLOW_UNORDERED_CHANGES,
            ASSUME_INSERT,
            UPSERT,
            WRITER_ID,
            ALLOW_NON_RESTORED_STATE,
            ALLOW_UNDONE_BATCHES,
            STREAMING,
            CHANGELOG,
            SKIP_CHANGE_COMMITS,
            STARTING_VERSION,
            ENDING_VERSION,
            POLL_INTERVAL));
  }

  @Override
  public DynamicTableSource createDynamicTableSource(Context context) {
    ReadableConfig options = parseOptions(context);
    boolean isStreaming =
        options
            .getOptional(STREAMING)
            .orElse(
                context.getConfiguration().get(ExecutionOptions.RUNTIME_MODE)
                    != RuntimeExecutionMode.BATCH);
    boolean readsCommits =
        (isStreaming && options.getOptional(ENDING_VERSION).isEmpty())
            || options.getOptional(STARTING_VERSION).isPresent();
    boolean skipsChangeCommits = options.get(SKIP_CHANGE_COMMITS);
    boolean hasKey = context.getPrimaryKeyIndexes().length > 0;
    TablelogSource.Builder builder =
        new TablelogSource.Builder(createBuilder(options, getTableName(context, options)))
            .setStreaming(isStreaming)
            .setChangelog(
                options
                    .getOptional(CHANGELOG)
                    .orElse(hasKey && readsCommits && !skipsChangeCommits))
            .setSkipChangeCommits(skipsChangeCommits)
            .setPollInterval(options.get(POLL_INTERVAL));
    options.getOptional(STARTING_VERSION).ifPresent(text -> applyStartingVersion(builder, text));
    options.getOptional(ENDING_VERSION).ifPresent(builder::setEndingVersion);
    return SqlSource.createSource(
        builder.loadSettings(context.getConfiguration()),
        (RowType) context.getPhysicalRowDataType().getLogicalType(),
        context.getPrimaryKeyIndexes());
  }

  private static void applyStartingVersion(TablelogSource.Builder builder, String text) {
    if (text.equalsIgnoreCase("latest")) {
      builder.startAfterLatestVersion();
    } else if (text.matches("[0-9]{1,18}")) {
      builder.setStartingVersion(Long.parseLong(text));
    } else {
      throw new ValidationException(
          "starting-version is '%s'; expected a version or latest".formatted(text));
    }
  }

  private ReadableConfig parseOptions(Context context) {
    FlinkVersions.checkRuntimeVersion();
    FactoryUtil.TableFactoryHelper helper = FactoryUtil.createTableFactoryHelper(this, context);
    helper.validate();
    return helper.getOptions();
  }

  /** Refuses an unqualified name in a database that has the name of another namespace. */
  private static String getTableName(Context context, ReadableConfig options) {
    Optional<String> declaredName = options.getOptional(TABLE);
    if (declaredName.isEmpty() && options.getOptional(SqlCatalog.CATALOG_TABLE).isPresent()) {
      return options.get(SqlCatalog.CATALOG_TABLE);
    }
    String name = declaredName.orElse(context.getObjectIdentifier().getObjectName());
    // A table descriptor has no database.
    List<String> path = context.getObjectIdentifier().toList();
    if (path.size() > 1
        && TableNames.isValid(name)
        && isOtherNamespace(context, options, path.get(1))) {
      throw new ValidationException(
          "The declaration of %s names its table without a namespace. Set the option 'table' to '%s.%s' or '%s.%s'"
              .formatted(
                  context.getObjectIdentifier().asSummaryString(),
                  path.get(1),
                  name,
                  TableNames.DEFAULT_NAMESPACE,
                  name));
    }
    return name;
  }

  private static boolean isOtherNamespace(
      Context context, ReadableConfig options, String database) {
    if (database.equals(TableNames.DEFAULT_NAMESPACE)
        || database.equals(
            context.getConfiguration().get(TableConfigOptions.TABLE_DATABASE_NAME))) {
      return false;
    }
    try (Catalog catalog =
        createBuilder(options, /* tableName= */ "")
            .setConfiguration(context.getConfiguration())
            .createConnection()
            .openCatalog(TableConnection.DEFAULT_OWNER)) {
      return catalog.listNamespaces().contains(database);
    }
  }

  /**
   * A declaration with {@code LIKE} may be meant for its original, or for a table of its own name
   * that has the same columns.
   */
  private static void checkUnambiguousTarget(Context context, ReadableConfig options) {
    String original = options.getOptional(SqlCatalog.CATALOG_TABLE).orElse(null);
    String ownName = context.getObjectIdentifier().getObjectName();
    if (options.getOptional(TABLE).isEmpty()
        && original != null
        && TableNames.isValid(original)
        && !original.equals(ownName)) {
      throw new ValidationException(
          "The declaration of %s was copied with LIKE. To write to it, set the option 'table' to '%s' or '%s'"
              .formatted(context.getObjectIdentifier().asSummaryString(), original, ownName));
    }
  }

  @Override
  public DynamicTableSink createDynamicTableSink(Context context) {
    ReadableConfig options = parseOptions(context);
    if (CallStack.isPlanningAtomicReplacement()) {
      throw new ValidationException(
          "The Tablelog sink cannot run REPLACE TABLE. Without atomicity, the statement would keep the former rows. Replace the table with Spark or the command line");
    }
    checkUnambiguousTarget(context, options);
    TablelogSink.Builder builder =
        createBuilder(options, getTableName(context, options))
            .setUpsert(
                options.getOptional(UPSERT).orElse(context.getPrimaryKeyIndexes().length > 0))
            .setAllowNonRestoredState(options.get(ALLOW_NON_RESTORED_STATE))
            .setAllowUndoneBatches(options.get(ALLOW_UNDONE_BATCHES))
            .setAssumeOrderedChanges(options.get(ASSUME_ORDERED_CHANGES))
            .setAllowUnorderedChanges(options.get(ALLOW_UNORDERED_CHANGES))
            .setAssumeAlignedState(options.get(ASSUME_ALIGNED_STATE))
            .setAllowIgnoredChanges(options.get(ALLOW_IGNORED_CHANGES))
            .setConfiguration(context.getConfiguration());
    options.getOptional(WRITER_ID).ifPresent(builder::setWriterId);
    SinkSettings settings = builder.loadSettings();
    DataType rowType = context.getPhysicalRowDataType();
    SqlSchemaChecks.checkRowType(
        (RowType) rowType.getLogicalType(), settings.definition().getSchema());
    if (options.getOptional(UPSERT).orElse(true)) {
      SqlSchemaChecks.checkPrimaryKey(
          context.getCatalogTable().getResolvedSchema(), settings.definition());
    }
    return SqlSink.createSink(
        settings,
        context.getObjectIdentifier().asSummaryString(),
        context.getCatalogTable().getResolvedSchema(),
        options.get(SqlCatalog.FILL_ONLY_NEW_TABLE),
        mayReplaceTable(context, options));
  }

  /** Flink replaces no temporary table, and {@link SqlCatalog} sees the drop of its own. */
  private static boolean mayReplaceTable(Context context, ReadableConfig options) {
    return !context.isTemporary()
        && options.getOptional(SqlCatalog.CATALOG_TABLE).isEmpty()
        && !options.get(ASSUME_INSERT)
        && CallStack.isExecutingSqlStatement();
  }

  /** Applies {@link #WAREHOUSE} and {@link #CONNECTION_OPTIONS}. */
  static TablelogSink.Builder createBuilder(ReadableConfig options, String tableName) {
    TablelogSink.Builder builder =
        TablelogSink.builder(options.get(WAREHOUSE), tableName)
            .setServers(
                Splitter.on(',').trimResults().omitEmptyStrings().splitToList(options.get(SERVERS)))
            .setEnvironment(options.get(ENVIRONMENT))
            .setLeaseTimeout(options.get(LEASE_TIMEOUT));
    options.getOptional(DIRECT_FALLBACK).ifPresent(builder::setDirectFallback);
    return builder;
  }
}
