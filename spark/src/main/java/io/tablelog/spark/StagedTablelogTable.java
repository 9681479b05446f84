package io.tablelog.spark;

import io.tablelog.spark.session.TableVersion;
import org.apache.spark.sql.connector.catalog.StagedTable;
import org.apache.spark.sql.connector.write.LogicalWriteInfo;
import org.apache.spark.sql.connector.write.WriteBuilder;

/** The target of CREATE or REPLACE TABLE. The write of the statement's query is its commit. */
final class StagedTablelogTable extends TablelogTable implements StagedTable {
  private final Runnable undoCreate;
  private boolean hasQuery;

  StagedTablelogTable(String name, TableVersion version, Runnable undoCreate) {
    super(name, version);
    this.undoCreate = undoCreate;
  }

  @Override
  public WriteBuilder newWriteBuilder(LogicalWriteInfo info) {
    hasQuery = true;
    return super.newWriteBuilder(info);
  }

  @Override
  public void commitStagedChanges() {
    if (!hasQuery && getTableVersion().snapshot().getFileCount() > 0) {
      truncateTable();
    }
  }

  @Override
  public void abortStagedChanges() {
    undoCreate.run();
  }
}
