package io.tablelog.flink.sql;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Strings;
import com.google.common.collect.Maps;
import io.tablelog.client.Catalog;
import io.tablelog.client.TableExistsException;
import io.tablelog.client.TableNotFoundException;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.Schema;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.TableProperties;
import io.tablelog.core.service.TableNames;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.apache.flink.configuration.ConfigOption;
import org.apache.flink.configuration.ConfigOptions;
import org.apache.flink.table.catalog.CatalogBaseTable;
import org.apache.flink.table.catalog.CatalogDatabase;
import org.apache.flink.table.catalog.CatalogTable;
import org.apache.flink.table.catalog.Column;
import org.apache.flink.table.catalog.ObjectPath;
import org.apache.flink.table.catalog.ResolvedCatalogTable;
import org.apache.flink.table.catalog.ResolvedSchema;
import org.apache.flink.table.catalog.exceptions.DatabaseAlreadyExistException;
import org.apache.flink.table.catalog.exceptions.DatabaseNotEmptyException;
import org.apache.flink.table.catalog.exceptions.DatabaseNotExistException;
import org.apache.flink.table.catalog.exceptions.TableAlreadyExistException;
import org.apache.flink.table.catalog.exceptions.TableNotExistException;
import org.apache.flink.table.types.logical.RowType;

/**
 * The tables of one warehouse in Flink SQL. Each call connects anew, because a job's program never
 * closes its catalogs.
 */
public final class SqlCatalog extends MinimalCatalog {
  /** The option that names a table of this catalog, which {@code LIKE} copies. */
  public static final ConfigOption<String> CATALOG_TABLE =
      ConfigOptions.key("catalog-table").stringType().noDefaultValue();

  /** The option that marks the target of {@code CREATE TABLE IF NOT EXISTS AS SELECT}. */
  public static final ConfigOption<Boolean> FILL_ONLY_NEW_TABLE =
      ConfigOptions.key("fill-only-new-table").booleanType().defaultValue(false);

  /**
   * Whether this thread's last {@code CREATE TABLE} had {@code IF NOT EXISTS}. For {@code AS
   * SELECT}, Flink next looks the table up, and inserts into it even if it existed.
   */
  private static final ThreadLocal<Boolean> IS_CREATION_CONDITIONAL =
      ThreadLocal.withInitial(() -> false);

  private final Supplier<Catalog> clientFactory;
  private final Map<String, String> tableOptions;
  private final boolean allowsDrop;

