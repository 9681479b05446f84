package io.tablelog.spark;

import io.tablelog.jobs.rewrite.RedoPolicy;
import io.tablelog.spark.convert.Expressions;
import io.tablelog.spark.convert.HiddenColumn;
import io.tablelog.spark.partition.SparkTransforms;
import io.tablelog.spark.read.QueryScanBuilder;
import io.tablelog.spark.session.CachedTables;
import io.tablelog.spark.session.ConnectorRules;
import io.tablelog.spark.session.DriverResources;
import io.tablelog.spark.session.StreamingQueries;
import io.tablelog.spark.session.TableVersion;
import io.tablelog.spark.session.VersionedTable;
import io.tablelog.spark.statement.Commands;
import io.tablelog.spark.statement.StatementRunner;
import io.tablelog.spark.write.SchemaEvolution;
import io.tablelog.spark.write.SinkRun;
import io.tablelog.spark.write.TablelogWriteBuilder;
import io.tablelog.spark.write.UpsertOptions;
import io.tablelog.spark.write.UpsertWrite;
import java.util.EnumSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.expressions.Literal;
import org.apache.spark.sql.catalyst.plans.logical.DeleteFromTable;
import org.apache.spark.sql.connector.catalog.Column;
import org.apache.spark.sql.connector.catalog.MetadataColumn;
import org.apache.spark.sql.connector.catalog.SupportsMetadataColumns;
import org.apache.spark.sql.connector.catalog.SupportsRead;
import org.apache.spark.sql.connector.catalog.SupportsWrite;
import org.apache.spark.sql.connector.catalog.TableCapability;
import org.apache.spark.sql.connector.catalog.TableCatalog;
import org.apache.spark.sql.connector.catalog.TableChange;
import org.apache.spark.sql.connector.catalog.TruncatableTable;
import org.apache.spark.sql.connector.expressions.Transform;
import org.apache.spark.sql.connector.read.ScanBuilder;
import org.apache.spark.sql.connector.write.LogicalWriteInfo;
import org.apache.spark.sql.connector.write.WriteBuilder;
import org.apache.spark.sql.execution.streaming.runtime.StreamExecution;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;
import org.jspecify.annotations.Nullable;

/**
 * One version of a table. Because it reports that version, Spark moves all of a query's references
 * to the table to one new version just before it plans the query.
 */
