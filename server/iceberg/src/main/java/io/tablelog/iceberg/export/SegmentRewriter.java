package io.tablelog.iceberg.export;

import com.google.protobuf.ByteString;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.Partition;
import io.tablelog.core.file.StatisticsSelection;
import io.tablelog.core.format.ExportSegment;
import io.tablelog.core.format.TableHeader;
import io.tablelog.core.index.FilePage;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.schema.PartitionSpec;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Predicate;

/**
 * Brings segments to one version, by reading their key ranges from that version's file index. The
 * index is sorted by partition, so a segment holds all files of a few adjacent partitions. Blocks.
 */
final class SegmentRewriter {
  static final int MIN_TARGET_FILE_COUNT = 500;

  /** A partition with more files than this many targets is split. */
  private static final int MAX_SIZE_RATIO = 4;

  private static final int CONCURRENCY = 32;
  private static final int ESTIMATED_FILE_BYTE_COUNT = 128;
  private static final int MAX_PAGE_BYTE_COUNT = 2 << 20;

  /**
   * The keys from {@code firstKey} up to {@code endKey}, or all later ones if that is empty.
   *
   * @param previous the segment whose manifests may be reused
   */
  private record KeyRange(ByteString firstKey, ByteString endKey, ExportSegment previous) {}

  private final ExportedTable table;
  private final long version;
  private final StatisticsSelection statistics;
  private final SegmentWriter writer;
  private final Executor scanners;
  private final int targetFileCount;
  private final Set<Partition> hotPartitions;

  /** Each of {@code hotPartitions} gets segments of its own. */
  SegmentRewriter(
      ExportedTable table,
      TableHeader header,
      StatisticsSelection statistics,
      SegmentWriter writer,
      Set<Partition> hotPartitions) {
    this.hotPartitions = hotPartitions;
    this.table = table;
    this.version = header.getVersion();
    this.statistics = statistics;
    this.writer = writer;
    this.scanners = table.resources().threads().scanners();
    this.targetFileCount = computeTargetFileCount(header.getFileCount());
  }

  /** A reader of one partition parses the manifest list and one segment. This minimizes the sum. */
  static int computeTargetFileCount(long tableFileCount) {
    return Math.max(MIN_TARGET_FILE_COUNT, (int) Math.sqrt((double) tableFileCount));
  }

  List<ExportSegment> writeAll() {
    return writeRange(
        new KeyRange(ByteString.EMPTY, ByteString.EMPTY, ExportSegment.getDefaultInstance()),
        targetFileCount);
  }

  /**
   * Replaces each of the segments at {@code changedIndexes} by any number of new ones.
   *
   * @param joinsSegments whether to also replace adjacent small segments that are unchanged by one
   */
  List<ExportSegment> rewriteSegments(
      List<ExportSegment> segments, BitSet changedIndexes, boolean joinsSegments) {
    List<List<ExportSegment>> results = new ArrayList<>();
    List<Runnable> rewrites = new ArrayList<>();
    for (int start = 0, end; start < segments.size(); start = end) {
      end = joinsSegments ? findEndOfJoin(segments, changedIndexes, start) : start + 1;
      int resultIndex = results.size();
      results.add(segments.subList(start, end));
      KeyRange range = getRange(segments, start, end);
      if (changedIndexes.get(start)) {
        rewrites.add(() -> results.set(resultIndex, updateRange(range)));
      } else if (end > start + 1) {
        rewrites.add(() -> results.set(resultIndex, writeRange(range, targetFileCount)));
      }
    }
    Futures.mapConcurrently(
            rewrites, CONCURRENCY, task -> CompletableFuture.runAsync(task, scanners))
        .join();
    return results.stream().flatMap(List::stream).toList();
  }

  private int findEndOfJoin(List<ExportSegment> segments, BitSet changedIndexes, int start) {
    int end = start;
    for (long fileCount = 0; end < segments.size(); end++) {
      fileCount += segments.get(end).getData().getFileCount();
      if (fileCount > targetFileCount || changedIndexes.get(end)) {
        break;
      }
    }
    return Math.max(end, start + 1);
  }

  private static KeyRange getRange(List<ExportSegment> segments, int start, int end) {
    return new KeyRange(
        start == 0 ? ByteString.EMPTY : segments.get(start).getFirstKey(),
        end == segments.size() ? ByteString.EMPTY : segments.get(end).getFirstKey(),
        segments.get(start));
  }

