package io.tablelog.spark;

import static com.google.common.base.Preconditions.checkArgument;
import static io.tablelog.spark.session.Interrupts.callInterruptibly;

import io.tablelog.client.Catalog;
import io.tablelog.client.TableExistsException;
import io.tablelog.client.TableNotFoundException;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.service.TableNames;
import io.tablelog.spark.extension.RefuseCaching;
import io.tablelog.spark.metadata.MetadataKind;
import io.tablelog.spark.metadata.MetadataTable;
import io.tablelog.spark.partition.TransformFunctions;
import io.tablelog.spark.procedure.Procedures;
import io.tablelog.spark.read.ReadSet;
import io.tablelog.spark.read.ReadVersions;
import io.tablelog.spark.session.CachedTables;
import io.tablelog.spark.session.ConnectorRules;
import io.tablelog.spark.session.DriverResources;
import io.tablelog.spark.session.Identifiers;
import io.tablelog.spark.session.SparkVersions;
import io.tablelog.spark.session.TableVersion;
import io.tablelog.spark.session.Warehouse;
import io.tablelog.spark.session.WarehouseCatalog;
import io.tablelog.spark.session.WriterApi;
import io.tablelog.spark.write.CreationWrite;
import io.tablelog.spark.write.CreationWrite.ExistingTableAction;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.apache.spark.sql.catalyst.analysis.NamespaceAlreadyExistsException;
import org.apache.spark.sql.catalyst.analysis.NoSuchNamespaceException;
import org.apache.spark.sql.catalyst.analysis.NoSuchTableException;
import org.apache.spark.sql.catalyst.analysis.NonEmptyNamespaceException;
import org.apache.spark.sql.catalyst.analysis.TableAlreadyExistsException;
import org.apache.spark.sql.catalyst.plans.logical.CreateTableAsSelect;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.connector.catalog.Identifier;
import org.apache.spark.sql.connector.catalog.NamespaceChange;
import org.apache.spark.sql.connector.catalog.ProcedureCatalog;
import org.apache.spark.sql.connector.catalog.StagedTable;
import org.apache.spark.sql.connector.catalog.StagingTableCatalog;
import org.apache.spark.sql.connector.catalog.SupportsNamespaces;
import org.apache.spark.sql.connector.catalog.Table;
import org.apache.spark.sql.connector.catalog.TableChange;
import org.apache.spark.sql.connector.catalog.TableInfo;
import org.apache.spark.sql.connector.catalog.TableWritePrivilege;
import org.apache.spark.sql.connector.catalog.procedures.UnboundProcedure;
import org.apache.spark.sql.execution.command.ExplainCommand;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;

