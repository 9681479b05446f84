package io.tablelog.core.index;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.StatisticsSelection;
import io.tablelog.core.file.Upload;
import io.tablelog.core.format.FileIndexManifest;
import io.tablelog.core.format.FileSet;
import io.tablelog.core.format.PartReference;
import io.tablelog.core.part.PartCache;
import io.tablelog.core.part.PartStore;
import io.tablelog.core.part.PartWriter;
import io.tablelog.core.runtime.SystemScheduler;
import io.tablelog.storage.LocalObjectStore;
import io.tablelog.storage.ObjectStore;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Measures the index alone on a local directory. Arguments: an empty directory, the file count, the
 * partition count, and the cache size in MiB.
 */
public final class FileIndexBenchmark {
  private static final int COMMIT_FILE_COUNT = 50_000;
  private static final int PRELOAD_COMMITS_PER_CHECKPOINT = 20;

  private final SplittableRandom random = new SplittableRandom(1);
  private final PartStore store;
  private final int fileCount;
  private final int partitionCount;
  private final List<String> garbageKeys = new ArrayList<>();
  private FileIndex index;
  private FileIndexManifest manifest = FileIndexManifest.getDefaultInstance();
  private long version;
  private long loggedByteCount;
  private long checkpointByteCount;
  private long maxCheckpointNanos;

  private FileIndexBenchmark(PartStore store, int fileCount, int partitionCount) {
    this.store = store;
    this.fileCount = fileCount;
    this.partitionCount = partitionCount;
    index = FileIndex.createEmpty(store);
  }

  public static void main(String[] arguments) {
    try (ObjectStore directory = new LocalObjectStore(Path.of(arguments[0]))) {
      PartCache cache = new PartCache(Long.parseLong(arguments[3]) << 20);
      FileIndexBenchmark benchmark =
          new FileIndexBenchmark(
              new PartStore(directory, cache, SystemScheduler.getInstance()),
              Integer.parseInt(arguments[1]),
              Integer.parseInt(arguments[2]));
      benchmark.measurePhase("preload", benchmark::preloadFiles);
      benchmark.measurePhase("300 checkpoints of streams", () -> benchmark.runStreams(300));
      benchmark.measurePhase("merges of a fifth of the table", benchmark::runMerges);
      benchmark.measurePhase("30 checkpoints of streams", () -> benchmark.runStreams(30));
      benchmark.appendBatches(150);
      benchmark.measureQueries();
    }
  }

  private void measurePhase(String name, Runnable phase) {
    loggedByteCount = 0;
    checkpointByteCount = 0;
    maxCheckpointNanos = 0;
    long start = System.nanoTime();
    phase.run();
    PartSet parts = PartSet.fromManifest(manifest);
    System.out.printf(
        "%s: %.1f s; slowest checkpoint %d ms; checkpoint bytes / logged file bytes %.2f; manifest %d KB, %d parts, depth %d, %d MB uncompressed%n",
        name,
        (System.nanoTime() - start) / 1e9,
        maxCheckpointNanos / 1_000_000,
        (double) checkpointByteCount / loggedByteCount,
        manifest.getSerializedSize() / 1000,
        manifest.getPartsCount(),
        parts.getDepth(),
        Source.sumByteCounts(parts.getParts()) / 1_000_000);
  }

  /** Spreads every commit over all partitions, which is the worst case for merging. */
  private void preloadFiles() {
    for (int commit = 1; commit <= fileCount / COMMIT_FILE_COUNT; commit++) {
      long first = (long) commit * COMMIT_FILE_COUNT;
      List<DataFile> files =
          IntStream.range(0, COMMIT_FILE_COUNT)
              .parallel()
              .mapToObj(
                  i ->
                      SyntheticTable.createFile(
                          (first + i) * 7919 % partitionCount,
                          version + 1,
                          new SplittableRandom(first + i)))
              .toList();
      commitChange(files, List.of());
      if (commit % PRELOAD_COMMITS_PER_CHECKPOINT == 0) {
        writeCheckpoint();
      }
    }
    writeCheckpoint();
  }

  /** Appends to 1% of the partitions, and compacts the appended files every sixth checkpoint. */
  private void runStreams(int checkpointCount) {
    List<DataFile> appended = new ArrayList<>();
    for (int checkpoint = 1; checkpoint <= checkpointCount; checkpoint++) {
      appended.addAll(appendBatches(Math.max(fileCount / 16_000, 30)));
      if (checkpoint % 6 == 0) {
        commitChange(createFiles(appended.size() / 9, this::drawHotPartition), appended);
        appended.clear();
      }
      writeCheckpoint();
    }
  }

  private List<DataFile> appendBatches(int batchCount) {
    List<DataFile> appended = new ArrayList<>();
    for (int batch = 0; batch < batchCount; batch++) {
      List<DataFile> files = createFiles(2, this::drawHotPartition);
      commitChange(files, List.of());
      appended.addAll(files);
    }
    return appended;
  }

