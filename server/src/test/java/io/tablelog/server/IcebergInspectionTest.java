package io.tablelog.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.client.Append;
import io.tablelog.client.Table;
import io.tablelog.client.Transaction;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.storage.ObjectNotFoundException;
import io.tablelog.storage.ObjectStore;
import java.io.IOException;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;

/** Checks which data files an export reads to find those that Iceberg misreads. */
final class IcebergInspectionTest extends ServerFixture {
  @Test
  void readsOnlyTheFilesThatThePublishedExportLacks() throws IOException {
    Table table =
        closeLater(configureClient().build())
            .createTable(TABLE, TableDefinition.parseText("score double"));
    DataFile kept = appendFile(table);
    DataFile removed = appendFile(table);
    assertThat(listReadsOfNewServer()).containsOnly(kept.getPath(), removed.getPath());

    DataFile added = appendFile(table);
    try (Transaction transaction = table.beginTransaction()) {
      transaction.removeFiles(Set.of(removed));
      transaction.commitWithoutBatchId();
    }

    assertThat(listReadsOfNewServer()).containsOnly(added.getPath());
  }

  private Set<String> listReadsOfNewServer() throws IOException {
    Set<String> keys = ConcurrentHashMap.newKeySet();
    ObjectStore recording =
        injectFailure(
            (method, key) ->
                key.endsWith(".parquet") && keys.add(key.substring(TABLE.length() + 1)),
            new ObjectNotFoundException("data file"));
    try (TableServer server =
        TableServer.startServer(configureServer().setObjectStore(recording).build())) {
      assertThat(fetchPath(server, "/iceberg/v1/namespaces/default/tables/" + TABLE).statusCode())
          .isEqualTo(200);
    }
    return keys;
  }

  private static DataFile appendFile(Table table) {
    try (Append append = table.beginAppend()) {
      DataFile file =
          DataFile.builder()
              .setPath(append.getFileAllocator().allocatePath())
              .setByteCount(100)
              .setRowCount(1)
              .build();
      append.addFile(file);
      append.commitWithoutBatchId();
      return file;
    }
  }
}
