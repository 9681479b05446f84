package io.tablelog.planner.task;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.primitives.ImmutableIntArray;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.Field;
import io.tablelog.parquet.batch.LongVector;
import io.tablelog.parquet.batch.RowBatch;
import io.tablelog.parquet.format.RowLineage;
import io.tablelog.parquet.read.DataFileReader;
import io.tablelog.parquet.read.TableReader;
import io.tablelog.planner.engine.TargetFile;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.roaringbitmap.RoaringBitmap;

/**
 * Follows rows that compaction or another statement's rewrite moved to other files. A row that has
 * the same id and the same version of its last update has the same values, so it keeps its action
 * and its output.
 */
final class MovedRows {
  private static final List<Field> COLUMNS = List.of(RowLineage.ROW_ID, RowLineage.UPDATE_VERSION);

  private final List<ExaminedFile> oldFiles;

  /** A hash table by row id, with open addressing. A slot is free if its version is 0. */
  private final long[] rowIds;

  private final long[] versions;
  private final int[] fileIndexes;
  private final int[] positions;

  /** The remembered source index of each row, or -1. */
  private final int[] sourceIndexes;

  /** The rows of a new file that came from old files, and their slots in the same order. */
  record Arrivals(RoaringBitmap positions, ImmutableIntArray slots) {
    static Arrivals createEmpty() {
      return new Arrivals(new RoaringBitmap(), ImmutableIntArray.of());
    }
  }

  private interface LineageConsumer {
    void acceptRow(int position, long rowId, long version);
  }

  /** Indexes the vanished rows of {@code oldFiles} whose actions are still valid. */
  MovedRows(TableReader reader, List<ExaminedFile> oldFiles) {
    this.oldFiles = oldFiles;
    int rowCount = oldFiles.stream().mapToInt(file -> file.vanished.getCardinality()).sum();
    int slotCount = rowCount + rowCount / 2 + 1;
    rowIds = new long[slotCount];
    versions = new long[slotCount];
    fileIndexes = new int[slotCount];
    positions = new int[slotCount];
    sourceIndexes = new int[slotCount];
    Map<DataFile, RoaringBitmap> vanished = new LinkedHashMap<>();
    oldFiles.forEach(
        file ->
            vanished.put(
                file.change.getFile(), RoaringBitmap.andNot(file.vanished, file.outdated)));
    Iterator<DataFileReader> readers =
        reader.openFiles(
            List.copyOf(vanished.keySet()), COLUMNS, file -> requireNonNull(vanished.get(file)));
    for (int index = 0; readers.hasNext(); index++) {
      int fileIndex = index;
      MatchedSources.Cursor sources = oldFiles.get(index).change.actions().sources().openCursor();
      readLineage(
          readers.next(),
          (position, rowId, version) -> {
            int slot = findSlot(rowId);
            rowIds[slot] = rowId;
            versions[slot] = version;
            fileIndexes[slot] = fileIndex;
            positions[slot] = position;
            sourceIndexes[slot] = sources.findSourceIndex(position);
          });
    }
  }

  /** Finds those of the rows at {@code candidates} that came from an old file. Thread-safe. */
  Arrivals findArrivals(TargetFile file, RoaringBitmap candidates) {
    if (oldFiles.isEmpty()) {
      return Arrivals.createEmpty();
    }
    RoaringBitmap arrived = new RoaringBitmap();
    ImmutableIntArray.Builder slots = ImmutableIntArray.builder();
    readLineage(
        file.openRows(COLUMNS, candidates),
        (position, rowId, version) -> {
          int slot = findSlot(rowId);
          if (versions[slot] == version) {
            arrived.add(position);
            slots.add(slot);
          }
        });
    return new Arrivals(arrived, slots.build());
  }

  /** Moves the actions of {@code arrivals} from their old files to {@code newFile}. */
  void moveActions(Arrivals arrivals, ExaminedFile newFile) {
    int[] newPositions = arrivals.positions().toArray();
    // For each old file: its positions, in the high half, with their indexes among the arrivals.
    Map<Integer, LongStream.Builder> movesByFile = new TreeMap<>();
    for (int index = 0; index < newPositions.length; index++) {
      int slot = arrivals.slots().get(index);
      ExaminedFile oldFile = oldFiles.get(fileIndexes[slot]);
      checkState(
          oldFile.vanished.checkedRemove(positions[slot]),
          "Two live rows have rowId=%s",
          rowIds[slot]);
      if (sourceIndexes[slot] >= 0) {
        newFile.sources.acceptMatch(newPositions[index], sourceIndexes[slot]);
      }
      if (oldFile.matched.contains(positions[slot])) {
        newFile.matched.add(newPositions[index]);
      }
      if (oldFile.changed.contains(positions[slot])) {
        newFile.changed.add(newPositions[index]);
        movesByFile
            .computeIfAbsent(fileIndexes[slot], unused -> LongStream.builder())
            .add(((long) positions[slot] << 32) | index);
      }
    }
    String[] outputPaths = new String[newPositions.length];
    int[] outputPositions = new int[newPositions.length];
    movesByFile.forEach(
        (fileIndex, builder) -> {
          long[] moves = builder.build().sorted().toArray();
          int[] oldPositions = Arrays.stream(moves).mapToInt(move -> (int) (move >> 32)).toArray();
          OutputSegment.findOutputs(
              oldFiles.get(fileIndex).segments,
              RoaringBitmap.bitmapOf(oldPositions),
              (origin, path, position) -> {
                int index = (int) moves[Arrays.binarySearch(oldPositions, origin)];
                outputPaths[index] = path;
                outputPositions[index] = position;
              });
        });
    newFile.segments.addAll(createSegments(newPositions, outputPaths, outputPositions));
  }

  /** Groups outputs by file. The path of a row that was deleted, and not updated, is null. */
  private static List<OutputSegment> createSegments(
      int[] origins, String[] paths, int[] outputPositions) {
    Map<String, RoaringBitmap> indexesByPath = new TreeMap<>();
    for (int index = 0; index < origins.length; index++) {
      if (paths[index] != null) {
        indexesByPath.computeIfAbsent(paths[index], unused -> new RoaringBitmap()).add(index);
      }
    }
    List<OutputSegment> segments = new ArrayList<>();
    indexesByPath.forEach(
        (path, indexes) ->
            segments.add(
                OutputSegment.ofScatteredRows(
                    path,
                    RoaringBitmap.bitmapOf(indexes.stream().map(index -> origins[index]).toArray()),
                    indexes.stream().map(index -> outputPositions[index]).toArray())));
    return segments;
  }

  private int findSlot(long rowId) {
    int slot = (int) ((((rowId * 0x9E3779B97F4A7C15L) >>> 32) * rowIds.length) >>> 32);
    while (versions[slot] != 0 && rowIds[slot] != rowId) {
      slot = slot + 1 == rowIds.length ? 0 : slot + 1;
    }
    return slot;
  }

  /** Omits rows without lineage, which a table has while its upgrade is unfinished. */
  private static void readLineage(DataFileReader reader, LineageConsumer consumer) {
    for (RowBatch batch = reader.readBatch(); batch != null; batch = reader.readBatch()) {
      LongVector ids = (LongVector) batch.getColumn(0);
      LongVector versions = (LongVector) batch.getColumn(1);
      for (int row = 0; row < batch.getRowCount(); row++) {
        if (!ids.isNull(row) && !versions.isNull(row)) {
          consumer.acceptRow(reader.getPosition(row), ids.getLong(row), versions.getLong(row));
        }
      }
    }
  }
}
