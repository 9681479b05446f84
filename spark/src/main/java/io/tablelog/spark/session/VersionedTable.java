package io.tablelog.spark.session;

/** A Spark table that stands for one version of a Tablelog table. */
public interface VersionedTable {
  TableVersion getTableVersion();
}
