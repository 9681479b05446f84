package io.tablelog.bench.tablelog;

import static com.google.common.base.Preconditions.checkState;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.bench.driver.SyntheticFile;
import io.tablelog.bench.history.BatchName;
import io.tablelog.bench.history.FileArray;
import io.tablelog.bench.history.FileDigest;
import io.tablelog.bench.history.Preload;
import io.tablelog.bench.workload.TableGroup;
import io.tablelog.client.AsyncTable;
import io.tablelog.client.Catalog;
import io.tablelog.client.CatalogBuilder;
import io.tablelog.client.Table;
import io.tablelog.core.cleanup.CleanupOptions;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.storage.ObjectStore;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Fills a new table through the real commit loop, which runs in this process. */
final class Preloader {
  private static final Logger LOGGER = LoggerFactory.getLogger(Preloader.class);
  private static final int WRITER_COUNT = 300;
  private static final int MAX_CONCURRENT_COMMITS = 3000;
  private static final int MAX_FILES_PER_EXTRA_COMMIT = 10_000;
  private static final int SAMPLED_BATCH_COUNT = 30;
  private static final int COMMITS_PER_CLEANUP = 500_000;

  private final TableGroup group;
  private final TableDefinition definition;
  private final BenchSchema schema;
  private final long seed;
  private final int commitCount;
  private final FileArray files;
  private final Map<BatchName, Long> sampledBatches = new ConcurrentHashMap<>();

  Preloader(TableGroup group, long seed) {
    this.group = group;
    this.seed = seed;
    definition = BenchSchema.createDefinition(group.columnCount());
    schema = new BenchSchema(definition);
    // Files need commits even if the workload asks for no history.
    commitCount =
        group.logEntryCount() > 0
            ? group.logEntryCount()
            : (group.fileCount() + MAX_FILES_PER_EXTRA_COMMIT - 1) / MAX_FILES_PER_EXTRA_COMMIT;
    files = new FileArray(group.fileCount());
  }

  Preload preloadTable(ObjectStore warehouse, String tableName) {
    try (Catalog catalog =
        Catalog.builder()
            .setObjectStore(warehouse)
            .setServers(List.of(CatalogBuilder.NO_SERVERS))
            .build()) {
      Table table = catalog.createTable(tableName, definition);
      // Each writer has a lease, and a small table gets few.
      int writerCount = Math.min(WRITER_COUNT, 1 + commitCount / 100);
      List<AsyncTable> writers =
          Stream.generate(() -> catalog.loadTable(tableName).getAsync())
              .limit(writerCount)
              .toList();
      for (int first = 0; first < commitCount; first += COMMITS_PER_CLEANUP) {
        int end = (int) Math.min(commitCount, (long) first + COMMITS_PER_CLEANUP);
        commitRange(writers, first, end);
        if (commitCount > COMMITS_PER_CLEANUP) {
          // Superseded checkpoints would otherwise occupy several times the table's size.
          table.runCleanup(CleanupOptions.DEFAULT.withRetention(Duration.ZERO));
          LOGGER.info("Preloaded {} of {} commits of {}", end, commitCount, tableName);
        }
      }
      return new Preload(table.getSnapshot().getVersion(), files, Map.copyOf(sampledBatches));
    }
  }

  private void commitRange(List<AsyncTable> writers, int firstCommit, int endCommit) {
    AtomicInteger nextCommit = new AtomicInteger(firstCommit);
    Supplier<CompletableFuture<Boolean>> commitNext =
        () -> {
          int commitIndex = nextCommit.getAndIncrement();
          return commitIndex < endCommit
              ? commitBatch(writers, commitIndex).thenApply(unused -> true)
              : completedFuture(false);
        };
    int concurrency =
        (int)
            Math.max(
                4,
                Math.min(
                    MAX_CONCURRENT_COMMITS,
                    100_000L * commitCount / Math.max(1, group.fileCount())));
    Futures.collectResults(
            Stream.generate(() -> Futures.repeatStep(commitNext)).limit(concurrency).toList())
        .join();
  }

  private CompletableFuture<Void> commitBatch(List<AsyncTable> writers, int commitIndex) {
    int writerIndex = commitIndex % writers.size();
    BatchName batch = new BatchName("writer-" + writerIndex, commitIndex / writers.size());
    return writers
        .get(writerIndex)
        .beginAppend()
        .thenComposeAsync(
            append -> {
              AppendWrite write = new AppendWrite(schema, append);
              addFiles(write, commitIndex);
              return write.commitBatch(batch).whenComplete((answer, failure) -> write.close());
            })
        .thenAccept(
            answer -> {
              checkState(
                  answer.isAcknowledged(), "The preload's commit of %s gave %s", batch, answer);
              if (commitIndex % (commitCount / SAMPLED_BATCH_COUNT + 1) == 0) {
                sampledBatches.put(batch, answer.version());
              }
            });
  }

  private void addFiles(AppendWrite write, long commitIndex) {
    List<SyntheticFile> added =
        LongStream.range(
                group.fileCount() * commitIndex / commitCount,
                group.fileCount() * (commitIndex + 1) / commitCount)
            .mapToObj(
                fileIndex ->
                    SyntheticFile.createPreloadedFile(
                        seed, (int) fileIndex, group.partitionCount()))
            .toList();
    long[] pathHashes = write.addFiles(added).stream().mapToLong(FileDigest::hashPath).toArray();
    synchronized (files) {
      for (int index = 0; index < pathHashes.length; index++) {
        files.addFile(
            pathHashes[index], added.get(index).partition(), added.get(index).keyMinimum());
      }
    }
  }
}
