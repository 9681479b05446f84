package io.tablelog.upgrade;

import io.tablelog.client.Append;
import io.tablelog.client.BatchId;
import io.tablelog.client.Catalog;
import io.tablelog.client.Table;
import io.tablelog.client.Transaction;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.DataFile;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.FutureTask;

/**
 * Long-running clients that use only what both releases document. The arguments are {@code stream}
 * or {@code delete}, the warehouse, the writer id, and any server addresses.
 */
final class ClientProgram {
  static final String TABLE = "events";
  static final String READY = "ready";
  static final String BATCH_COUNT_PREFIX = "batchCount=";

  private ClientProgram() {}

  public static void main(String[] arguments) throws IOException, InterruptedException {
    List<String> servers = List.of(arguments).subList(3, arguments.length);
    try (Catalog catalog =
        Catalog.builder().setWarehouse(arguments[1]).setServers(servers).build()) {
      Table table = catalog.loadTable(TABLE);
      if (arguments[0].equals("stream")) {
        appendUntilInputEnds(table, arguments[2]);
      } else {
        deleteWhenInputEnds(table, arguments[2]);
      }
    }
  }

  /** Each batch is a copy of a file whose only row has id 0. */
  private static void appendUntilInputEnds(Table table, String writerId)
      throws InterruptedException {
    DataFile template = table.getSnapshotAt(2).scanFiles(Predicates.alwaysTrue()).get(0);
    byte[] bytes =
        table.getObjectStore().getObject(template.getPath()).join().orElseThrow().bytes();
    FutureTask<Integer> inputEnd = watchInput();
    long batchCount = 0;
    while (!inputEnd.isDone()) {
      try (Append append = table.beginAppend()) {
        String path = append.getFileAllocator().allocatePath();
        table.getObjectStore().putObject(path, bytes).join();
        append.addFile(template.toBuilder().setPath(path).build());
        append.commitBatch(BatchId.of(writerId, batchCount++));
      }
      Thread.sleep(50);
    }
    System.out.println(BATCH_COUNT_PREFIX + batchCount);
  }

  /** Returns a task that completes when the standard input ends. */
  static FutureTask<Integer> watchInput() {
    FutureTask<Integer> inputEnd = new FutureTask<>(System.in::read);
    Thread inputReader = new Thread(inputEnd);
    inputReader.setDaemon(true);
    inputReader.start();
    return inputEnd;
  }

  private static void deleteWhenInputEnds(Table table, String writerId) throws IOException {
    try (Transaction transaction = table.beginTransaction()) {
      transaction.removeFiles(transaction.scanFiles(Predicates.alwaysTrue()));
      System.out.println(READY);
      System.in.readAllBytes();
      transaction.commitBatch(BatchId.of(writerId, 0));
    }
  }
}
