package io.tablelog.sequencer.index;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.base.Stopwatch;
import com.google.common.primitives.ImmutableIntArray;
import com.google.common.util.concurrent.MoreExecutors;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.runtime.Futures;
import io.tablelog.jobs.FileGroups;
import io.tablelog.parquet.batch.RowBatch;
import io.tablelog.parquet.deletion.DeletedPositions;
import io.tablelog.parquet.read.DataFileReader;
import io.tablelog.parquet.read.OpenedFile;
import io.tablelog.parquet.read.PageBounds;
import io.tablelog.parquet.read.TableReader;
import io.tablelog.parquet.store.Transfers;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** The cached segments of one file, which it loads when a key first needs them. Thread-safe. */
final class IndexedFile {
  private static final int OVERHEAD_BYTE_COUNT = 1024;
  private static final int RANGE_BYTE_COUNT = 192;

  /** Fewer probes take less time than waking another thread. */
  private static final int MIN_PARALLEL_KEY_COUNT = 512;

  /** A range of the layout. The file's lock guards its mutable fields. */
  private static final class Slot {
    final PageBounds range;
    @Nullable CompletableFuture<KeySegment> segment;
    long reservedByteCount;
    long lastSearchNumber;

    Slot(PageBounds range) {
      this.range = range;
    }
  }

  private record Load(Slot slot, CompletableFuture<KeySegment> segment) {}

  private final DataFile file;
  private final IndexedColumns columns;
  private final IndexMemory memory;
  private final Stopwatch age = Stopwatch.createStarted();

  /** Recent vectors, whose parts a later one probably shares. */
  volatile DeletedPositions readPositions = DeletedPositions.NONE;

  volatile DeletedPositions writtenPositions = DeletedPositions.NONE;

  /** The highest version that is known to have the file, or 0. */
  volatile long lastSeenVersion;

  private List<Slot> slots = List.of();
  private int keyColumn;
  private long reservedByteCount;
  private long lastSearchNumber;
  private boolean isEvicted;

  IndexedFile(DataFile file, IndexedColumns columns, IndexMemory memory) {
    // A scanned description would keep the scan's whole list in memory.
    this.file = DataFile.fromBytes(file.toBytes());
    this.columns = columns;
    this.memory = memory;
  }

  DataFile getFile() {
    return file;
  }

  List<DeletedPositions> listKnownPositions() {
    return List.of(readPositions, writtenPositions);
  }

  Duration getAge() {
    return age.elapsed();
  }

  /** A restore may renumber a file's rows, and an imported path may be reused for other rows. */
  synchronized boolean isValidFor(DataFile current, IndexedColumns currentColumns) {
    OptionalLong firstRowId = file.getAttributes().firstRowId();
    return !isEvicted
        && columns.equals(currentColumns)
        && file.getByteCount() == current.getByteCount()
        && (firstRowId.equals(current.getAttributes().firstRowId())
            || (firstRowId.isEmpty() && file.findUpload() != null));
  }

  /**
   * Yields the rows of {@code keys} that are not in {@code excluded}. Reads on {@code executor}.
   *
   * @param keys null to load all segments
   */
  CompletableFuture<List<KeySegment.Match>> findMatches(
      @Nullable KeySelection keys,
      DeletedPositions excluded,
      long searchNumber,
      TableReader reader,
      Executor executor) {
    synchronized (this) {
      lastSearchNumber = searchNumber;
      Map<Slot, ImmutableIntArray> selected = selectSlots(keys);
      if (!slots.isEmpty() && selected.keySet().stream().allMatch(slot -> slot.segment != null)) {
        return probeSlots(selected, keys, excluded, executor);
      }
    }
    return completedFuture(file)
        .thenComposeAsync(unused -> loadAndProbe(keys, excluded, reader, executor), executor);
  }

  /** Frees the segments that no search from {@code searchNumber} on has used. */
  synchronized void evictSegments(long searchNumber) {
    for (Slot slot : slots) {
      if (slot.reservedByteCount > 0 && slot.lastSearchNumber < searchNumber) {
        memory.releaseBytes(slot.reservedByteCount);
        slot.reservedByteCount = 0;
        slot.segment = null;
      }
    }
    if (lastSearchNumber < searchNumber) {
      memory.releaseBytes(reservedByteCount);
      reservedByteCount = 0;
      isEvicted = true;
    }
  }

  void evictFile() {
    evictSegments(Long.MAX_VALUE);
  }

  synchronized boolean isEvicted() {
    return isEvicted;
  }

  private Map<Slot, ImmutableIntArray> selectSlots(@Nullable KeySelection keys) {
    Map<Slot, ImmutableIntArray> selected = new LinkedHashMap<>();
    for (Slot slot : slots) {
      ImmutableIntArray keyNumbers =
          keys == null ? ImmutableIntArray.of() : keys.selectKeys(keyColumn, slot.range);
      if (keys == null || !keyNumbers.isEmpty()) {
        slot.lastSearchNumber = lastSearchNumber;
        selected.put(slot, keyNumbers);
      }
    }
    return selected;
  }

