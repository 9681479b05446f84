package io.tablelog.spark;

import io.tablelog.core.schema.PortableNames;
import io.tablelog.spark.read.FileColumn;
import io.tablelog.spark.read.QueryScanBuilder;
import io.tablelog.spark.session.TableVersion;
import io.tablelog.spark.session.VersionedTable;
import io.tablelog.spark.write.CopyOnWriteOperation;
import io.tablelog.spark.write.SchemaEvolution;
import io.tablelog.spark.write.SinkRun;
import io.tablelog.spark.write.TablelogWriteBuilder;
import java.util.EnumSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.apache.spark.sql.connector.catalog.Column;
import org.apache.spark.sql.connector.catalog.MetadataColumn;
import org.apache.spark.sql.connector.catalog.SupportsDeleteV2;
import org.apache.spark.sql.connector.catalog.SupportsMetadataColumns;
import org.apache.spark.sql.connector.catalog.SupportsRead;
import org.apache.spark.sql.connector.catalog.SupportsRowLevelOperations;
import org.apache.spark.sql.connector.catalog.SupportsWrite;
import org.apache.spark.sql.connector.catalog.TableCapability;
import org.apache.spark.sql.connector.catalog.TableCatalog;
import org.apache.spark.sql.connector.catalog.TableChange;
import org.apache.spark.sql.connector.expressions.FieldReference;
import org.apache.spark.sql.connector.expressions.IdentityTransform;
import org.apache.spark.sql.connector.expressions.Transform;
import org.apache.spark.sql.connector.expressions.filter.Predicate;
import org.apache.spark.sql.connector.read.ScanBuilder;
import org.apache.spark.sql.connector.write.LogicalWriteInfo;
import org.apache.spark.sql.connector.write.RowLevelOperationBuilder;
import org.apache.spark.sql.connector.write.RowLevelOperationInfo;
import org.apache.spark.sql.connector.write.WriteBuilder;
import org.apache.spark.sql.types.StructType;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;
import org.jspecify.annotations.Nullable;

/**
 * One version of a table. Because it reports that version, Spark moves all of a query's references
 * to the table to one new version just before it plans the query.
 */
final class TablelogTable
    implements SupportsRead,
        SupportsWrite,
        SupportsRowLevelOperations,
        SupportsDeleteV2,
        SupportsMetadataColumns,
        SinkRun.SinkTable,
        VersionedTable {
  private final String name;
  private final TableVersion version;
  private final SinkRun sinkRun = new SinkRun();

  TablelogTable(String name, TableVersion version) {
    this.name = name;
    this.version = version;
  }

  @Override
  public TableVersion getTableVersion() {
    return version;
  }

  @Override
  public SinkRun getSinkRun() {
    return sinkRun;
  }

  @Override
  public TableVersion mergeColumns(StructType input) {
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
    return new TablelogTable(
        name,
        version.withChanges(TableDefinitions.convertChanges(version.getDefinition(), changes)));
  }

  /** Null with pending changes, because Spark would discard them when it moves to a new version. */
  @Override
  public @Nullable String version() {
    return version.pendingChanges().isEmpty()
        ? Long.toString(version.snapshot().getVersion())
        : null;
  }

  @Override
  public Column[] columns() {
    return TableDefinitions.toColumns(version.getDefinition());
  }

  @Override
  public Transform[] partitioning() {
    return version.getDefinition().getPartitionFields().stream()
        .map(field -> new IdentityTransform(FieldReference.column(field.name())))
        .toArray(Transform[]::new);
  }

  @Override
  public Map<String, String> properties() {
    Map<String, String> properties = new TreeMap<>(version.getDefinition().getProperties());
    properties.put(TableCatalog.PROP_PROVIDER, TableDefinitions.PROVIDER);
    return properties;
  }

  @Override
  public Set<TableCapability> capabilities() {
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
    return new MetadataColumn[] {FileColumn.forSchema(version.getSchema())};
  }

  @Override
  public ScanBuilder newScanBuilder(CaseInsensitiveStringMap options) {
    TablelogFormat.checkPath(options.get("path"), name);
    return new QueryScanBuilder(version, options);
  }

  @Override
  public WriteBuilder newWriteBuilder(LogicalWriteInfo info) {
    TablelogFormat.checkPath(info.options().get("path"), name);
    return new TablelogWriteBuilder(version, info);
  }

  @Override
  public RowLevelOperationBuilder newRowLevelOperationBuilder(RowLevelOperationInfo info) {
    // Spark would overwrite a column that has the name of one that its rewrite adds.
    PortableNames.checkNoReservedNames(version.getSchema());
    return () -> new CopyOnWriteOperation(version, info.command());
  }

  @Override
  public boolean canDeleteWhere(Predicate[] conjuncts) {
    return CopyOnWriteOperation.selectsWholeFiles(version, conjuncts);
  }

  @Override
  public void deleteWhere(Predicate[] conjuncts) {
    CopyOnWriteOperation.deleteWholeFiles(version, conjuncts);
  }

  @Override
  public final boolean equals(Object other) {
    return other instanceof TablelogTable table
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
