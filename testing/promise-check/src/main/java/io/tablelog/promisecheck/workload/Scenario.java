package io.tablelog.promisecheck.workload;

/** The table and the operations of a run. */
public enum Scenario {
  /** File commits, transactions, merges and plans, on a table without a primary key. */
  FILES,
  /** Change batches, statements, the row-level change feed and backups, on a table with a key. */
  UPSERTS,
  /** Like {@link #UPSERTS}, with a sequence column, and thus with delete markers. */
  SEQUENCED_UPSERTS;

  public boolean hasPrimaryKey() {
    return this != FILES;
  }
}