  public SqlCatalog(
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
  public List<String> listDatabases() {
    try (Catalog client = clientFactory.get()) {
      return client.listNamespaces();
    }
  }

  @Override
  public boolean databaseExists(String name) {
    return name.equals(getDefaultDatabase()) || listDatabases().contains(name);
  }

  @Override
  public void createDatabase(String name, CatalogDatabase database, boolean ignoreIfExists)
      throws DatabaseAlreadyExistException {
    if (!database.getProperties().isEmpty() || !Strings.isNullOrEmpty(database.getComment())) {
      throw createRefusal("store the properties or the comment of a database");
    }
    try (Catalog client = clientFactory.get()) {
      if ((databaseExists(name) || !client.createNamespace(name)) && !ignoreIfExists) {
        throw new DatabaseAlreadyExistException(getName(), name);
      }
    }
  }

  @Override
  public void dropDatabase(String name, boolean ignoreIfNotExists, boolean cascade)
      throws DatabaseNotExistException, DatabaseNotEmptyException {
    try (Catalog client = clientFactory.get()) {
      if ((!databaseExists(name) || !client.dropNamespace(name)) && !ignoreIfNotExists) {
        throw new DatabaseNotExistException(getName(), name);
      }
    } catch (TableExistsException e) {
      if (cascade) {
        throw createRefusal("drop a database together with its tables; drop those first");
      }
      throw new DatabaseNotEmptyException(getName(), name, e);
    }
  }

  private static String getTableName(ObjectPath path) {
    return TableNames.qualifyName(path.getDatabaseName(), path.getObjectName());
  }

  private Map<String, String> getSinkOptions(ObjectPath path) {
    Map<String, String> options = new HashMap<>(tableOptions);
    options.put(CATALOG_TABLE.key(), getTableName(path));
    if (CallStack.isResolvingCreatedTable() && IS_CREATION_CONDITIONAL.get()) {
      options.put(FILL_ONLY_NEW_TABLE.key(), "true");
    }
    return options;
  }

  @Override
  public List<String> listTables(String database) throws DatabaseNotExistException {
    checkDatabase(database);
    try (Catalog client = clientFactory.get()) {
      return client.listTables().stream()
          .filter(name -> TableNames.getNamespace(name).equals(database))
          .map(TableNames::getSimpleName)
          .toList();
    }
  }

  /** Omits the partition columns, which the sink takes from the table itself. */
  @Override
  public CatalogBaseTable getTable(ObjectPath path) throws TableNotExistException {
    TableDefinition definition =
        findDefinition(path).orElseThrow(() -> new TableNotExistException(getName(), path));
    var schema =
        org.apache.flink.table.api.Schema.newBuilder()
            .fromRowDataType(SqlTypes.toRowType(definition.getSchema().getFields()));
    if (definition.findPrimaryKey().isPresent()) {
      schema.primaryKey(definition.getKeyFields().stream().map(Field::name).toList());
    }
    return CatalogTable.newBuilder()
        .schema(schema.build())
        .comment(definition.getProperties().get("comment"))
        .options(getSinkOptions(path))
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
      return Optional.of(client.loadTable(getTableName(path)).getDefinition());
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
    IS_CREATION_CONDITIONAL.set(ignoreIfExists);
    try (Catalog client = clientFactory.get()) {
      client.createTable(getTableName(path), createDefinition(resolved));
    } catch (TableExistsException e) {
      if (!ignoreIfExists) {
        throw new TableAlreadyExistException(getName(), path, e);
      }
    }
  }

  private TableDefinition createDefinition(ResolvedCatalogTable table) {
    // CREATE TABLE LIKE repeats the options of this catalog, and the name of its original.
    checkArgument(
        tableOptions
            .entrySet()
            .containsAll(
                Maps.filterKeys(table.getOptions(), key -> !key.equals(CATALOG_TABLE.key()))
                    .entrySet()),
        "The Tablelog catalog %s cannot store the options %s. Use CREATE TEMPORARY TABLE for another connector, and an OPTIONS hint for the options of a sink",
        getName(),
        table.getOptions().keySet());
    ResolvedSchema columns = table.getResolvedSchema();
    checkArgument(
        columns.getColumns().stream().allMatch(Column::isPhysical)
            && columns.getWatermarkSpecs().isEmpty()
            && table.getDistribution().isEmpty(),
        "The Tablelog catalog %s cannot store a computed or metadata column, WATERMARK or DISTRIBUTED BY",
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
    TableDefinition definition =
        TableDefinition.createDefinition(schema, table.getPartitionKeys())
            .withProperties(properties);
    return columns
        .getPrimaryKey()
        .map(key -> definition.withPrimaryKey(key.getColumns()))
        .orElse(definition);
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
      client.dropTable(getTableName(path));
    }
  }

  @Override
  public void renameTable(ObjectPath path, String newName, boolean ignoreIfNotExists)
      throws TableNotExistException, TableAlreadyExistException {
    ObjectPath newPath = new ObjectPath(path.getDatabaseName(), newName);
    try (Catalog client = clientFactory.get()) {
      client.renameTable(getTableName(path), getTableName(newPath));
    } catch (TableExistsException e) {
      throw new TableAlreadyExistException(getName(), newPath, e);
    } catch (TableNotFoundException e) {
      if (!ignoreIfNotExists) {
        throw new TableNotExistException(getName(), path, e);
      }
    }
  }

  @Override
  public void alterTable(ObjectPath path, CatalogBaseTable table, boolean ignoreIfNotExists) {
    throw createRefusal("alter a table; use Spark or the command line");
  }
}
