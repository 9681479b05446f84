package io.tablelog.sequencer;

import com.google.common.collect.Comparators;
import io.tablelog.client.Table;
import io.tablelog.client.Transaction;
import io.tablelog.core.cleanup.ErasureSchedule;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.TableDefinitionCodec;
import io.tablelog.jobs.markers.KeyDigests;
import io.tablelog.jobs.markers.MarkerTimes;
import io.tablelog.jobs.markers.MarkerWriter;
import io.tablelog.parquet.batch.LongVector;
import io.tablelog.parquet.batch.RowBatch;
import io.tablelog.parquet.deletion.DeletionVectorWriter;
import io.tablelog.parquet.read.TableReader;
import io.tablelog.parquet.store.FileStores;
import io.tablelog.parquet.store.Transfers;
import io.tablelog.parquet.write.WriterOptions;
import io.tablelog.sequencer.index.KeySet;
import io.tablelog.sequencer.index.StoredRow;
import io.tablelog.storage.ObjectStore;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.function.UnaryOperator;
import org.roaringbitmap.RoaringBitmap;

/** Copies the delete markers of a compaction transaction to new files. */
final class MarkerCopier {
  /** Merging shortens a marker's lifetime by at most this fraction of the table's purge age. */
  private static final int AGE_WINDOW_DIVISOR = 20;

  private static final Duration MAX_LEASE_TIMEOUT = Duration.ofMinutes(1);

  private final Transaction transaction;
  private final ObjectStore store;
  private final TableDefinition definition;
  private final TableReader reader;
  private final DeletionVectorWriter vectors;

  MarkerCopier(Transaction transaction, ObjectStore store, FileStores fileStores) {
    this.transaction = transaction;
    this.store = store;
    definition = transaction.getDefinition();
    reader = new TableReader(definition, store, fileStores);
    vectors = new DeletionVectorWriter(store, transaction.getFileAllocator()::allocateVectorPath);
  }

  /** Returns the timeout of a copy's transaction, whose pin outlasts a killed process. */
  static Duration getLeaseTimeout(Table table) {
    return Comparators.min(table.getLeaseTimeout(), MAX_LEASE_TIMEOUT);
  }

  /** A copy expires with its oldest marker, so only times with the same result may be merged. */
  static ToLongFunction<Instant> loadAgeWindows(ObjectStore store, TableDefinition definition) {
    Duration purgeAge =
        Transfers.awaitResult(
                ErasureSchedule.loadSchedule(
                    store, TableDefinitionCodec.encodeDefinition(definition)))
            .getPurgeAge();
    long windowMs = 1 + purgeAge.toMillis() / AGE_WINDOW_DIVISOR;
    return time -> time.toEpochMilli() / windowMs;
  }

  void copyKeys(List<DataFile> inputs, WriterOptions options) {
    try (var markers =
        MarkerWriter.createForKeys(definition, store, transaction.getFileAllocator(), options)) {
      copyMarkers(
          inputs,
          new KeySet(definition.getKeyFields()),
          rows -> rows,
          MarkerTimes::getRecordedTime,
          markers);
    }
  }

  void copyDigests(List<DataFile> inputs, Function<DataFile, Instant> getDeletionTime) {
    KeyDigests hasher = new KeyDigests(definition.getKeyFields());
    RowBatch digests = new RowBatch(KeyDigests.COLUMNS.subList(0, 1));
    try (var markers =
        MarkerWriter.createForDigests(definition, store, transaction.getFileAllocator())) {
      copyMarkers(
          inputs,
          new KeySet(digests.getFields()),
          rows -> {
            digests.clearRows();
            for (int index = 0; index < rows.getRowCount(); index++) {
              digests.appendRow(new Object[] {hasher.computeDigest(rows, index)});
            }
            return digests;
          },
          getDeletionTime,
          markers);
    }
  }

  void commitCopies() {
    Transfers.awaitResult(vectors.uploadVectors());
    transaction.setOperation("compact: delete markers");
    transaction.commitWithoutBatchId();
  }

  /** Keeps the highest sequence value of each of the keys that {@code getKeys} returns. */
  private void copyMarkers(
      List<DataFile> inputs,
      KeySet keys,
      UnaryOperator<RowBatch> getKeys,
      Function<DataFile, Instant> getDeletionTime,
      MarkerWriter markers) {
    List<Field> columns = ChangeBatch.listAddressColumns(definition);
    long[] sequences =
        new long[Math.toIntExact(inputs.stream().mapToLong(DataFile::getPhysicalRowCount).sum())];
    Arrays.fill(sequences, StoredRow.NO_SEQUENCE);
    reader
        .openFiles(
            inputs, columns, file -> RoaringBitmap.bitmapOfRange(0, file.getPhysicalRowCount()))
        .forEachRemaining(
            rows -> {
              for (RowBatch batch = rows.readBatch(); batch != null; batch = rows.readBatch()) {
                LongVector values = (LongVector) batch.getColumn(columns.size() - 1);
                RowBatch batchKeys = getKeys.apply(batch);
                for (int index = 0; index < batch.getRowCount(); index++) {
                  int keyNumber = keys.addKey(batchKeys, index);
                  sequences[keyNumber] = Math.max(sequences[keyNumber], values.getLong(index));
                }
              }
            });
    for (int keyNumber : keys.sortKeys()) {
      markers.writeMarker(keys.getKeys(), keyNumber, sequences[keyNumber]);
    }
    long oldestTimeMs =
        inputs.stream().map(getDeletionTime).mapToLong(Instant::toEpochMilli).min().orElseThrow();
    transaction.removeFiles(inputs);
    transaction.addFiles(markers.finishFiles(vectors, oldestTimeMs));
  }
}
