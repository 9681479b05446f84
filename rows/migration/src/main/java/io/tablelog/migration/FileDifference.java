package io.tablelog.migration;

import static com.google.common.base.Preconditions.checkArgument;
import static io.tablelog.parquet.store.Transfers.awaitResult;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.FluentIterable;
import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import io.tablelog.client.Snapshot;
import io.tablelog.client.internal.migration.MigrationStep;
import io.tablelog.core.expression.PartitionPredicates;
import io.tablelog.core.expression.Predicate;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.Partition;
import io.tablelog.core.file.StatisticsSelection;
import io.tablelog.core.file.Upload;
import io.tablelog.core.format.MigrationSource;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.jobs.ProgressListener;
import io.tablelog.migration.source.ParallelTasks;
import io.tablelog.migration.source.SourceChanges;
import io.tablelog.migration.source.SourceFile;
import io.tablelog.migration.source.SourceTable;
import io.tablelog.parquet.deletion.DeletionVectorReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Finds the files that a table must add and remove in order to have the rows of its source. */
record FileDifference(SourceTable source, @Nullable Snapshot head, ProgressListener listener) {
  /** With more changed partitions, a scan of all files is faster than their predicate. */
  private static final int MAX_PARTITION_COUNT = 20_000;

  private static final int FILES_PER_VECTOR_READ = 4096;

  /**
   * Passes each file to add to {@code additions}, from any thread, and returns the files to remove.
   */
  List<DataFile> compareFiles(Consumer<SourceFile> additions) {
    return Optional.ofNullable(head)
        .flatMap(MigrationStep::findSource)
        .filter(previous -> previous.getPhase() == MigrationSource.Phase.FOLLOWING)
        .flatMap(source::readChanges)
        .flatMap(changes -> compareChanges(changes, additions))
        .orElseGet(() -> compareAllFiles(additions));
  }

  /**
   * Returns empty, without adding a file, if the changes do not explain the source's file count, or
   * remove a file that is not found.
   */
  private Optional<List<DataFile>> compareChanges(
      SourceChanges changes, Consumer<SourceFile> additions) {
    Map<String, SourceFile> added = new HashMap<>();
    Set<Optional<Partition>> partitions = new HashSet<>(changes.removedPaths().values());
    for (SourceFile file : changes.liveFiles()) {
      added.put(file.file().getPath(), file);
      partitions.add(Optional.of(file.file().getPartition()));
    }
    Snapshot table = requireNonNull(head);
    Set<String> unmatchedPaths = new HashSet<>(changes.formerPaths());
    List<DataFile> removed = new ArrayList<>();
    Iterable<DataFile> candidates =
        partitions.isEmpty()
            ? List.of()
            : table.iterateFiles(coverPartitions(table.getDefinition(), partitions));
    visitFingerprints(
        Iterables.filter(
            candidates,
            file ->
                added.containsKey(file.getPhysicalPath())
                    || changes.removedPaths().containsKey(file.getPhysicalPath())),
        (file, fingerprint) -> {
          unmatchedPaths.remove(file.getPhysicalPath());
          SourceFile live = added.get(file.getPhysicalPath());
          if (live != null && live.computeFingerprint() == fingerprint) {
            added.remove(file.getPhysicalPath());
          } else {
            removed.add(copyFile(file));
          }
        });
    long fileCount = table.getFileCount() + added.size() - removed.size();
    if (changes.fileCount().orElse(fileCount) != fileCount || !unmatchedPaths.isEmpty()) {
      return Optional.empty();
    }
    ParallelTasks.runTasks(added.values().iterator(), additions);
    return Optional.of(removed);
  }

  private static Predicate coverPartitions(
      TableDefinition definition, Set<Optional<Partition>> partitions) {
    return partitions.size() > MAX_PARTITION_COUNT
            || partitions.contains(Optional.<Partition>empty())
        ? Predicates.alwaysTrue()
        : PartitionPredicates.matchPartitions(
            definition.getSchema(),
            partitions.stream()
                .flatMap(Optional::stream)
                .filter(
                    partition -> definition.getPartitioning().specs().contains(partition.getSpec()))
                .toList());
  }

