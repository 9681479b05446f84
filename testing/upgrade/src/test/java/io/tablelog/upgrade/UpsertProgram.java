package io.tablelog.upgrade;

import io.tablelog.client.BatchId;
import io.tablelog.client.Catalog;
import io.tablelog.client.Table;
import io.tablelog.sequencer.ChangeBatch;
import io.tablelog.sequencer.KeyedTable;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;

/**
 * Upserts into "users" until its input ends. Batch N inserts the key {@code FIRST_KEY + N} and
 * deletes the preceding key, with the sequence value N. Delete markers make the changes of a slower
 * copy of this program ineffective, so only the key of the highest batch number remains.
 *
 * <p>The arguments are the warehouse, the writer id, and the server addresses.
 */
final class UpsertProgram {
  static final long FIRST_KEY = 1000;

  private UpsertProgram() {}

  public static void main(String[] arguments) throws InterruptedException {
    List<String> servers = List.of(arguments).subList(2, arguments.length);
    try (Catalog catalog =
        Catalog.builder().setWarehouse(arguments[0]).setServers(servers).build()) {
      Table table = catalog.loadTable(KeyedTableFixture.USERS);
      FutureTask<Integer> inputEnd = ClientProgram.watchInput();
      long batchNumber = 0;
      for (; !inputEnd.isDone(); batchNumber++) {
        long key = FIRST_KEY + batchNumber;
        KeyedTable.of(table)
            .commitBatch(
                ChangeBatch.builder(table.getDefinition())
                    .addUpsert(Map.of("id", key, "tag", "stream", "seen", batchNumber))
                    .addDelete(Map.of("id", key - 1, "seen", batchNumber))
                    .build(),
                BatchId.of(arguments[1], batchNumber));
        Thread.sleep(50);
      }
      System.out.println(ClientProgram.BATCH_COUNT_PREFIX + batchNumber);
    }
  }
}
