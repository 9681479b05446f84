package io.tablelog.sequencer;

import com.google.common.collect.Lists;
import io.tablelog.client.Table;
import io.tablelog.client.Transaction;
import io.tablelog.core.cleanup.ErasureSchedule;
import io.tablelog.core.expression.PartitionPredicates;
import io.tablelog.core.expression.Predicate;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.MarkerFiles;
import io.tablelog.core.file.Partition;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.PrimaryKey;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.TableDefinitionCodec;
import io.tablelog.parquet.batch.LongVector;
import io.tablelog.parquet.batch.RowBatch;
import io.tablelog.parquet.deletion.DeletionVectorWriter;
import io.tablelog.parquet.read.TableReader;
import io.tablelog.parquet.store.FileStores;
import io.tablelog.parquet.store.Transfers;
import io.tablelog.parquet.write.WriterOptions;
import io.tablelog.sequencer.index.KeySet;
import io.tablelog.sequencer.index.StoredRow;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import org.roaringbitmap.RoaringBitmap;

/**
 * Merges the small marker files that groups leave, which the compaction of rows skips. A merged
 * file is purged with its oldest marker, so only files of nearly the same age are merged.
 */
final class MarkerCompactor {
  private static final int FAN_IN = 8;
  private static final int MAX_INPUT_ROW_COUNT = 1 << 18;

  /** Merging shortens a marker's lifetime by at most this fraction of the table's purge age. */
  private static final int AGE_WINDOW_DIVISOR = 20;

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
    try (Transaction transaction = table.beginTransaction()) {
      transaction.setOperation("compact: delete markers");
      List<List<DataFile>> merges =
          planMerges(transaction.getDefinition(), transaction.scanFilesForCompaction(predicate));
      if (!merges.isEmpty()) {
        var vectors =
            new DeletionVectorWriter(
                table.getObjectStore(), transaction.getFileAllocator()::allocateVectorPath);
        merges.forEach(inputs -> mergeFiles(transaction, inputs, vectors));
        Transfers.awaitResult(vectors.uploadVectors());
        transaction.commitWithoutBatchId();
      }
    }
  }

  private List<List<DataFile>> planMerges(TableDefinition definition, List<DataFile> files) {
    Optional<PrimaryKey> key = definition.findPrimaryKey();
    List<DataFile> candidates =
        files.stream()
            .filter(file -> key.isPresent() && MarkerFiles.holdsMarkersOf(file, key.get()))
            .filter(file -> file.getPartition().getSpec().equals(definition.getPartitionSpec()))
            .filter(file -> file.getPhysicalRowCount() < MAX_INPUT_ROW_COUNT)
            .toList();
    if (candidates.size() < FAN_IN) {
      return List.of();
    }
    Duration purgeAge =
        Transfers.awaitResult(
                ErasureSchedule.loadSchedule(
                    table.getObjectStore(), TableDefinitionCodec.encodeDefinition(definition)))
            .getPurgeAge();
    long windowMs = 1 + purgeAge.toMillis() / AGE_WINDOW_DIVISOR;
    return candidates.stream()
        .collect(
            Collectors.groupingBy(
                file ->
                    new Tier(
                        file.getPartition(),
                        getDeletionTimeMs(file) / windowMs,
                        computeSizeClass(file.getPhysicalRowCount()))))
        .values()
        .stream()
        .flatMap(tier -> Lists.partition(tier, FAN_IN).stream())
        .filter(inputs -> inputs.size() == FAN_IN)
        .toList();
  }

  /** Keeps the highest sequence value of each key. */
  private void mergeFiles(
      Transaction transaction, List<DataFile> inputs, DeletionVectorWriter vectors) {
    TableDefinition definition = transaction.getDefinition();
    List<Field> columns = ChangeBatch.listAddressColumns(definition);
    KeySet keys = new KeySet(definition.getKeyFields());
    long[] sequences =
        new long[Math.toIntExact(inputs.stream().mapToLong(DataFile::getPhysicalRowCount).sum())];
    Arrays.fill(sequences, StoredRow.NO_SEQUENCE);
    new TableReader(definition, table.getObjectStore(), fileStores)
        .openFiles(
            inputs, columns, file -> RoaringBitmap.bitmapOfRange(0, file.getPhysicalRowCount()))
        .forEachRemaining(
            rows -> {
              for (RowBatch batch = rows.readBatch(); batch != null; batch = rows.readBatch()) {
                LongVector values = (LongVector) batch.getColumn(columns.size() - 1);
                for (int index = 0; index < batch.getRowCount(); index++) {
                  int keyNumber = keys.addKey(batch, index);
                  sequences[keyNumber] = Math.max(sequences[keyNumber], values.getLong(index));
                }
              }
            });
    try (var markers =
        new MarkerWriter(
            definition, table.getObjectStore(), transaction.getFileAllocator(), options)) {
      for (int keyNumber = 0; keyNumber < keys.getKeyCount(); keyNumber++) {
        markers.writeMarker(keys, keyNumber, sequences[keyNumber]);
      }
      long oldestTimeMs =
          inputs.stream().mapToLong(MarkerCompactor::getDeletionTimeMs).min().orElseThrow();
      transaction.removeFiles(inputs);
      transaction.addFiles(markers.finishFiles(vectors, oldestTimeMs));
    }
  }

  private static long getDeletionTimeMs(DataFile file) {
    return file.findDeletionVector().orElseThrow().oldestDeletionTimeMs();
  }

  private static int computeSizeClass(long rowCount) {
    return rowCount < FAN_IN * FAN_IN * FAN_IN ? 0 : 1 + computeSizeClass(rowCount / FAN_IN);
  }
}