  /** Holds 16 bytes for each file that stays. */
  List<DataFile> compareAllFiles(Consumer<SourceFile> additions) {
    Iterable<DataFile> tableFiles =
        head == null ? List.of() : head.iterateFiles(Predicates.alwaysTrue());
    LongStream.Builder unsorted = LongStream.builder();
    visitFingerprints(tableFiles, (file, fingerprint) -> unsorted.add(fingerprint));
    long[] fingerprints = unsorted.build().sorted().toArray();
    BitSet keptIndexes = new BitSet();
    LongStream.Builder pathHashes = LongStream.builder();
    AtomicLong readCount = new AtomicLong();
    listener.reportProgress("Reading the source's files", 0, 0);
    source.visitFiles(
        file -> {
          int index =
              fingerprints.length == 0
                  ? -1
                  : Arrays.binarySearch(fingerprints, file.computeFingerprint());
          long pathHash = Upload.hashKey(file.file().getPath());
          synchronized (keptIndexes) {
            pathHashes.add(pathHash);
            if (index >= 0) {
              keptIndexes.set(index);
            }
          }
          if (index < 0) {
            additions.accept(file);
          }
          if (readCount.incrementAndGet() % 1000 == 0) {
            listener.reportProgress("Reading the source's files", readCount.get(), 0);
          }
        });
    checkDistinctPaths(pathHashes.build().sorted().toArray());
    List<DataFile> removed = new ArrayList<>();
    if (keptIndexes.cardinality() < fingerprints.length) {
      visitFingerprints(
          tableFiles,
          (file, fingerprint) -> {
            if (!keptIndexes.get(Arrays.binarySearch(fingerprints, fingerprint))) {
              removed.add(copyFile(file));
            }
          });
    }
    return removed;
  }

  /**
   * Iceberg returns a file's rows once for each entry, but a Tablelog table lists a path only once.
   */
  private void checkDistinctPaths(long[] sortedHashes) {
    Set<Long> repeatedHashes =
        IntStream.range(1, sortedHashes.length)
            .filter(index -> sortedHashes[index] == sortedHashes[index - 1])
            .mapToObj(index -> sortedHashes[index])
            .collect(Collectors.toSet());
    if (!repeatedHashes.isEmpty()) {
      Set<String> paths = ConcurrentHashMap.newKeySet();
      source.visitFiles(
          file -> {
            String path = file.file().getPath();
            checkArgument(
                !repeatedHashes.contains(Upload.hashKey(path)) || paths.add(path),
                "it lists file %s twice",
                path);
          });
    }
  }

  /**
   * Passes the table's files that are not among {@code removed} to {@code visitor}, concurrently.
   */
  void visitKeptFiles(List<DataFile> removed, BiConsumer<DataFile, RoaringBitmap> visitor) {
    Set<DataFile> excluded = new HashSet<>(removed);
    visitTableFiles(requireNonNull(head), file -> !excluded.contains(file), visitor);
  }

  /** Passes the selected files, with all statistics and their deleted rows, concurrently. */
  static void visitTableFiles(
      Snapshot table,
      java.util.function.Predicate<DataFile> isSelected,
      BiConsumer<DataFile, RoaringBitmap> visitor) {
    Iterable<DataFile> files =
        table.withStatistics(StatisticsSelection.ALL).iterateFiles(Predicates.alwaysTrue());
    ParallelTasks.runTasks(
        readVectors(table, Iterables.filter(files, isSelected::test)).iterator(),
        file -> visitor.accept(copyFile(file.file()), file.deletedPositions()));
  }

  private void visitFingerprints(Iterable<DataFile> tableFiles, ObjLongConsumer<DataFile> visitor) {
    if (head != null) {
      readVectors(head, tableFiles)
          .forEach(file -> visitor.accept(file.file(), file.computeFingerprint()));
    }
  }

  private static Iterable<SourceFile> readVectors(Snapshot table, Iterable<DataFile> tableFiles) {
    return FluentIterable.from(Iterables.partition(tableFiles, FILES_PER_VECTOR_READ))
        .transformAndConcat(
            files -> {
              List<RoaringBitmap> vectors =
                  awaitResult(
                      new DeletionVectorReader(MigrationStep.getTableStore(table))
                          .readVectors(files));
              return Streams.zip(files.stream(), vectors.stream(), SourceFile::new).toList();
            });
  }

  /** A scanned file keeps its whole page in memory. */
  private static DataFile copyFile(DataFile file) {
    return DataFile.fromBytes(file.toBytes());
  }
}
