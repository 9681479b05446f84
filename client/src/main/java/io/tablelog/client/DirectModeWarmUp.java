package io.tablelog.client;

import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.Value;
import io.tablelog.storage.MemoryObjectStore;
import io.tablelog.storage.s3.ObjectStores;
import java.time.InstantSource;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.LoggerFactory;

/**
 * Appends to and plans a table in memory, once per JVM, so that classes load and link while the
 * first real operation waits for S3 (journal/cold-start.md).
 */
final class DirectModeWarmUp {
  /** The caller, the HTTP client's start and the JIT compiler need the first three. */
  private static final int MIN_PROCESSOR_COUNT = 4;

  private static final AtomicBoolean STARTED = new AtomicBoolean();

  private DirectModeWarmUp() {}

  /** Starts the warm-up in the background, if a catalog of {@code warehouse} gains from it. */
  static void startIfUseful(String warehouse) {
    if (ObjectStores.isS3Location(warehouse)
        && Runtime.getRuntime().availableProcessors() >= MIN_PROCESSOR_COUNT
        && !STARTED.getAndSet(true)) {
      Thread thread = new Thread(DirectModeWarmUp::runWarmUp, "tablelog-warm-up");
      thread.setDaemon(true);
      thread.start();
    }
  }

  /** Returns the plan of the one file that it appends. */
  static ScanPlan appendAndPlan() {
    try (Catalog catalog =
        Catalog.builder()
            .setObjectStore(new MemoryObjectStore(InstantSource.system()))
            .setEnvironment(Map.of())
            .build()) {
      Table table =
          catalog.createTable("warm_up", TableDefinition.parseText("id int, tag string", "id"));
      try (Append append = table.beginAppend()) {
        append.addFile(
            DataFile.builder()
                .setPath(append.getFileAllocator().allocatePath())
                .addPartitionValue(
                    table.getDefinition().getPartitionFieldIds().get(0), Value.ofLong(1))
                .build());
        append.commitBatch(BatchId.of("writer", 1));
      }
      return table.planScan(Predicates.equal("id", 1));
    }
  }

  private static void runWarmUp() {
    try {
      var unused = appendAndPlan();
    } catch (RuntimeException | LinkageError failure) {
      // An engine may close a job's class loader at any time.
      LoggerFactory.getLogger(DirectModeWarmUp.class).debug("The warm-up failed", failure);
    }
  }
}