  private void runMerges() {
    int mergeCount = Math.max(fileCount / 5 / COMMIT_FILE_COUNT, 1);
    int width = Math.max(partitionCount / 5 / mergeCount, 1);
    for (int merge = 0; merge < mergeCount; merge++) {
      int first = Math.max(partitionCount - 1 - (merge * 7 % mergeCount + 1) * width, 0);
      List<DataFile> removed =
          scanFiles(SyntheticTable.matchPartitions(first, width), COMMIT_FILE_COUNT * 100);
      commitChange(createFiles(removed.size(), () -> first + random.nextInt(width)), removed);
      if ((merge + 1) % Math.max(mergeCount / 6, 1) == 0) {
        writeCheckpoint();
      }
    }
    writeCheckpoint();
  }

  private void measureQueries() {
    measureLatency(
        "one partition", 100_000, () -> scanPartitions(random.nextInt(partitionCount), 1));
    measureLatency("one hot partition", 100_000, () -> scanPartitions(drawHotPartition(), 1));
    measureLatency(
        "30 partitions", 10_000, () -> scanPartitions(random.nextInt(partitionCount), 30));
    measureLatency("30 hot partitions", 10_000, () -> scanPartitions(drawHotPartition(), 30));
    reportMemory("without a bounds index");
    Supplier<List<DataFile>> lookup =
        () -> scanFiles(SyntheticTable.matchKey(random.nextDouble()), 4 << 20);
    measureLatency("first key lookup", 1, lookup);
    measureLatency("key lookup", 1000, lookup);
    reportMemory("with a bounds index");
    List<DataFile> files =
        scanFiles(SyntheticTable.matchPartitions(0, partitionCount), COMMIT_FILE_COUNT * 100);
    measureLatency(
        "findMissing",
        100,
        () -> {
          checkState(index.findMissing(files).join().isEmpty(), "A scanned file is missing");
          return files;
        });
  }

  /** Repeats {@code query} for at most 10 s, and reports the second half of the calls. */
  private static void measureLatency(
      String name, int maxCallCount, Supplier<List<DataFile>> query) {
    long[] nanos = new long[maxCallCount];
    long resultCount = 0;
    int count = 0;
    for (long deadline = System.nanoTime() + 10_000_000_000L;
        count < maxCallCount && System.nanoTime() < deadline;
        count++) {
      long start = System.nanoTime();
      resultCount += query.get().size();
      nanos[count] = System.nanoTime() - start;
    }
    long[] warm = Arrays.stream(nanos, count / 2, count).sorted().toArray();
    System.out.printf(
        "%s: %d files, p50 %d us, p99 %d us%n",
        name,
        resultCount / count,
        warm[warm.length / 2] / 1000,
        warm[warm.length * 99 / 100] / 1000);
  }

  private void reportMemory(String name) {
    ManagementFactory.getMemoryMXBean().gc();
    System.out.printf(
        "bytes per preloaded file %s: heap %d, cache %d%n",
        name,
        ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() / fileCount,
        store.getCache().getByteCount() / fileCount);
  }

  private List<DataFile> scanPartitions(int first, int count) {
    return scanFiles(SyntheticTable.matchPartitions(first, count), 4 << 20);
  }

  private List<DataFile> scanFiles(BoundPredicate predicate, int maxByteCount) {
    return index
        .scanFiles(predicate, StatisticsSelection.NONE, ByteString.EMPTY, maxByteCount)
        .join()
        .files();
  }

  private int drawHotPartition() {
    return (int) (Math.pow(random.nextDouble(), 2) * partitionCount / 100);
  }

  private List<DataFile> createFiles(int count, IntSupplier partitions) {
    return IntStream.range(0, count)
        .mapToObj(unused -> SyntheticTable.createFile(partitions.getAsInt(), version + 1, random))
        .toList();
  }

  private void commitChange(List<DataFile> added, List<DataFile> removed) {
    version++;
    index = index.applyChange(version, stageFiles(added), stageFiles(removed));
  }

  private FileSet stageFiles(List<DataFile> files) {
    FileSet set = FileSets.stageFiles(files, createWriter()).join();
    loggedByteCount += set.getSerializedSize();
    for (PartReference part : set.getPartsList()) {
      loggedByteCount += part.getByteCount();
      garbageKeys.add(part.getKey());
    }
    return set;
  }

  private void writeCheckpoint() {
    long start = System.nanoTime();
    Set<String> previousKeys = new HashSet<>(FileIndex.listPartKeys(manifest));
    manifest = index.writeCheckpoint(version, PartLayout.COLUMNS, createWriter(), false).join();
    index = index.rebaseOnManifest(manifest);
    store.evictUnreferenced(Set.copyOf(index.listReferencedKeys()));
    maxCheckpointNanos = Math.max(maxCheckpointNanos, System.nanoTime() - start);
    checkpointByteCount += manifest.getSerializedSize();
    for (PartReference part : manifest.getPartsList()) {
      checkpointByteCount += previousKeys.remove(part.getKey()) ? 0 : part.getByteCount();
    }
    garbageKeys.addAll(previousKeys);
    store.getObjectStore().deleteObjects(garbageKeys).join();
    garbageKeys.clear();
  }

  private PartWriter createWriter() {
    return new PartWriter(store, new Upload(1, version + 1));
  }
}
