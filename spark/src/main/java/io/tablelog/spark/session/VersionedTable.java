package io.tablelog.spark.session;

import org.apache.spark.sql.connector.catalog.Table;
import org.apache.spark.sql.connector.catalog.TableChange;

/** A Spark table that stands for one version of a Tablelog table. */
public interface VersionedTable {
  TableVersion getTableVersion();

  /** Returns the target of a write that commits {@code changes} together with its rows. */
  Table withChanges(TableChange... changes);
}
