package io.tablelog.cli;

import io.tablelog.client.Catalog;
import io.tablelog.client.Table;
import io.tablelog.client.Transaction;
import io.tablelog.core.message.ReadResponse;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.parquet.write.TableWriter;
import io.tablelog.parquet.write.WriterOptions;
import io.tablelog.storage.MemoryObjectStore;
import java.time.InstantSource;
import java.util.Map;
import org.slf4j.LoggerFactory;

/**
 * Appends a row to a table in memory, so that the classes of an append initialize while the command
 * parses its arguments and connects. See journal/decisions/append-latency.md.
 */
final class AppendWarmUp {
  private AppendWarmUp() {}

  static void startInBackground() {
    if (Runtime.getRuntime().availableProcessors() > 1) {
      Thread thread = new Thread(AppendWarmUp::appendRow, "tablelog-warm-up");
      thread.setDaemon(true);
      thread.setUncaughtExceptionHandler(
          (unused, failure) ->
              LoggerFactory.getLogger(AppendWarmUp.class).debug("The warm-up failed", failure));
      thread.start();
    }
  }

  private static void appendRow() {
    // The first response of a server needs the descriptors of all messages.
    var unused = ReadResponse.getDescriptor();
    try (Catalog catalog =
        Catalog.builder()
            .setObjectStore(new MemoryObjectStore(InstantSource.system()))
            .setEnvironment(Map.of())
            .build()) {
      Table table = catalog.createTable("warm_up", TableDefinition.parseText("id int"));
      try (Transaction write = table.beginTransaction();
          TableWriter writer =
              new TableWriter(
                  table.getDefinition(),
                  table.getObjectStore(),
                  write.getFileAllocator()::allocatePath,
                  WriterOptions.DEFAULT)) {
        writer.writeRow(new Object[] {1});
        write.addFiles(writer.finishFiles());
        write.commitWithoutBatchId();
      }
    }
  }
}