/** The Spark catalog of one warehouse. Its procedures are in the namespace "system". */
public final class TablelogCatalog
    implements StagingTableCatalog,
        SupportsNamespaces,
        ProcedureCatalog,
        TransformFunctions,
        WarehouseCatalog {
  static final String NAMESPACE = "default";
  private static final String PROCEDURE_NAMESPACE = "system";

  private String name = "";
  private CaseInsensitiveStringMap options = CaseInsensitiveStringMap.empty();

  @Override
  public void initialize(String catalogName, CaseInsensitiveStringMap catalogOptions) {
    SparkVersions.checkSupported();
    RefuseCaching.registerIfRequired();
    name = catalogName;
    options = catalogOptions;
  }

  @Override
  public String name() {
    return name;
  }

  @Override
  public String[] defaultNamespace() {
    return new String[] {NAMESPACE};
  }

  @Override
  public Warehouse getWarehouse() {
    return DriverResources.getCurrent().getWarehouse(name, options);
  }

  Optional<String> findWarehouseSetting() {
    return Optional.ofNullable(options.get("warehouse"));
  }

  @Override
  public Identifier[] listTables(String[] namespace) throws NoSuchNamespaceException {
    checkNamespace(namespace);
    return getWarehouse().getCatalog().listTables().stream()
        .filter(table -> isInNamespace(table, namespace))
        .map(table -> Identifier.of(namespace, TableNames.getSimpleName(table)))
        .toArray(Identifier[]::new);
  }

  @Override
  public Table loadTable(Identifier identifier) throws NoSuchTableException {
    // DataFrameWriter.save loads its target without privileges.
    if (WriterApi.WRITE.isCaller("saveCommand"::equals)) {
      return new TablelogTable(qualifyName(identifier), loadHead(identifier));
    }
    long refreshCount = CachedTables.getRefreshCount();
    TableVersion version = findVersion(identifier, getWarehouse()::loadRecentHead).orElse(null);
    if (version == null) {
      return loadMetadataTable(identifier, UnaryOperator.identity());
    }
    // The analyzer replaces the result with the cached version, if there is one.
    CachedTables.repeatMissedRefresh(SparkSession.active(), name, identifier);
    return new TablelogTable(qualifyName(identifier), version, refreshCount);
  }

  /** Loads the target of a write, which ignores {@code max-staleness}. */
  @Override
  public Table loadTable(Identifier identifier, Set<TableWritePrivilege> privileges)
      throws NoSuchTableException {
    ConnectorRules.checkWritable();
    return new TablelogTable(qualifyName(identifier), loadHead(identifier));
  }

  @Override
  public Table loadTable(Identifier identifier, String version) throws NoSuchTableException {
    checkArgument(
        version.matches("[0-9]{1,18}"),
        "VERSION AS OF requires a version number, not '%s'",
        version);
    return loadEarlierVersion(
        identifier,
        head -> {
          TableVersion named = head.travelTo(head.table().getSnapshotAt(Long.parseLong(version)));
          ReadVersions.recordIssuedVersion(named);
          return named;
        });
  }

  @Override
  public Table loadTable(Identifier identifier, long timestampMicros) throws NoSuchTableException {
    Instant time = Instant.EPOCH.plus(timestampMicros, ChronoUnit.MICROS);
    return loadEarlierVersion(identifier, head -> head.travelTo(head.table().getSnapshotAt(time)));
  }

  private Table loadEarlierVersion(Identifier identifier, UnaryOperator<TableVersion> selector)
      throws NoSuchTableException {
    Optional<TableVersion> head = findHead(identifier);
    return head.isPresent()
        ? new TablelogTable(qualifyName(identifier), selector.apply(head.get()))
        : loadMetadataTable(identifier, selector);
  }

  /** Takes the namespace of {@code identifier}, which names no table, for the name of a table. */
  private Table loadMetadataTable(Identifier identifier, UnaryOperator<TableVersion> selector)
      throws NoSuchTableException {
    String[] parts = identifier.namespace();
    Optional<MetadataKind> kind = MetadataKind.findKind(identifier.name());
    if (kind.isEmpty() || parts.length == 0 || parts.length > 2) {
      throw new NoSuchTableException(identifier);
    }
    Identifier source =
        parts.length == 2
            ? Identifier.of(new String[] {parts[0]}, parts[1])
            : Identifiers.resolveUnqualifiedName(SparkSession.active(), name, parts[0]);
    TableVersion head = findHead(source).orElseThrow(() -> new NoSuchTableException(identifier));
    return new MetadataTable(qualifyName(identifier), kind.get(), selector.apply(head));
  }

  private Optional<TableVersion> findHead(Identifier identifier) {
    return findVersion(identifier, getWarehouse()::loadHead);
  }

  private Optional<TableVersion> findVersion(
      Identifier identifier, Function<String, TableVersion> loader) {
    try {
      return findNamespace(identifier.namespace()).isPresent()
          ? Optional.of(callInterruptibly(() -> loader.apply(Identifiers.toName(identifier))))
          : Optional.empty();
    } catch (TableNotFoundException e) {
      return Optional.empty();
    }
  }

  private TableVersion loadHead(Identifier identifier) throws NoSuchTableException {
    return findHead(identifier).orElseThrow(() -> new NoSuchTableException(identifier));
  }

  private String qualifyName(Identifier identifier) {
    return name + "." + identifier;
  }

  @Override
  public Table createTable(Identifier identifier, TableInfo info)
      throws TableAlreadyExistsException, NoSuchNamespaceException {
    ConnectorRules.checkWritable();
    Optional<TableVersion> sink =
        WriterApi.WRITE_STREAM.isCaller() ? findHead(identifier) : Optional.empty();
    if (sink.isPresent()) {
      ReplacedDefinitions.checkStreamPartitioning(
          qualifyName(identifier), sink.get().getDefinition(), info);
      return new TablelogTable(qualifyName(identifier), sink.get());
    }
    TableDefinitions.checkDeclaredTypes(info);
    checkNamespace(identifier.namespace());
    try {
      getWarehouse()
          .getCatalog()
          .createTable(Identifiers.toName(identifier), TableDefinitions.createDefinition(info));
    } catch (TableExistsException e) {
      throw new TableAlreadyExistsException(identifier);
    }
    ReadSet.recordOwnReplacement(getWarehouse(), Identifiers.toName(identifier));
    return new TablelogTable(
        qualifyName(identifier), getWarehouse().loadHead(Identifiers.toName(identifier)));
  }

  /**
   * Ignores {@code max-staleness}, because the answer decides whether IF NOT EXISTS does its work.
   * A stream's writer is told that its sink is absent, because it passes {@code partitionBy} only
   * to {@link #createTable}.
   */
  @Override
  public boolean tableExists(Identifier identifier) {
    return !WriterApi.WRITE_STREAM.isCaller() && findHead(identifier).isPresent();
  }

  @Override
  public StagedTable stageCreate(Identifier identifier, TableInfo info)
      throws NoSuchNamespaceException {
    checkNamespace(identifier.namespace());
    boolean ignoresExisting =
        getRunningStatement() instanceof CreateTableAsSelect create && create.ignoreIfExists();
    return stageTable(
        identifier,
        info,
        ignoresExisting ? ExistingTableAction.IGNORE : ExistingTableAction.FAIL,
        Optional.empty());
  }

  @Override
  public StagedTable stageReplace(Identifier identifier, TableInfo info)
      throws NoSuchTableException {
    return stageTable(
        identifier, info, ExistingTableAction.REPLACE, Optional.of(loadHead(identifier)));
  }

  @Override
  public StagedTable stageCreateOrReplace(Identifier identifier, TableInfo info)
      throws NoSuchNamespaceException {
    checkNamespace(identifier.namespace());
    return stageTable(identifier, info, ExistingTableAction.REPLACE, findHead(identifier));
  }

  private StagedTable stageTable(
      Identifier identifier,
      TableInfo info,
      ExistingTableAction action,
      Optional<TableVersion> replaced) {
    ConnectorRules.checkWritable();
    TableDefinition definition =
        replaced
            .map(table -> ReplacedDefinitions.createReplacement(table.getDefinition(), info))
            .orElseGet(() -> TableDefinitions.createDefinition(info));
    return new StagedTablelogTable(
        qualifyName(identifier),
        info,
        new CreationWrite.Target(
            getWarehouse(), Identifiers.toName(identifier), definition, action, replaced),
        getRunningStatement());
  }

  private static LogicalPlan getRunningStatement() {
    return DriverResources.getCurrent().findExecution().orElseThrow().logical();
  }

  @Override
  public Table alterTable(Identifier identifier, TableChange... changes)
      throws NoSuchTableException {
    ConnectorRules.checkWritable();
    // Spark's own schema evolution happens while a statement is analyzed, which EXPLAIN does too.
    checkArgument(
        DriverResources.getCurrent()
            .findExecution()
            .filter(query -> query.logical() instanceof ExplainCommand)
            .isEmpty(),
        "Cannot explain a statement that changes the schema of %s",
        qualifyName(identifier));
    TableVersion head = loadHead(identifier);
    if (changes.length > 0) {
      Optional<TableDefinition> replacement = EmptyTableTypes.planReplacement(head, changes);
      if (replacement.isPresent()) {
        EmptyTableTypes.replaceTable(head, replacement.get());
        ReadSet.recordOwnReplacement(getWarehouse(), Identifiers.toName(identifier));
        getWarehouse().evictHandle(Identifiers.toName(identifier));
      } else {
        head.table().alterTable(TableDefinitions.convertChanges(head.getDefinition(), changes));
      }
      refreshCachedData(Identifiers.toName(identifier));
    }
    return loadTable(identifier);
  }

  private void refreshCachedData(String tableName) {
    CachedTables.refreshTable(name, Identifiers.fromName(tableName));
  }

  @Override
  public boolean dropTable(Identifier identifier) {
    ConnectorRules.checkWritable();
    if (findNamespace(identifier.namespace()).isEmpty()) {
      return false;
    }
    try {
      getWarehouse().dropTable(Identifiers.toName(identifier));
      return true;
    } catch (TableNotFoundException e) {
      return false;
    }
  }

  @Override
  public void renameTable(Identifier from, Identifier to)
      throws NoSuchTableException, TableAlreadyExistsException {
    ConnectorRules.checkWritable();
    // Spark leaves the catalog's name in the new identifier.
    Identifier target =
        to.namespace().length == 2 && to.namespace()[0].equals(name)
            ? Identifier.of(new String[] {to.namespace()[1]}, to.name())
            : to;
    try {
      getWarehouse().renameTable(Identifiers.toName(from), Identifiers.toName(target));
      ReadSet.recordOwnReplacement(getWarehouse(), Identifiers.toName(target));
    } catch (TableNotFoundException e) {
      throw new NoSuchTableException(from);
    } catch (TableExistsException e) {
      throw new TableAlreadyExistsException(target);
    }
  }

  @Override
  public boolean namespaceExists(String[] namespace) {
    return findNamespace(namespace)
        .filter(
            found ->
                found.equals(NAMESPACE)
                    || getWarehouse().getCatalog().listNamespaces().contains(found))
        .isPresent();
  }

  private static Optional<String> findNamespace(String[] namespace) {
    // Without the connector's rules, a query could read one version for each spelling.
    return Identifiers.findNamespace(namespace)
        .filter(found -> found.equals(namespace[0]) || ConnectorRules.areInstalled());
  }

  private static boolean isInNamespace(String tableName, String[] namespace) {
    return findNamespace(namespace).equals(Optional.of(TableNames.getNamespace(tableName)));
  }

  private void checkNamespace(String[] namespace) throws NoSuchNamespaceException {
    if (!namespaceExists(namespace)) {
      throw new NoSuchNamespaceException(namespace);
    }
  }

  @Override
  public String[][] listNamespaces() {
    return getWarehouse().getCatalog().listNamespaces().stream()
        .map(namespace -> new String[] {namespace})
        .toArray(String[][]::new);
  }

  @Override
  public String[][] listNamespaces(String[] namespace) throws NoSuchNamespaceException {
    if (namespace.length == 0) {
      return listNamespaces();
    }
    checkNamespace(namespace);
    return new String[0][];
  }

  @Override
  public Map<String, String> loadNamespaceMetadata(String[] namespace)
      throws NoSuchNamespaceException {
    checkNamespace(namespace);
    return Map.of();
  }

  @Override
  public void createNamespace(String[] namespace, Map<String, String> metadata)
      throws NamespaceAlreadyExistsException {
    ConnectorRules.checkWritable();
    if (namespaceExists(namespace)) {
      throw new NamespaceAlreadyExistsException(namespace);
    }
    // Spark adds the owner by itself.
    if (!Set.of(SupportsNamespaces.PROP_OWNER).containsAll(metadata.keySet())) {
      throw createPropertiesException();
    }
    getWarehouse().getCatalog().createNamespace(String.join(".", namespace));
  }

  @Override
  public void alterNamespace(String[] namespace, NamespaceChange... changes) {
    throw createPropertiesException();
  }

  @Override
  public boolean dropNamespace(String[] namespace, boolean cascade)
      throws NoSuchNamespaceException, NonEmptyNamespaceException {
    ConnectorRules.checkWritable();
    checkNamespace(namespace);
    checkArgument(
        !namespace[0].equalsIgnoreCase(NAMESPACE), "The namespace %s cannot be dropped", NAMESPACE);
    Catalog catalog = getWarehouse().getCatalog();
    if (cascade) {
      try {
        // The first attempt checks the right on the namespace before any table is dropped.
        return catalog.dropNamespace(namespace[0]);
      } catch (TableExistsException e) {
        dropContents(catalog, namespace);
      }
    }
    try {
      return catalog.dropNamespace(namespace[0]);
    } catch (TableExistsException e) {
      throw new NonEmptyNamespaceException(namespace);
    }
  }

  private void dropContents(Catalog catalog, String[] namespace) {
    catalog.listViews().stream()
        .filter(view -> isInNamespace(view, namespace))
        .forEach(catalog::dropView);
    catalog.listTables().stream()
        .filter(table -> isInNamespace(table, namespace))
        .forEach(table -> dropTable(Identifiers.fromName(table)));
  }

  private static UnsupportedOperationException createPropertiesException() {
    return new UnsupportedOperationException(
        "A Tablelog namespace has no properties, comment or location");
  }

  @Override
  public UnboundProcedure loadProcedure(Identifier identifier) {
    ConnectorRules.checkWritable();
    checkArgument(
        Arrays.equals(identifier.namespace(), new String[] {PROCEDURE_NAMESPACE}),
        "Procedures are in the namespace %s.%s; found %s",
        name,
        PROCEDURE_NAMESPACE,
        identifier);
    return Procedures.loadProcedure(
        identifier.name(), name, getWarehouse(), this::refreshCachedData);
  }

  @Override
  public Identifier[] listProcedures(String[] namespace) {
    return Procedures.listNames().stream()
        .map(procedure -> Identifier.of(new String[] {PROCEDURE_NAMESPACE}, procedure))
        .toArray(Identifier[]::new);
  }
}
