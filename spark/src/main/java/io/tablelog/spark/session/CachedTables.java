package io.tablelog.spark.session;

import com.google.common.base.Ascii;
import com.google.common.util.concurrent.Striped;
import io.tablelog.spark.convert.Seqs;
import java.util.concurrent.locks.Lock;
import java.util.stream.Stream;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.connector.catalog.Identifier;

/**
 * Spark resolves a cached table to the version that it cached. It refreshes that version after its
 * own writes, but not after a row change, a procedure or a schema change.
 */
public final class CachedTables {
  private static final Striped<Lock> LOCKS = Striped.lazyWeakLock(1024);

  private CachedTables() {}

  public static void refreshTable(String catalogName, Identifier table) {
    SparkSession session = SparkSession.active();
    Stream<String> nameParts = Stream.of(catalogName, table.namespace()[0], table.name());
    runRefresh(
        table.name(),
        () ->
            session
                .sharedState()
                .cacheManager()
                .recacheTableOrView(
                    session, Seqs.collect(nameParts), /* includeTimeTravel= */ false));
  }

  /**
   * Runs one refresh of a table at a time. A refresh removes the cache entry until it has loaded a
   * version, so a concurrent one would find no entry, and leave that older version in the cache.
   */
  public static void runRefresh(String tableName, Runnable refresh) {
    Lock lock = LOCKS.get(Ascii.toLowerCase(tableName));
    lock.lock();
    try {
      refresh.run();
    } finally {
      lock.unlock();
    }
  }
}