  /** Reads the range without statistics first, which suffices if at most its vectors changed. */
  private List<ExportSegment> updateRange(KeyRange range) {
    ExportSegment previous = range.previous();
    List<DataFile> files = new ArrayList<>();
    scanRange(
        range,
        StatisticsSelection.NONE,
        page -> {
          files.addAll(page);
          return files.size() <= previous.getData().getFileCount();
        });
    if (!files.isEmpty() && SegmentWriter.hasDataFiles(previous.getData(), files)) {
      return List.of(writer.writeSegment(files, previous));
    }
    // Dashboards mostly read the partitions that streams append to, so those get small manifests.
    boolean isGrowing = files.size() > previous.getData().getFileCount();
    return writeRange(range, isGrowing ? MIN_TARGET_FILE_COUNT : targetFileCount);
  }

  private List<ExportSegment> writeRange(KeyRange range, int minFileCount) {
    List<CompletableFuture<ExportSegment>> segments = new ArrayList<>();
    List<DataFile> buffer = new ArrayList<>();
    ByteString[] firstKey = {range.firstKey()};
    scanRange(
        range,
        statistics,
        page -> {
          buffer.addAll(page);
          for (int count = findSplitIndex(buffer, minFileCount);
              count > 0;
              count = findSplitIndex(buffer, minFileCount)) {
            ByteString nextKey = getBoundary(buffer.get(count - 1), buffer.get(count));
            moveToSegment(buffer.subList(0, count), firstKey[0], range, segments);
            firstKey[0] = nextKey;
          }
          return true;
        });
    if (!buffer.isEmpty()) {
      moveToSegment(buffer, firstKey[0], range, segments);
    }
    return Futures.collectResults(segments).join();
  }

  /**
   * Returns the size of the first segment in {@code files}, or 0 if too few would remain. A
   * manifest has one partition specification.
   */
  private int findSplitIndex(List<DataFile> files, int minFileCount) {
    if (files.isEmpty()) {
      return 0;
    }
    Partition partition = files.get(0).getPartition();
    PartitionSpec spec = partition.getSpec();
    for (int index = 1; index < files.size(); index++) {
      DataFile file = files.get(index);
      boolean hasEnoughFiles = index >= minFileCount && index <= files.size() - minFileCount / 2;
      boolean startsPartition = !file.isInPartition(partition);
      boolean endsHotPartition = startsPartition && hotPartitions.contains(partition);
      if (startsPartition) {
        partition = file.getPartition();
      }
      if (!file.hasPartitionSpec(spec)
          || endsHotPartition
          || (startsPartition && hotPartitions.contains(partition))
          || (hasEnoughFiles && (index == MAX_SIZE_RATIO * targetFileCount || startsPartition))) {
        return index;
      }
    }
    return 0;
  }

  /** A segment that starts with a partition also gets that partition's later files. */
  private static ByteString getBoundary(DataFile last, DataFile next) {
    return next.isInPartition(last.getPartition())
        ? ByteString.copyFrom(next.getSortKey())
        : getPartitionKey(next);
  }

  private static ByteString getPartitionKey(DataFile file) {
    return ByteString.copyFrom(
        file.getSortKey(), 0, file.getPartition().toSortKeyPrefix().length + 1);
  }

  private void moveToSegment(
      List<DataFile> buffer,
      ByteString firstKey,
      KeyRange range,
      List<CompletableFuture<ExportSegment>> segments) {
    List<DataFile> files = List.copyOf(buffer);
    buffer.clear();
    if (segments.size() >= CONCURRENCY) {
      segments.get(segments.size() - CONCURRENCY).join();
    }
    ExportSegment previous =
        range.previous().toBuilder()
            .setFirstKey(firstKey)
            .setHotPartition(
                hotPartitions.contains(files.get(0).getPartition())
                    ? getPartitionKey(files.get(0))
                    : ByteString.EMPTY)
            .build();
    segments.add(
        CompletableFuture.supplyAsync(() -> writer.writeSegment(files, previous), scanners));
  }

  /** Passes pages of growing size to {@code visitor}, for as long as it returns true. */
  private void scanRange(
      KeyRange range, StatisticsSelection selection, Predicate<List<DataFile>> visitor) {
    byte[] endKey = range.endKey().toByteArray();
    ByteString token = range.firstKey();
    for (int byteCount = targetFileCount * ESTIMATED_FILE_BYTE_COUNT;
        ;
        byteCount = Math.min(2 * byteCount, MAX_PAGE_BYTE_COUNT)) {
      FilePage page = table.readFiles(version, selection, token, byteCount);
      List<DataFile> files =
          page.files().stream()
              .takeWhile(file -> endKey.length == 0 || file.compareToKey(endKey) < 0)
              .toList();
      token = page.resumeToken();
      if (!visitor.test(files) || token.isEmpty() || files.size() < page.files().size()) {
        return;
      }
    }
  }
}
