package io.tablelog.spark;

import static com.google.common.base.Preconditions.checkArgument;

import io.tablelog.core.schema.TableDefinition;
import io.tablelog.spark.convert.SparkSchemas;
import io.tablelog.spark.session.CachedTables;
import io.tablelog.spark.session.DriverResources;
import io.tablelog.spark.session.Identifiers;
import io.tablelog.spark.session.WriterApi;
import io.tablelog.spark.write.CreationWrite;
import io.tablelog.spark.write.SchemaEvolution;
import io.tablelog.spark.write.WriteOptions;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.V2CreateTablePlan;
import org.apache.spark.sql.connector.catalog.Column;
import org.apache.spark.sql.connector.catalog.StagedTable;
import org.apache.spark.sql.connector.catalog.SupportsV1OverwriteWithSaveAsTable;
import org.apache.spark.sql.connector.catalog.SupportsWrite;
import org.apache.spark.sql.connector.catalog.TableCapability;
import org.apache.spark.sql.connector.catalog.TableCatalog;
import org.apache.spark.sql.connector.catalog.TableInfo;
import org.apache.spark.sql.connector.write.LogicalWriteInfo;
import org.apache.spark.sql.connector.write.SupportsTruncate;
import org.apache.spark.sql.connector.write.WriteBuilder;

/**
 * The target of CREATE TABLE AS SELECT or REPLACE TABLE. The write of the statement's query is its
 * only commit. A replacement overwrites the rows of the existing table where it can, which keeps
 * the history.
 */
final class StagedTablelogTable implements StagedTable, SupportsWrite {
  private final String name;
  private final TableInfo info;
  private final CreationWrite.Target target;
  private final boolean unmarkedSaveAsTable;
  private boolean hasQuery;

  StagedTablelogTable(
      String name, TableInfo info, CreationWrite.Target target, LogicalPlan statement) {
    this.name = name;
    this.info = info;
    this.target = target;
    // Spark plans saveAsTable as CREATE OR REPLACE TABLE AS SELECT, and marks it only if its format
    // is tablelog. Without a format, it has Spark's default provider and no SQL text.
    this.unmarkedSaveAsTable =
        "parquet".equalsIgnoreCase(info.properties().get(TableCatalog.PROP_PROVIDER))
            && ((V2CreateTablePlan) statement).name().origin().sqlText().isEmpty()
            && !WriterApi.WRITE_TO.isCaller();
  }

  @Override
  public String name() {
    return name;
  }

  @Override
  public Column[] columns() {
    return TableDefinitions.toColumns(target.definition());
  }

  @Override
  public Set<TableCapability> capabilities() {
    return Set.of(TableCapability.BATCH_WRITE, TableCapability.TRUNCATE);
  }

  @Override
  public WriteBuilder newWriteBuilder(LogicalWriteInfo write) {
    hasQuery = true;
    TablelogFormat.checkTargetPath(write.options().get("path"), name, SparkSession.active());
    Map<String, String> options = write.options().asCaseSensitiveMap();
    CreationWrite creation = new CreationWrite(target, options);
    // The batch of a creation may belong to an earlier table of this name.
    if (target.replaced().isPresent() && creation.planRerun().isPresent()) {
      return new CreationBuilder(creation);
    }
    return findOverwrittenTable(options)
        .map(table -> table.newWriteBuilder(write))
        .orElseGet(() -> new CreationBuilder(creation));
  }

  private Optional<TablelogTable> findOverwrittenTable(Map<String, String> rawOptions) {
    if (target.replaced().isEmpty()) {
      return Optional.empty();
    }
    TablelogTable existing = new TablelogTable(name, target.replaced().get());
    TableDefinition definition = existing.getTableVersion().getDefinition();
    WriteOptions options = WriteOptions.parseOptions(rawOptions);
    boolean saveAsTable =
        unmarkedSaveAsTable
            || rawOptions.containsKey(SupportsV1OverwriteWithSaveAsTable.OPTION_NAME);
    if (saveAsTable) {
      checkOverwriteMode(definition, options);
    }
    if (options.overwritesPart() || (saveAsTable && !options.overwritesSchema())) {
      // Under Spark Connect, an unmarked statement may also be a replacement without partitions.
      boolean isAmbiguous =
          unmarkedSaveAsTable && !options.overwritesPart() && !WriterApi.WRITE.isCaller();
      checkArgument(
          (info.partitions().length == 0 && !isAmbiguous)
              || ReplacedDefinitions.hasSamePartitioning(definition, target.definition()),
          "The write is not partitioned like table %s %s; name its partition columns, or set overwriteSchema=true",
          name,
          definition);
      if (WriteOptions.mergesSchema(rawOptions)) {
        existing =
            existing.withChanges(
                SchemaEvolution.findChanges(definition.getSchema(), info.schema()));
      } else if (!options.overwritesPart()) {
        checkArgument(
            SparkSchemas.hasCompatibleColumns(
                definition.getSchema(), target.definition().getSchema()),
            "The write does not have the columns of table %s %s; set mergeSchema=true or overwriteSchema=true",
            name,
            definition);
      }
    } else if (ReplacedDefinitions.hasSameLayout(definition, target.definition())) {
      existing = existing.withChanges(ReplacedDefinitions.findRemovals(definition, info));
    } else {
      return Optional.empty();
    }
    return Optional.of(
        existing.withChanges(
            ReplacedDefinitions.findPropertyChanges(
                existing.getTableVersion().getDefinition(), info)));
  }

  /**
   * Delta Lake applies the session's mode to saveAsTable, but Iceberg and Parquet replace every
   * partition.
   */
  private void checkOverwriteMode(TableDefinition existing, WriteOptions options) {
    checkArgument(
        !options.isDynamicByDefault(existing),
        "With spark.sql.sources.partitionOverwriteMode=dynamic, saveAsTable could mean all of table %s or only the written partitions; set the write option partitionOverwriteMode to static or dynamic",
        name);
  }

  @Override
  public void commitStagedChanges() {
    if (!hasQuery) {
      TableDefinitions.checkDeclaredTypes(info);
      CreationWrite creation = new CreationWrite(target, Map.of());
      Runnable replaceTable =
          () ->
              findOverwrittenTable(Map.of())
                  .ifPresentOrElse(TablelogTable::truncateTable, creation::commitWithoutRows);
      creation.planRerunWithoutRows().orElse(replaceTable).run();
    }
    // Spark invalidates only the cache of this catalog.
    DriverResources.getCurrent().expireHeads(target.name());
    CachedTables.refreshAliases(
        name.substring(0, name.indexOf('.')), Identifiers.fromName(target.name()));
  }

  @Override
  public void abortStagedChanges() {}

  private record CreationBuilder(CreationWrite build) implements SupportsTruncate {
    @Override
    public WriteBuilder truncate() {
      return this;
    }
  }
}
