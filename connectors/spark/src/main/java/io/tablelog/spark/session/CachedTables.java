package io.tablelog.spark.session;

import com.google.common.base.Ascii;
import com.google.common.util.concurrent.Striped;
import io.tablelog.spark.convert.Seqs;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.Lock;
import java.util.stream.Stream;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.connector.catalog.Identifier;
import org.apache.spark.sql.execution.datasources.v2.DataSourceV2Relation;
import scala.collection.immutable.Seq;
import scala.jdk.javaapi.OptionConverters;

/**
 * Spark resolves a cached table to the version that it cached. It refreshes that version after its
 * own writes, but not after a row change, a procedure or a schema change.
 *
 * <p>{@code Dataset.cache} can add an entry whose version was loaded before a refresh. So refreshes
 * are numbered, each loaded table has the number at the start of its load, and a reader repeats the
 * refresh that an entry missed.
 */
public final class CachedTables {
  private static final Striped<Lock> LOCKS = Striped.lazyWeakLock(1024);
  private static final ThreadLocal<Boolean> HOLDS_LOCK = ThreadLocal.withInitial(() -> false);
  private static final AtomicLong REFRESH_COUNT = new AtomicLong();
  private static final Map<List<String>, Long> LAST_REFRESH_NUMBERS = new ConcurrentHashMap<>();

  private CachedTables() {}

  /** Returns the number of the latest refresh of any table. */
  public static long getRefreshCount() {
    return REFRESH_COUNT.get();
  }

  public static void refreshTable(String catalogName, Identifier table) {
    runRefresh(catalogName, table, () -> recacheTable(SparkSession.active(), catalogName, table));
  }

  /**
   * Runs one refresh of a table at a time. A refresh removes the cache entry until it has loaded a
   * version, so a concurrent one would find no entry, and leave that older version in the cache.
   */
  public static void runRefresh(String catalogName, Identifier table, Runnable refresh) {
    DriverResources.getCurrent().expireHeads(Identifiers.toName(table));
    runNumberedRefresh(catalogName, table, refresh);
    refreshAliases(catalogName, table);
  }

  /** Refreshes {@code table} in the other catalogs on the warehouse of {@code catalogName}. */
  public static void refreshAliases(String catalogName, Identifier table) {
    SparkSession session = SparkSession.active();
    for (String alias : DriverResources.getCurrent().listCatalogAliases(catalogName)) {
      runNumberedRefresh(alias, table, () -> recacheTable(session, alias, table));
    }
  }

  private static void runNumberedRefresh(String catalogName, Identifier table, Runnable refresh) {
    runLocked(
        table.name(),
        () -> {
          LAST_REFRESH_NUMBERS.put(createKey(catalogName, table), REFRESH_COUNT.incrementAndGet());
          refresh.run();
        });
  }

  /** Runs {@code action} while no other thread refreshes the table. */
  public static void runLocked(String tableName, Runnable action) {
    Lock lock = LOCKS.get(Ascii.toLowerCase(tableName));
    boolean isNested = HOLDS_LOCK.get();
    lock.lock();
    try {
      HOLDS_LOCK.set(true);
      action.run();
    } finally {
      HOLDS_LOCK.set(isNested);
      lock.unlock();
    }
  }

  /**
   * Refreshes the table's entry if that missed a refresh. It does nothing within a refresh, where a
   * second table's lock could cause a deadlock.
   */
  public static void repeatMissedRefresh(
      SparkSession session, String catalogName, Identifier table) {
    if (!HOLDS_LOCK.get() && hasStaleEntry(session, catalogName, table)) {
      var unused = loadCurrentEntry(session, catalogName, table);
    }
  }

  /** Returns whether {@code relation} missed a refresh, and a later version of it is cached. */
  public static boolean hasNewerEntry(SparkSession session, DataSourceV2Relation relation) {
    if (HOLDS_LOCK.get() || !precedesLastRefresh(relation)) {
      return false;
    }
    TableVersion version = VersionedTable.findHeadVersion(relation).orElseThrow();
    return loadCurrentEntry(session, relation.catalog().get().name(), relation.identifier().get())
        .flatMap(VersionedTable::findHeadVersion)
        .filter(cached -> cached.getTableId().equals(version.getTableId()))
        .filter(cached -> cached.snapshot().getVersion() > version.snapshot().getVersion())
        .isPresent();
  }

  private static Optional<LogicalPlan> loadCurrentEntry(
      SparkSession session, String catalogName, Identifier table) {
    AtomicReference<LogicalPlan> entry = new AtomicReference<>();
    runLocked(
        table.name(),
        () -> {
          if (hasStaleEntry(session, catalogName, table)) {
            recacheTable(session, catalogName, table);
          }
          findEntry(session, catalogName, table).ifPresent(entry::set);
        });
    return Optional.ofNullable(entry.get());
  }

  private static boolean hasStaleEntry(SparkSession session, String catalogName, Identifier table) {
    return LAST_REFRESH_NUMBERS.containsKey(createKey(catalogName, table))
        && findEntry(session, catalogName, table)
            .filter(CachedTables::precedesLastRefresh)
            .isPresent();
  }

  private static boolean precedesLastRefresh(LogicalPlan node) {
    return VersionedTable.findHeadVersion(node).isPresent()
        && node instanceof DataSourceV2Relation relation
        && relation.catalog().isDefined()
        && ((VersionedTable) relation.table()).getRefreshCountAtLoad()
            < LAST_REFRESH_NUMBERS.getOrDefault(
                createKey(relation.catalog().get().name(), relation.identifier().get()), 0L);
  }

  private static Optional<LogicalPlan> findEntry(
      SparkSession session, String catalogName, Identifier table) {
    return OptionConverters.toJava(
        session
            .sharedState()
            .cacheManager()
            .lookupCachedTable(
                getNameParts(catalogName, table), session.sessionState().conf().resolver()));
  }

  private static void recacheTable(SparkSession session, String catalogName, Identifier table) {
    session
        .sharedState()
        .cacheManager()
        .recacheTableOrView(
            session, getNameParts(catalogName, table), /* includeTimeTravel= */ false);
  }

  private static Seq<String> getNameParts(String catalogName, Identifier table) {
    return Seqs.collect(Stream.of(catalogName, table.namespace()[0], table.name()));
  }

  private static List<String> createKey(String catalogName, Identifier table) {
    return List.of(Ascii.toLowerCase(catalogName), Ascii.toLowerCase(table.name()));
  }
}
