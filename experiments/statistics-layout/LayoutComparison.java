package io.tablelog.core.index;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import com.sun.management.OperatingSystemMXBean;
import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.FileList;
import io.tablelog.core.file.StatisticsSelection;
import io.tablelog.core.format.FileIndexManifest;
import io.tablelog.core.format.PartReference;
import io.tablelog.core.part.PartCache;
import io.tablelog.core.part.PartStore;
import io.tablelog.core.schema.Value;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.LongStream;

/**
 * Measures the index of one table, and prints a row of a Markdown table. Arguments: the layout, the
 * table's column count, the bound on columns with statistics, and the file count.
 */
public final class LayoutComparison {
  private static final int FILES_PER_PARTITION = 125;
  private static final int FILES_PER_COMMIT = 50_000;
  private static final int SAMPLE_COUNT = 2000;
  private static final int COLUMN_20_FIELD_ID = 21;
  private static final BoundPredicate CHECKED_LOOKUP = SyntheticTable.matchKey(0.5);

  private final SplittableRandom random = new SplittableRandom(1);
  private final IndexFixture fixture =
      new IndexFixture(1 << 30, PartCache.DEFAULT_PART_BYTE_COUNT);
  private FileIndex index = FileIndex.createEmpty(fixture.store);
  private FileIndexManifest manifest;
  private long expectedMatchCount;
  private double checkpointSeconds;

  public static void main(String[] arguments) {
    LayoutComparison comparison = new LayoutComparison();
    comparison.fixture.layout = PartLayout.valueOf(arguments[0]);
    int columnCount = Math.min(Integer.parseInt(arguments[1]), Integer.parseInt(arguments[2]));
    int fileCount = Integer.parseInt(arguments[3]);
    comparison.fillTable(fileCount, columnCount);
    System.out.printf("| %s | %s | %s ", arguments[1], arguments[0], arguments[2]);
    comparison.measureReader(fileCount);
  }

  private void fillTable(int fileCount, int columnCount) {
    int partitionCount = FILES_PER_COMMIT / FILES_PER_PARTITION;
    for (int commit = 0; commit < fileCount / FILES_PER_COMMIT; commit++) {
      List<DataFile> files =
          SyntheticTable.createFiles(
                  FILES_PER_COMMIT, commit * partitionCount, partitionCount, random)
              .stream()
              .map(file -> SyntheticTable.widenFile(file, columnCount, random))
              .toList();
      expectedMatchCount += files.stream().filter(CHECKED_LOOKUP::mayMatch).count();
      commitAndCheckpoint(files, commit + 1);
    }
  }

  private void commitAndCheckpoint(List<DataFile> files, long version) {
    index = fixture.applyChange(index, version, files, List.of());
    List<String> obsoleteKeys = new ArrayList<>(index.listReferencedKeys());
    checkpointSeconds +=
        measureCpuSeconds(() -> manifest = fixture.writeCheckpoint(index, version, false));
    index = index.rebaseOnManifest(manifest);
    obsoleteKeys.removeAll(index.listReferencedKeys());
    fixture.objects.deleteObjects(obsoleteKeys).join();
  }

  private void measureReader(int fileCount) {
    PartStore store = fixture.createStore(Long.MAX_VALUE);
    index = FileIndex.openIndex(store, manifest);
    System.gc();
    double loadSeconds = measureCpuSeconds(() -> index.loadAll().join());
    checkState(scanFiles(CHECKED_LOOKUP).size() == expectedMatchCount, "The lookup is wrong");
    int partitionCount = fileCount / FILES_PER_PARTITION;
    BoundPredicate column20Lookup =
        new BoundPredicate.In(COLUMN_20_FIELD_ID, List.of(Value.ofDouble(0.5)), false, true);
    System.out.printf(
        "| %d | %d | %.1f | %.2f | %d | %d | %d | %d |%n",
        manifest.getPartsList().stream().mapToLong(PartReference::getByteCount).sum() / fileCount,
        store.getCache().getByteCount() / fileCount,
        checkpointSeconds,
        loadSeconds,
        measureMedianMicros(
            () -> SyntheticTable.matchPartitions(random.nextInt(partitionCount - 30), 30)),
        scanFiles(SyntheticTable.matchPartitions(0, 30)).getEncodedByteCount() / 1000,
        measureMedianMicros(() -> SyntheticTable.matchKey(random.nextDouble())),
        scanFiles(column20Lookup).size());
  }

  private FileList scanFiles(BoundPredicate predicate) {
    StatisticsSelection statistics =
        fixture.layout == PartLayout.ROWS ? StatisticsSelection.ALL : StatisticsSelection.NONE;
    return index.scanFiles(predicate, statistics, ByteString.EMPTY, 1 << 30).join().files();
  }

  private long measureMedianMicros(Supplier<BoundPredicate> predicates) {
    return LongStream.generate(
            () -> {
              long startNanos = System.nanoTime();
              scanFiles(predicates.get());
              return (System.nanoTime() - startNanos) / 1000;
            })
        .limit(SAMPLE_COUNT)
        .sorted()
        .toArray()[SAMPLE_COUNT / 2];
  }

  private static double measureCpuSeconds(Runnable task) {
    OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    long startNanos = system.getProcessCpuTime();
    task.run();
    return (system.getProcessCpuTime() - startNanos) / 1e9;
  }
}
