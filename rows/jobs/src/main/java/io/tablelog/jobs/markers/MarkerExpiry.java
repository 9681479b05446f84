package io.tablelog.jobs.markers;

import com.google.common.collect.Streams;
import io.tablelog.client.Transaction;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.MarkerFiles;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.PrimaryKey;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.parquet.batch.LongVector;
import io.tablelog.parquet.batch.RowBatch;
import io.tablelog.parquet.deletion.DeletionVectorWriter;
import io.tablelog.parquet.read.DataFileReader;
import io.tablelog.parquet.read.TableReader;
import io.tablelog.parquet.store.DamagedObjectException;
import io.tablelog.parquet.store.Transfers;
import io.tablelog.storage.ObjectNotFoundException;
import io.tablelog.storage.ObjectStore;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.roaringbitmap.RoaringBitmap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Raises the {@link InsertBounds insert bound} in the compaction that removes expired markers. */
public final class MarkerExpiry {
  private static final Logger LOG = LoggerFactory.getLogger(MarkerExpiry.class);

  /** The digests of keys are never negative. */
  private static final long BOUND_DIGEST = -1;

  private static final int CONCURRENT_FILE_COUNT = 32;

  private final Transaction transaction;
  private final ObjectStore store;
  private final TableReader reader;
  private final Instant now;

  /** By path, a marker file's highest value that is not in the future. */
  private final Map<String, Long> highestValues = new HashMap<>();

  /** The files that a compaction removes and adds. */
  public record Edits(List<DataFile> removed, List<DataFile> added) {}

  public MarkerExpiry(Transaction transaction, ObjectStore store, TableReader reader, Instant now) {
    this.transaction = transaction;
    this.store = store;
    this.reader = reader;
    this.now = now;
  }

  /** Returns the edits of one attempt, with those of the bound if its markers raise that. */
  public Edits addBound(List<DataFile> removed, List<DataFile> added) {
    TableDefinition definition = transaction.getDefinition();
    PrimaryKey key = definition.findPrimaryKey().orElse(null);
    Field column = key == null ? null : key.findSequenceField(definition.getSchema()).orElse(null);
    if (key == null || column == null || !isTime(column)) {
      return new Edits(removed, added);
    }
    long bound =
        findHighestValue(
            removed.stream().filter(file -> MarkerFiles.holdsMarkersOf(file, key)).toList(),
            column);
    if (bound == InsertBounds.NO_BOUND) {
      return new Edits(removed, added);
    }
    List<DataFile> boundFiles =
        transaction.scanFilesForCompaction(MarkerWriter.matchDigestFiles(definition)).stream()
            .filter(file -> MarkerFiles.holdsBound(file) && MarkerFiles.holdsMarkersOf(file, key))
            .toList();
    if (boundFiles.stream().anyMatch(file -> MarkerFiles.getBound(file) >= bound)) {
      return new Edits(removed, added);
    }
    return new Edits(
        Streams.concat(removed.stream(), boundFiles.stream()).toList(),
        Streams.concat(added.stream(), writeBound(definition, key, bound).stream()).toList());
  }

  private static boolean isTime(Field column) {
    return column.type() == PrimitiveType.DATE
        || column.type() == PrimitiveType.TIMESTAMP
        || column.type() == PrimitiveType.TIMESTAMP_NTZ;
  }

  private long findHighestValue(List<DataFile> files, Field column) {
    List<DataFile> unread =
        files.stream().filter(file -> !highestValues.containsKey(file.getPhysicalPath())).toList();
    Streams.forEachPair(
        unread.stream().map(DataFile::getPhysicalPath),
        Transfers.runOnThreads(
            unread, CONCURRENT_FILE_COUNT, file -> readHighestValue(file, column))
            .stream(),
        highestValues::put);
    return files.stream()
        .mapToLong(
            file -> highestValues.getOrDefault(file.getPhysicalPath(), InsertBounds.NO_BOUND))
        .max()
        .orElse(InsertBounds.NO_BOUND);
  }

  /** A value in the future, such as a delete's 9999-12-31, would refuse every insert. */
  private long readHighestValue(DataFile file, Field column) {
    long currentValue =
        column.type() == PrimitiveType.DATE
            ? LocalDate.ofInstant(now, ZoneOffset.UTC).toEpochDay()
            : TimeUnit.MILLISECONDS.toMicros(now.toEpochMilli());
    long highestValue = InsertBounds.NO_BOUND;
    try {
      DataFileReader rows =
          Transfers.awaitResult(
              reader.openFile(
                  file,
                  List.of(MarkerFiles.holdsDigests(file) ? KeyDigests.COLUMNS.get(1) : column),
                  RoaringBitmap.bitmapOfRange(0, file.getPhysicalRowCount())));
      for (RowBatch batch = rows.readBatch(); batch != null; batch = rows.readBatch()) {
        LongVector values = (LongVector) batch.getColumn(0);
        for (int index = 0; index < batch.getRowCount(); index++) {
          if (values.getLong(index) <= currentValue) {
            highestValue = Math.max(highestValue, values.getLong(index));
          }
        }
      }
    } catch (DamagedObjectException | ObjectNotFoundException failure) {
      // Keeping the file would break the erasure deadline, and fail the upserts of its keys.
      LOG.warn("Unreadable delete markers expire without raising the insert bound", failure);
    }
    return highestValue;
  }

  private List<DataFile> writeBound(TableDefinition definition, PrimaryKey key, long bound) {
    var allocator = transaction.getFileAllocator();
    try (var markers =
        MarkerWriter.createForDigests(
            definition,
            store,
            () -> MarkerFiles.deriveBoundPath(allocator.allocatePath(), key, bound))) {
      markers.writeDigest(BOUND_DIGEST, bound);
      var vectors = new DeletionVectorWriter(store, allocator::allocateVectorPath);
      List<DataFile> files = markers.finishFiles(vectors, now.toEpochMilli());
      Transfers.awaitResult(vectors.uploadVectors());
      return files;
    }
  }
}
