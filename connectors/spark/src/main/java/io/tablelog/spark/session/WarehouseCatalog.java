package io.tablelog.spark.session;

/** A Spark catalog whose tables are those of a Tablelog warehouse. */
public interface WarehouseCatalog {
  Warehouse getWarehouse();
}
