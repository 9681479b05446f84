package io.tablelog.flink;

import static com.google.common.base.Preconditions.checkArgument;

import io.tablelog.client.Catalog;
import io.tablelog.client.TableExistsException;
import io.tablelog.client.TableNotFoundException;
import io.tablelog.core.schema.Schema;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.TableProperties;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.apache.flink.table.catalog.CatalogBaseTable;
import org.apache.flink.table.catalog.CatalogTable;
import org.apache.flink.table.catalog.Column;
import org.apache.flink.table.catalog.ObjectPath;
import org.apache.flink.table.catalog.ResolvedCatalogTable;
import org.apache.flink.table.catalog.ResolvedSchema;
import org.apache.flink.table.catalog.exceptions.DatabaseNotExistException;
import org.apache.flink.table.catalog.exceptions.TableAlreadyExistException;
import org.apache.flink.table.catalog.exceptions.TableNotExistException;
import org.apache.flink.table.types.logical.RowType;

/**
 * The tables of one warehouse in Flink SQL. Each call connects anew, because a job's program never
 * closes its catalogs.
 */
final class SqlCatalog extends SingleDatabaseCatalog {
  private final Supplier<Catalog> clientFactory;
  private final Map<String, String> tableOptions;
  private final boolean allowsDrop;

  SqlCatalog(
      String name,
      Supplier<Catalog> clientFactory,
      Map<String, String> tableOptions,
      boolean allowsDrop) {
    super(name);
    this.clientFactory = clientFactory;
    this.tableOptions = Map.copyOf(tableOptions);
    this.allowsDrop = allowsDrop;
  }

  @Override
  public List<String> listTables(String database) throws DatabaseNotExistException {
    checkDatabase(database);
    try (Catalog client = clientFactory.get()) {
      return client.listTables();
    }
  }

  /** Omits the partition columns, which the sink takes from the table itself. */
  @Override
  public CatalogBaseTable getTable(ObjectPath path) throws TableNotExistException {
    TableDefinition definition =
        findDefinition(path).orElseThrow(() -> new TableNotExistException(getName(), path));
    return CatalogTable.newBuilder()
        .schema(
            org.apache.flink.table.api.Schema.newBuilder()
                .fromRowDataType(SqlTypes.toRowType(definition.getSchema().getFields()))
                .build())
        .comment(definition.getProperties().get("comment"))
        .options(tableOptions)
        .build();
  }

  @Override
  public boolean tableExists(ObjectPath path) {
    return findDefinition(path).isPresent();
  }

  private Optional<TableDefinition> findDefinition(ObjectPath path) {
    if (!databaseExists(path.getDatabaseName())) {
      return Optional.empty();
    }
    try (Catalog client = clientFactory.get()) {
      return Optional.of(client.loadTable(path.getObjectName()).getDefinition());
    } catch (TableNotFoundException e) {
      return Optional.empty();
    }
  }

  @Override
  public void createTable(ObjectPath path, CatalogBaseTable table, boolean ignoreIfExists)
      throws TableAlreadyExistException, DatabaseNotExistException {
    checkDatabase(path.getDatabaseName());
    if (!(table instanceof ResolvedCatalogTable resolved)) {
      throw createRefusal("store a view; use CREATE TEMPORARY VIEW");
    }
    try (Catalog client = clientFactory.get()) {
      client.createTable(path.getObjectName(), createDefinition(resolved));
    } catch (TableExistsException e) {
      if (!ignoreIfExists) {
        throw new TableAlreadyExistException(getName(), path, e);
      }
    }
  }

  private TableDefinition createDefinition(ResolvedCatalogTable table) {
    // CREATE TABLE LIKE repeats the options of this catalog.
    checkArgument(
        tableOptions.entrySet().containsAll(table.getOptions().entrySet()),
        "The Tablelog catalog %s cannot store the options %s. Use CREATE TEMPORARY TABLE for another connector, and an OPTIONS hint for the options of a sink",
        getName(),
        table.getOptions().keySet());
    ResolvedSchema columns = table.getResolvedSchema();
    checkArgument(
        columns.getColumns().stream().allMatch(Column::isPhysical)
            && columns.getWatermarkSpecs().isEmpty()
            && columns.getPrimaryKey().isEmpty()
            && table.getDistribution().isEmpty(),
        "The Tablelog catalog %s cannot store a computed or metadata column, WATERMARK, PRIMARY KEY or DISTRIBUTED BY",
        getName());
    Schema schema =
        Schema.createWithNewIds(
            SqlTypes.fromRowType((RowType) columns.toPhysicalRowDataType().getLogicalType()));
    Map<String, String> properties = new HashMap<>();
    if (!table.getComment().isEmpty()) {
      properties.put("comment", table.getComment());
    }
    for (Column column : columns.getColumns()) {
      column
          .getComment()
          .ifPresent(
              comment ->
                  properties.put(
                      TableProperties.COMMENT_PREFIX + schema.getField(column.getName()).id(),
                      comment));
    }
    return TableDefinition.createDefinition(schema, table.getPartitionKeys())
        .withProperties(properties);
  }

  @Override
  public void dropTable(ObjectPath path, boolean ignoreIfNotExists) throws TableNotExistException {
    if (!tableExists(path)) {
      if (ignoreIfNotExists) {
        return;
      }
      throw new TableNotExistException(getName(), path);
    }
    if (!allowsDrop) {
      throw createRefusal(
          "drop or replace table %s without the catalog option 'allow-drop' = 'true'. Flink's REPLACE TABLE drops the table first, even if its query then fails. Spark replaces a table atomically"
              .formatted(path.getObjectName()));
    }
    try (Catalog client = clientFactory.get()) {
      client.dropTable(path.getObjectName());
    }
  }

  @Override
  public void renameTable(ObjectPath path, String newName, boolean ignoreIfNotExists) {
    throw createRefusal("rename a table");
  }

  @Override
  public void alterTable(ObjectPath path, CatalogBaseTable table, boolean ignoreIfNotExists) {
    throw createRefusal("alter a table; use Spark or the command line");
  }
}
