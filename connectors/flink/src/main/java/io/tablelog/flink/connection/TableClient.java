package io.tablelog.flink.connection;

import io.tablelog.client.Catalog;
import io.tablelog.client.Table;
import org.apache.flink.util.TemporaryClassLoaderContext;

/** An operator's handle on its table, with the catalog that it has to close. */
public record TableClient(Catalog catalog, Table table) implements AutoCloseable {
  /** Connects, and fails the job unless the table is the one that the job was submitted for. */
  public static TableClient openTable(
      TableConnection connection, String tableReference, String tableId, String leaseOwner) {
    // The first request starts shared transport threads, which would inherit the job's class loader
    // and keep it after Flink has closed it.
    try (var unused = TemporaryClassLoaderContext.of(TableClient.class.getClassLoader())) {
      Catalog catalog = connection.openCatalog(leaseOwner);
      try {
        Table table = catalog.loadTable(tableReference);
        if (!table.getId().equals(tableId)) {
          throw JobFailures.createPermanentFailure(
              "%s is not the table that the job was submitted for: it was dropped and created again, or the warehouse is not shared"
                  .formatted(connection));
        }
        return new TableClient(catalog, table);
      } catch (RuntimeException e) {
        catalog.close();
        throw e;
      }
    }
  }

  @Override
  public void close() {
    catalog.close();
  }
}
