package io.tablelog.sequencer;

import com.google.common.collect.Lists;
import io.tablelog.client.Table;
import io.tablelog.client.Transaction;
import io.tablelog.core.expression.PartitionPredicates;
import io.tablelog.core.expression.Predicate;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.MarkerFiles;
import io.tablelog.core.file.Partition;
import io.tablelog.core.schema.PrimaryKey;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.jobs.markers.MarkerTimes;
import io.tablelog.parquet.store.FileStores;
import io.tablelog.parquet.write.WriterOptions;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/**
 * Merges the small marker files that groups leave, which the compaction of rows skips. A merged
 * file is purged with its oldest marker, so only files of nearly the same age are merged.
 */
final class MarkerCompactor {
  private static final int FAN_IN = 8;
  private static final int MAX_INPUT_ROW_COUNT = 1 << 18;

  private final Table table;
  private final FileStores fileStores;
  private final WriterOptions options;

  private record Tier(Partition partition, long ageWindow, int sizeClass) {}

  MarkerCompactor(Table table, FileStores fileStores, WriterOptions options) {
    this.table = table;
    this.fileStores = fileStores;
    this.options = options;
  }

  /** Merges the full tiers of {@code partitions}. It writes nothing if there is none. */
  void compactPartitions(List<Partition> partitions) {
    Predicate predicate =
        PartitionPredicates.matchPartitions(table.getDefinition().getSchema(), partitions);
    if (planMerges(table.getDefinition(), table.getSnapshot().scanFiles(predicate)).isEmpty()) {
      return;
    }
    try (Transaction transaction = table.beginTransaction(MarkerCopier.getLeaseTimeout(table))) {
      List<List<DataFile>> merges =
          planMerges(transaction.getDefinition(), transaction.scanFilesForCompaction(predicate));
      if (!merges.isEmpty()) {
        var copier = new MarkerCopier(transaction, table.getObjectStore(), fileStores);
        merges.forEach(inputs -> copier.copyKeys(inputs, options));
        copier.commitCopies();
      }
    }
  }

  private List<List<DataFile>> planMerges(TableDefinition definition, List<DataFile> files) {
    Optional<PrimaryKey> key = definition.findPrimaryKey();
    List<DataFile> candidates =
        files.stream()
            .filter(file -> key.isPresent() && MarkerFiles.holdsMarkersOf(file, key.get()))
            .filter(file -> file.getPartition().getSpec().equals(definition.getPartitionSpec()))
            .filter(file -> !MarkerFiles.holdsDigests(file))
            .filter(file -> file.getPhysicalRowCount() < MAX_INPUT_ROW_COUNT)
            .toList();
    if (candidates.size() < FAN_IN) {
      return List.of();
    }
    ToLongFunction<Instant> ageWindows =
        MarkerCopier.loadAgeWindows(table.getObjectStore(), definition);
    // The lifetime of a merged file counts from the merge, so only recent files may be merged.
    long currentWindow = ageWindows.applyAsLong(table.getClock().instant());
    return candidates.stream()
        .filter(
            file -> ageWindows.applyAsLong(MarkerTimes.getRecordedTime(file)) >= currentWindow - 1)
        .collect(
            Collectors.groupingBy(
                file ->
                    new Tier(
                        file.getPartition(),
                        ageWindows.applyAsLong(MarkerTimes.getRecordedTime(file)),
                        computeSizeClass(file.getPhysicalRowCount()))))
        .values()
        .stream()
        .flatMap(tier -> Lists.partition(tier, FAN_IN).stream())
        .filter(inputs -> inputs.size() == FAN_IN)
        .toList();
  }

  private static int computeSizeClass(long rowCount) {
    return rowCount < FAN_IN * FAN_IN * FAN_IN ? 0 : 1 + computeSizeClass(rowCount / FAN_IN);
  }
}
