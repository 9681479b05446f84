package io.tablelog.spark.session;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import io.tablelog.client.Catalog;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.spark.SparkContext;
import org.apache.spark.scheduler.SparkListener;
import org.apache.spark.scheduler.SparkListenerApplicationEnd;
import org.apache.spark.scheduler.SparkListenerEvent;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.execution.QueryExecution;
import org.apache.spark.sql.execution.SQLExecution;
import org.apache.spark.sql.execution.ui.SparkListenerSQLExecutionEnd;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;
import org.jspecify.annotations.Nullable;

/**
 * Closes the driver's resources when their SQL execution or their application ends. Spark does not
 * abort a write whose query fails in an earlier stage, and its lease would be renewed forever.
 */
public final class DriverResources extends SparkListener {
  private static @Nullable DriverResources current;

  private final SparkContext context;
  private final ListMultimap<Long, Runnable> executionCleanups =
      Multimaps.synchronizedListMultimap(ArrayListMultimap.create());
  private final Map<WarehouseKey, Warehouse> warehouses = new ConcurrentHashMap<>();
  private final Set<NamedWarehouse> catalogs = ConcurrentHashMap.newKeySet();

  private record NamedWarehouse(String catalogName, Warehouse warehouse) {}

  private record WarehouseKey(
      Map<String, String> options, SessionStorageSettings storageSettings) {}

  private DriverResources(SparkContext context) {
    this.context = context;
  }

  /** Returns the resources of the running application. */
  public static synchronized DriverResources getCurrent() {
    SparkContext context = SparkSession.active().sparkContext();
    if (current == null || !current.context.equals(context)) {
      current = new DriverResources(context);
      context.addSparkListener(current);
    }
    return current;
  }

  /** Returns the id of the SQL execution that runs on this thread. */
  public long getExecutionId() {
    String executionId = context.getLocalProperty(SQLExecution.EXECUTION_ID_KEY());
    checkState(executionId != null, "A Tablelog write must run inside a Spark SQL execution");
    return Long.parseLong(executionId);
  }

  /** Returns the query of the SQL execution that runs on this thread, if there is one. */
  public Optional<QueryExecution> findExecution() {
    return Optional.ofNullable(context.getLocalProperty(SQLExecution.EXECUTION_ID_KEY()))
        .map(id -> SQLExecution.getQueryExecution(Long.parseLong(id)));
  }

  /** Runs {@code cleanup}, which must not block, when this thread's SQL execution ends. */
  public void runAfterExecution(Runnable cleanup) {
    executionCleanups.put(getExecutionId(), cleanup);
  }

  /**
   * Returns the warehouse for catalog {@code options} and the active session. Sessions with equal
   * storage settings share its connections.
   */
  public Warehouse getWarehouse(String catalogName, CaseInsensitiveStringMap options) {
    SessionStorageSettings storageSettings =
        SessionStorageSettings.readSettings(SparkSession.active());
    Warehouse warehouse =
        warehouses.computeIfAbsent(
            new WarehouseKey(Map.copyOf(options), storageSettings),
            key -> Warehouse.openWarehouse(catalogName, options, storageSettings, context));
    catalogs.add(new NamedWarehouse(catalogName, warehouse));
    return warehouse;
  }

  /** Returns the name of a Spark catalog that has used the connection {@code catalog}. */
  public String getCatalogName(Catalog catalog) {
    return catalogs.stream()
        .filter(named -> named.warehouse().getCatalog().equals(catalog))
        .map(NamedWarehouse::catalogName)
        .findAny()
        .orElseThrow();
  }

  /**
   * Makes every catalog see a commit to {@code tableName}, despite {@code max-staleness}. A
   * connection knows only its own commits.
   */
  public void expireHeads(String tableName) {
    if (warehouses.size() > 1) {
      warehouses.values().forEach(warehouse -> warehouse.expireHead(tableName));
    }
  }

  /**
   * Returns the other catalogs, of any session, that have used the warehouse of {@code
   * catalogName}.
   */
  List<String> listCatalogAliases(String catalogName) {
    return catalogs.stream()
        .filter(
            other ->
                !other.catalogName().equals(catalogName)
                    && usesLocation(catalogName, other.warehouse().getResolvedLocation()))
        .map(NamedWarehouse::catalogName)
        .distinct()
        .toList();
  }

  private boolean usesLocation(String catalogName, String location) {
    return catalogs.stream()
        .anyMatch(
            catalog ->
                catalog.catalogName().equals(catalogName)
                    && catalog.warehouse().getResolvedLocation().equals(location));
  }

  @Override
  public void onOtherEvent(SparkListenerEvent event) {
    if (event instanceof SparkListenerSQLExecutionEnd end) {
      executionCleanups.removeAll(end.executionId()).forEach(Runnable::run);
    }
  }

  @Override
  public void onApplicationEnd(SparkListenerApplicationEnd event) {
    closeWarehouses();
  }

  /** Releases all leases and connections. Later statements connect again. */
  public void closeWarehouses() {
    warehouses.values().forEach(warehouse -> warehouse.getCatalog().close());
    warehouses.clear();
    catalogs.clear();
  }
}
