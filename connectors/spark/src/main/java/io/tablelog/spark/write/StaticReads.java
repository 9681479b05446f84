package io.tablelog.spark.write;

import io.tablelog.client.BatchId;
import io.tablelog.client.Catalog;
import io.tablelog.client.Table;
import io.tablelog.client.TableNotFoundException;
import io.tablelog.spark.convert.Seqs;
import io.tablelog.spark.session.DriverResources;
import io.tablelog.spark.session.Warehouse;
import io.tablelog.spark.session.WarehouseCatalog;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.spark.sql.SparkSession;
import org.jspecify.annotations.Nullable;

/**
 * The versions of the static tables from which an attempt of foreachBatch got its rows. The attempt
 * stores them before it writes, and they bind every replay once one of {@code writes} is committed.
 *
 * @param microBatchId the result of {@link MicroBatch#getSourceId}
 * @param versionsByLocation has the keys of {@link Warehouse#resolveTableLocation}
 * @param directoriesByLocation see {@link ReadDirectories#addOriginalReads}
 */
record StaticReads(
    String microBatchId,
    Map<String, Long> versionsByLocation,
    @Nullable Map<String, String> directoriesByLocation,
    List<Write> writes) {
  static final CheckpointFile<StaticReads> FILE =
      new CheckpointFile<>("tablelog-static-reads", StaticReads.class);

  /**
   * A write whose batch was not committed when it began. {@code tableName} may be the result of
   * {@link Table#getReference}.
   */
  record Write(
      String catalogName, String tableName, String location, String writerId, long batchNumber) {
    static Write of(Catalog catalog, String tableName, BatchId batch) {
      return new Write(
          DriverResources.getCurrent().getCatalogName(catalog),
          tableName,
          Warehouse.resolveTableLocation(catalog, tableName),
          batch.writerId(),
          batch.batchNumber());
    }

    /** Returns true also if the session's {@code catalogName} no longer leads to the table. */
    boolean mayBeCommitted() {
      // CatalogManager is a class in Spark 4.1, and an interface in 4.2.
      var lookup = SparkSession.active().sessionState().analyzer().CatalogAndIdentifier();
      if (!(lookup.unapply(Seqs.collect(Stream.of(catalogName, tableName))).get()._1()
              instanceof WarehouseCatalog catalog
          && Warehouse.resolveTableLocation(catalog.getWarehouse().getCatalog(), tableName)
              .equals(location))) {
        return true;
      }
      try {
        Table table = catalog.getWarehouse().loadHead(tableName).table();
        return table
            .findBatch(BatchId.of(writerId, batchNumber))
            .filter(commit -> table.findUndoingRestore(commit.version()).isEmpty())
            .isPresent();
      } catch (TableNotFoundException e) {
        return false;
      }
    }
  }

  boolean mayHaveCommit() {
    return writes.stream().anyMatch(Write::mayBeCommitted);
  }
}