  /** The result keeps no segment, so those that exceed the memory are freed one by one. */
  private static CompletableFuture<List<KeySegment.Match>> probeSlots(
      Map<Slot, ImmutableIntArray> selected,
      @Nullable KeySelection keys,
      DeletedPositions excluded,
      Executor executor) {
    List<CompletableFuture<List<KeySegment.Match>>> probes = new ArrayList<>();
    selected.forEach(
        (slot, keyNumbers) ->
            probes.add(
                requireNonNull(slot.segment)
                    .thenApplyAsync(
                        segment ->
                            keys == null
                                ? List.of()
                                : segment.findMatches(keys.getKeys(), keyNumbers, excluded),
                        keyNumbers.length() < MIN_PARALLEL_KEY_COUNT
                            ? MoreExecutors.directExecutor()
                            : executor)));
    return Futures.collectResults(probes)
        .thenApply(lists -> lists.stream().flatMap(List::stream).toList());
  }

  private CompletableFuture<List<KeySegment.Match>> loadAndProbe(
      @Nullable KeySelection keys,
      DeletedPositions excluded,
      TableReader reader,
      Executor executor) {
    OpenedFile opened = Transfers.awaitResult(reader.readFooter(file));
    if (!hasLayout()) {
      setLayout(FileLayout.readLayout(reader.getDefinition(), opened, columns.getKeyFields()));
    }
    List<Load> loads = new ArrayList<>();
    CompletableFuture<List<KeySegment.Match>> matches;
    synchronized (this) {
      Map<Slot, ImmutableIntArray> selected = selectSlots(keys);
      for (Slot slot : selected.keySet()) {
        if (slot.segment == null) {
          slot.segment = new CompletableFuture<>();
          loads.add(new Load(slot, slot.segment));
        }
      }
      matches = probeSlots(selected, keys, excluded, MoreExecutors.directExecutor());
    }
    var tasks =
        FileGroups.splitByWeight(
            loads, load -> load.slot().range.getRowCount(), FileLayout.MAX_RANGE_ROW_COUNT);
    for (List<Load> task : tasks) {
      Queue<Load> queue = new ArrayDeque<>(task);
      // A queued task would keep all bytes of a small file.
      (tasks.size() == 1 ? MoreExecutors.directExecutor() : executor)
          .execute(() -> loadSegments(reader, opened, queue));
    }
    return matches;
  }

  private synchronized boolean hasLayout() {
    return !slots.isEmpty();
  }

  private synchronized void setLayout(FileLayout layout) {
    if (slots.isEmpty()) {
      keyColumn = layout.keyColumn();
      slots = layout.ranges().stream().map(Slot::new).toList();
      // This covers a vector with one bit for each row.
      long byteCount =
          OVERHEAD_BYTE_COUNT
              + (long) RANGE_BYTE_COUNT * slots.size()
              + file.getPhysicalRowCount() / Byte.SIZE;
      isEvicted = isEvicted || !memory.tryReserveBytes(byteCount);
      reservedByteCount = isEvicted ? 0 : byteCount;
    }
  }

  /** Reads the ascending ranges of {@code loads} together, so that close ones share requests. */
  private void loadSegments(TableReader reader, OpenedFile opened, Queue<Load> loads) {
    try {
      RoaringBitmap positions = new RoaringBitmap();
      loads.forEach(
          load -> positions.add((long) load.slot().range.start(), (long) load.slot().range.end()));
      DataFileReader rows = reader.openRows(opened, columns.fields(), positions);
      RowBatch batch = requireNonNull(rows.readBatch());
      int rowIndex = 0;
      for (; !loads.isEmpty(); loads.remove()) {
        var segment = new KeySegment.Builder(columns, loads.element().slot().range);
        rowIndex = segment.addRows(batch, rowIndex);
        while (!segment.isComplete()) {
          batch = requireNonNull(rows.readBatch());
          rowIndex = segment.addRows(batch, 0);
        }
        finishLoad(loads.element(), segment.build());
      }
    } catch (RuntimeException | Error failure) {
      synchronized (this) {
        loads.forEach(load -> load.slot().segment = null);
      }
      loads.forEach(load -> load.segment().completeExceptionally(failure));
    }
  }

  private void finishLoad(Load load, KeySegment segment) {
    synchronized (this) {
      if (!isEvicted && memory.tryReserveBytes(segment.getByteCount())) {
        load.slot().reservedByteCount = segment.getByteCount();
      } else {
        load.slot().segment = null;
      }
    }
    load.segment().complete(segment);
  }
}
