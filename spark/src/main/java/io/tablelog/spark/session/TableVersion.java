package io.tablelog.spark.session;

import io.tablelog.client.Snapshot;
import io.tablelog.client.Table;
import io.tablelog.core.schema.Schema;
import io.tablelog.core.schema.TableDefinition;
import java.util.List;

/**
 * The version of a table that a query uses. It exists on the driver only.
 *
 * @param timeTravel whether the query named this version, instead of reading the head
 */
public record TableVersion(
    Table table, Snapshot snapshot, StorageAccess storage, boolean timeTravel) {
  public TableDefinition getDefinition() {
    return snapshot.getDefinition();
  }

  public Schema getSchema() {
    return getDefinition().getSchema();
  }

  /** Returns an id that differs between warehouses, tables and incarnations. */
  public String getTableId() {
    return table.getLocation() + "#" + snapshot.getIncarnation();
  }

  /** Returns a value that is equal for two objects that stand for the same version. */
  public List<Object> getIdentity() {
    return List.of(getTableId(), snapshot.getVersion(), timeTravel);
  }

  /** Returns another version of this table, which later commits do not invalidate. */
  public TableVersion travelTo(Snapshot other) {
    return new TableVersion(table, other, storage, true);
  }

  /** Returns what executors need to read and write the table's files. */
  public TableFiles getFiles() {
    return new TableFiles(storage, table.getLocation(), getDefinition());
  }
}
