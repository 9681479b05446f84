package io.tablelog.spark.session;

import io.tablelog.client.Catalog;
import io.tablelog.client.PermissionDeniedException;
import io.tablelog.client.Snapshot;
import io.tablelog.client.Table;
import io.tablelog.client.TableDroppedException;
import io.tablelog.client.TableNotFoundException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.spark.SparkContext;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;

/**
 * The driver's connection to a warehouse. It keeps one handle, and so one lease, for each table.
 */
public final class Warehouse {

  private final Catalog catalog;
  private final StorageAccess storage;
  private final Duration maxStaleness;
  private final Map<String, Table> tables = new ConcurrentHashMap<>();

  /** Each call of {@link #expireHead} stores a new token, which only a later load can remove. */
  private final Map<String, Object> expirationTokens = new ConcurrentHashMap<>();

  private volatile String resolvedLocation;

  private Warehouse(Catalog catalog, StorageAccess storage, Duration maxStaleness) {
    this.catalog = catalog;
    this.maxStaleness = maxStaleness;
    this.storage = storage;
    this.resolvedLocation = catalog.getObjectStore().getLocation("");
  }

  static Warehouse openWarehouse(
      String catalogName,
      CaseInsensitiveStringMap options,
      SessionStorageSettings storageSettings,
      SparkContext context) {
    CatalogSettings settings =
        CatalogSettings.parseSettings(
            catalogName, options, storageSettings.createConfiguration(context));
    storageSettings.checkPriority(settings.warehouse(), settings.storage());
    return new Warehouse(
        settings.createCatalogBuilder().setOwner("spark " + context.applicationId()).build(),
        settings.storage(),
        settings.getMaxStaleness());
  }

  public StorageAccess getStorage() {
    return storage;
  }

  public Catalog getCatalog() {
    return catalog;
  }

  /**
   * Returns the head of a table.
   *
   * @throws TableNotFoundException if there is no such table
   */
  public TableVersion loadHead(String name) {
    return loadVersion(name, Duration.ZERO);
  }

  /**
   * Returns a version that was the head at most {@code max-staleness} ago, and has every commit
   * that was made through this object or before a call of {@link #expireHead}.
   *
   * @throws TableNotFoundException if there is no such table
   */
  public TableVersion loadRecentHead(String name) {
    Object token = expirationTokens.get(name);
    if (token == null) {
      return loadVersion(name, maxStaleness);
    }
    TableVersion head = loadHead(name);
    expirationTokens.remove(name, token);
    return head;
  }

  /** Makes the next {@link #loadRecentHead} of table {@code name} ignore {@code max-staleness}. */
  void expireHead(String name) {
    if (!maxStaleness.isZero()) {
      expirationTokens.put(name, new Object());
    }
  }

  /**
   * Returns the URI of the warehouse, or its directory with the symbolic links resolved when a
   * table was last opened.
   */
  String getResolvedLocation() {
    return resolvedLocation;
  }

  /**
   * Returns the location of a table, which need not exist, without the warehouse's symbolic links.
   */
  public static String resolveTableLocation(Catalog catalog, String tableName) {
    return TableVersion.resolveLocation(catalog.getObjectStore().getLocation("")) + "/" + tableName;
  }

  public void dropTable(String name) {
    try {
      catalog.dropTable(name);
    } finally {
      evictHandle(name);
      DriverResources.getCurrent().expireHeads(name);
    }
  }

  public void renameTable(String name, String newName) {
    try {
      catalog.renameTable(name, newName);
    } finally {
      for (String changedName : List.of(name, newName)) {
        evictHandle(changedName);
        DriverResources.getCurrent().expireHeads(changedName);
      }
    }
  }

  /**
   * Discards the handle of a dropped or replaced table, on which a stale read could still succeed.
   */
  public void evictHandle(String name) {
    tables.remove(name);
  }

  private TableVersion loadVersion(String name, Duration staleness) {
    Table table = tables.get(name);
    if (table != null) {
      try {
        Snapshot snapshot = table.getSnapshot(staleness);
        if (snapshot.getTableName().equals(table.getName())) {
          return new TableVersion(table, snapshot, storage, false);
        }
        tables.remove(name, table);
      } catch (TableNotFoundException | TableDroppedException | PermissionDeniedException e) {
        // The name may have a newer incarnation, and the handle's table a name with other rights.
        tables.remove(name, table);
      }
    }
    Table loaded = catalog.loadTable(name);
    resolvedLocation = TableVersion.resolveLocation(catalog.getObjectStore().getLocation(""));
    Table shared = Objects.requireNonNullElse(tables.putIfAbsent(name, loaded), loaded);
    return new TableVersion(shared, shared.getSnapshot(), storage, false);
  }
}
