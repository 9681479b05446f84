package io.tablelog.planner.source;

import io.tablelog.core.schema.Value;
import io.tablelog.planner.engine.SourceSink;
import java.io.Serializable;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Collects one split of a source: in memory up to a limit, and otherwise in stored runs. */
final class SplitCollector implements SourceSink<SplitCollector.Split> {
  /**
   * Rows that match nothing take distinct hashes from here on, so that they spread over buckets.
   */
  private static final long FIRST_UNMATCHABLE_HASH = 0x2545F4914F6CDD1DL;

  private final long maxInlineByteCount;
  private final RunWriter writer;
  private final List<KeySummary> keySummaries;
  private int rowCount;
  private boolean hasMatchableRows;

  /** A split's rows, with source indexes from 0. They are all inline, or all in runs. */
  record Split(
      int rowCount,
      RowBlock inlineRows,
      List<SortedRun> runs,
      List<KeySummary> keySummaries,
      boolean hasMatchableRows)
      implements Serializable {
    long getByteCount() {
      return inlineRows.getByteCount() + runs.stream().mapToLong(SortedRun::getByteCount).sum();
    }
  }

  SplitCollector(RunStorage storage, long maxInlineByteCount, List<KeySummary> keySummaries) {
    this.maxInlineByteCount = maxInlineByteCount;
    this.writer = new RunWriter(storage, maxInlineByteCount);
    this.keySummaries = keySummaries;
  }

  @Override
  public void addRow(long keyHash, @Nullable Value[] keyValues, byte[] row) {
    for (int index = 0; index < keySummaries.size(); index++) {
      keySummaries.get(index).addValue(keyValues[index]);
    }
    hasMatchableRows = true;
    addRecord(keyHash, row);
  }

  @Override
  public void addUnmatchableRow(byte[] row) {
    addRecord(FIRST_UNMATCHABLE_HASH + rowCount, row);
  }

  @Override
  public Split finishSplit() {
    keySummaries.forEach(KeySummary::mergeRanges);
    RowBlock block = writer.prepareBlock();
    if (block.getRowCount() < rowCount || block.getByteCount() > maxInlineByteCount) {
      return new Split(
          rowCount, new RowBlock(), writer.finishRuns(), keySummaries, hasMatchableRows);
    }
    block.trimBytes();
    return new Split(rowCount, block, List.of(), keySummaries, hasMatchableRows);
  }

  private void addRecord(long keyHash, byte[] row) {
    MaterializedSource.checkRowCount(rowCount + 1L);
    writer.prepareBlock().addRow(KeyFilter.computeSortKey(keyHash), keyHash, rowCount++, row);
  }
}