class TablelogTable
    implements SupportsRead,
        SupportsWrite,
        TruncatableTable,
        SupportsMetadataColumns,
        SinkRun.SinkTable,
        VersionedTable {
  private final String name;
  private final TableVersion version;
  private final long refreshCountAtLoad;
  private final boolean pinned;
  private final SinkRun sinkRun = new SinkRun();

  /** The session in which {@link TablelogFormat} resolved a stream's path to this table. */
  private @Nullable SparkSession resolvingSession;

  private boolean acceptsAnySchema;

  TablelogTable(String name, TableVersion version) {
    this(name, version, CachedTables.getRefreshCount());
  }

  TablelogTable(String name, TableVersion version, long refreshCountAtLoad) {
    this(name, version, refreshCountAtLoad, false);
  }

  private TablelogTable(
      String name, TableVersion version, long refreshCountAtLoad, boolean pinned) {
    this.refreshCountAtLoad = refreshCountAtLoad;
    this.name = name;
    this.version = version;
    this.pinned = pinned;
  }

  void setResolvingSession(SparkSession session) {
    resolvingSession = session;
  }

  @Override
  public TableVersion getTableVersion() {
    return version;
  }

  @Override
  public long getRefreshCountAtLoad() {
    return refreshCountAtLoad;
  }

  @Override
  public SinkRun getSinkRun() {
    return sinkRun;
  }

  @Override
  public TableVersion mergeColumns(StructType input) {
    ConnectorRules.checkWritable();
    var definition = version.table().getSnapshot().getDefinition();
    var changes = SchemaEvolution.findChanges(definition.getSchema(), input);
    if (changes.length > 0) {
      version.table().alterTable(TableDefinitions.convertChanges(definition, changes));
    }
    return new TableVersion(
        version.table(), version.table().getSnapshot(), version.storage(), false);
  }

  @Override
  public String name() {
    return name;
  }

  @Override
  public String id() {
    return version.getTableId();
  }

  @Override
  public TablelogTable withChanges(TableChange... changes) {
    return pinVersion(
        version.withChanges(TableDefinitions.convertChanges(version.getDefinition(), changes)));
  }

  @Override
  public TablelogTable withVersion(TableVersion otherVersion) {
    return new TablelogTable(name, otherVersion, refreshCountAtLoad, pinned);
  }

  @Override
  public TablelogTable pinVersion(TableVersion pinnedVersion) {
    return new TablelogTable(name, pinnedVersion, refreshCountAtLoad, true);
  }

  @Override
  public TablelogTable acceptAnySchema() {
    TablelogTable target = pinVersion(version);
    target.acceptsAnySchema = true;
    return target;
  }

  /** Spark does not move a table that reports no version. */
  @Override
  public @Nullable String version() {
    return pinned ? null : Long.toString(version.snapshot().getVersion());
  }

  @Override
  public Column[] columns() {
    return TableDefinitions.toColumns(version.getDefinition());
  }

  @Override
  public Transform[] partitioning() {
    return SparkTransforms.toTransforms(version.getDefinition());
  }

  @Override
  public Map<String, String> properties() {
    Map<String, String> properties = new TreeMap<>(version.getDefinition().getProperties());
    properties.putAll(KeyProperties.describeKey(version.getDefinition()));
    properties.put(TableCatalog.PROP_PROVIDER, TableDefinitions.PROVIDER);
    return properties;
  }

  @Override
  public Set<TableCapability> capabilities() {
    if (acceptsAnySchema) {
      return EnumSet.of(TableCapability.BATCH_WRITE, TableCapability.ACCEPT_ANY_SCHEMA);
    }
    return EnumSet.of(
        TableCapability.BATCH_READ,
        TableCapability.BATCH_WRITE,
        TableCapability.MICRO_BATCH_READ,
        TableCapability.STREAMING_WRITE,
        TableCapability.AUTOMATIC_SCHEMA_EVOLUTION,
        TableCapability.TRUNCATE,
        TableCapability.OVERWRITE_BY_FILTER,
        TableCapability.OVERWRITE_DYNAMIC);
  }

  @Override
  public MetadataColumn[] metadataColumns() {
    return HiddenColumn.describeColumns(version.getSchema());
  }

  @Override
  public ScanBuilder newScanBuilder(CaseInsensitiveStringMap options) {
    TablelogFormat.checkPath(options.get("path"), name);
    return new QueryScanBuilder(version, options);
  }

  @Override
  public WriteBuilder newWriteBuilder(LogicalWriteInfo info) {
    ConnectorRules.checkWritable();
    SparkSession session =
        StreamingQueries.findCurrentQuery()
            .filter(
                query ->
                    query.sink() instanceof SinkRun.SinkTable sink
                        && sink.getSinkRun().equals(sinkRun))
            .<SparkSession>map(StreamExecution::sparkSession)
            .orElseGet(SparkSession::active);
    if (!session.equals(resolvingSession)) {
      TablelogFormat.checkTargetPath(info.options().get("path"), name, session);
    }
    if (UpsertOptions.isUpsert(info.options())) {
      return new UpsertWrite(version, info);
    }
    return new TablelogWriteBuilder(
        version, info, /* hasCatalog= */ resolvingSession == null, StatementRunner::rerunAppend);
  }

  @Override
  public boolean truncateTable() {
    ConnectorRules.checkWritable();
    DriverResources.getCurrent()
        .findExecution()
        .ifPresent(statement -> Commands.checkTruncation(statement.analyzed()));
    // Spark loads the target of TRUNCATE as for a read, to which max-staleness applies.
    TableVersion target = pinned ? version : version.withSnapshot(version.table().getSnapshot());
    var command =
        new DeleteFromTable(Expressions.createRelation(target.getSchema()), Literal.TrueLiteral());
    StatementRunner.runCommand(target, command, RedoPolicy.DEFAULT, Map.of());
    return true;
  }

  @Override
  public final boolean equals(Object other) {
    return other instanceof TablelogTable table
        && acceptsAnySchema == table.acceptsAnySchema
        && version.getIdentity().equals(table.version.getIdentity());
  }

  @Override
  public final int hashCode() {
    return version.getIdentity().hashCode();
  }

  @Override
  public String toString() {
    return name;
  }
}
