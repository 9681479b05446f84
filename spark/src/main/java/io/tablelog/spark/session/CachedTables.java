package io.tablelog.spark.session;

import io.tablelog.spark.convert.Seqs;
import java.util.stream.Stream;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.connector.catalog.Identifier;

/**
 * Spark resolves a cached table to the version that it cached. It refreshes that version after its
 * own writes, but not after a row change, a procedure or a schema change.
 */
public final class CachedTables {
  private CachedTables() {}

  public static void refreshTable(String catalogName, Identifier table) {
    SparkSession session = SparkSession.active();
    Stream<String> nameParts = Stream.of(catalogName, table.namespace()[0], table.name());
    session
        .sharedState()
        .cacheManager()
        .recacheTableOrView(session, Seqs.collect(nameParts), /* includeTimeTravel= */ false);
  }
}
