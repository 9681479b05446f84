package io.tablelog.core.index;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.tablelog.core.file.ColumnStatistics;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.FileList;
import io.tablelog.core.file.FileSequence;
import io.tablelog.core.file.PackedFiles;
import io.tablelog.core.file.StatisticsColumn;
import io.tablelog.core.file.StatisticsColumns;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An immutable, sorted multiset of files. It is split into small blocks, because the G1 collector
 * rounds a large array up to whole regions, which can double its memory.
 */
final class SortedFiles {
  static final SortedFiles EMPTY = new SortedFiles(List.of());

  private final List<FileSequence> blocks;
  private final int[] startIndexes;
  private final int byteCount;
  private final KeySamples keySamples;
  private final StatisticsColumns statistics;

  /** Wraps non-empty {@code blocks}, whose concatenation is sorted. */
  SortedFiles(List<? extends FileSequence> blocks) {
    this.blocks = List.copyOf(blocks);
    startIndexes = new int[blocks.size() + 1];
    int total = 0;
    for (int block = 0; block < blocks.size(); block++) {
      startIndexes[block + 1] = startIndexes[block] + blocks.get(block).size();
      total = Math.addExact(total, blocks.get(block).getEncodedByteCount());
    }
    byteCount = total;
    statistics = StatisticsColumns.NONE;
    keySamples = new KeySamples(getFileCount(), this::getFile);
  }

  private SortedFiles(SortedFiles files, StatisticsColumns statistics) {
    this.blocks = files.blocks;
    this.startIndexes = files.startIndexes;
    this.byteCount = files.byteCount;
    this.keySamples = files.keySamples;
    this.statistics = statistics;
  }

  /** Returns a view in which {@link #describeFile} and {@link #createInput} add {@code columns}. */
  SortedFiles withStatistics(StatisticsColumns columns) {
    return new SortedFiles(this, columns);
  }

  /** Returns a view that unpacks a packed block on each access. */
  List<FileList> getBlocks() {
    return Lists.transform(blocks, block -> block.subList(0, block.size()));
  }

  /** Returns the same files in less memory. */
  SortedFiles packFiles() {
    return new SortedFiles(getBlocks().stream().map(PackedFiles::new).toList());
  }

  /** Returns each file's statistics of {@code fieldId}, or null for a file that has none. */
  List<@Nullable ColumnStatistics> listStatistics(int fieldId) {
    if (!statistics.columns().isEmpty()) {
      return statistics.listStatistics(fieldId, getFileCount());
    }
    List<@Nullable ColumnStatistics> found = new ArrayList<>(getFileCount());
    Iterables.concat(getBlocks()).forEach(file -> found.add(file.findStatistics(fieldId)));
    return found;
  }

  int getFileCount() {
    return startIndexes[blocks.size()];
  }

  int getEncodedByteCount() {
    return byteCount;
  }

  long getMemoryByteCount() {
    return blocks.stream().mapToLong(FileSequence::getMemoryByteCount).sum()
        + keySamples.getMemoryByteCount()
        + statistics.columns().stream().mapToLong(StatisticsColumn::getMemoryByteCount).sum();
  }

  long computeDigest() {
    return getBlocks().stream().mapToLong(FileList::getDigest).sum();
  }

  DataFile getFile(int index) {
    int block = findBlock(index);
    return blocks.get(block).get(index - startIndexes[block]);
  }

  /** Like {@link #getFile}, but adds the statistics that are stored by column. */
  DataFile describeFile(int index) {
    return statistics.columns().isEmpty()
        ? getFile(index)
        : describeFiles(new Span(index, index + 1)).get(0);
  }

  /** Returns the index of the first file that is not below {@code key}. */
  int findIndex(byte[] key) {
    return keySamples.findIndex(key, this);
  }

  /** Appends views of the files in {@code [from, to)} to {@code slices}. */
  void collectSlices(int from, int to, List<FileList> slices) {
    splitByBlock(List.of(new Span(from, to))).forEach(span -> slices.add(sliceBlock(span)));
  }

  Span findSpan(KeyRange range) {
    return new Span(findIndex(range.start()), findIndex(range.end()));
  }

  /** Returns the files in {@code spans}. A slice gets its statistics when the merge reaches it. */
  FileMerger.Input createInput(List<Span> spans, boolean isRemoval) {
    return new FileMerger.Input(
        Lists.transform(splitByBlock(spans), this::describeFiles),
        isRemoval,
        Span.countFiles(spans));
  }

  /** Returns these files followed by {@code later}, none of which is lower. */
  SortedFiles concatFiles(SortedFiles later) {
    List<FileSequence> all = new ArrayList<>(blocks);
    all.addAll(later.blocks);
    return new SortedFiles(all);
  }

  private List<Span> splitByBlock(List<Span> spans) {
    List<Span> blockSpans = new ArrayList<>(spans.size());
    for (Span span : spans) {
      for (int from = span.from(); from < span.to(); ) {
        int to = Math.min(span.to(), startIndexes[findBlock(from) + 1]);
        blockSpans.add(new Span(from, to));
        from = to;
      }
    }
    return blockSpans;
  }

  private FileList describeFiles(Span blockSpan) {
    return statistics.describeFiles(sliceBlock(blockSpan), blockSpan.from());
  }

  private FileList sliceBlock(Span blockSpan) {
    int block = findBlock(blockSpan.from());
    return blocks
        .get(block)
        .subList(blockSpan.from() - startIndexes[block], blockSpan.to() - startIndexes[block]);
  }

  private int findBlock(int index) {
    int low = 0;
    for (int count = blocks.size(); count > 1; count -= count / 2) {
      if (startIndexes[low + count / 2] <= index) {
        low += count / 2;
      }
    }
    return low;
  }
}
