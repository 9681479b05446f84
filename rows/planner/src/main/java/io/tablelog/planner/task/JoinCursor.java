package io.tablelog.planner.task;

import com.google.common.primitives.ImmutableIntArray;
import io.tablelog.parquet.batch.RowBatch;
import io.tablelog.planner.engine.Action;
import io.tablelog.planner.engine.RowEngine;
import io.tablelog.planner.engine.TargetCursor;
import io.tablelog.planner.engine.TargetFile;
import io.tablelog.planner.source.SourceIndex;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import org.roaringbitmap.IntIterator;
import org.roaringbitmap.RoaringBitmap;

/** Iterates over rows of a target file, each with the source rows that match it. */
final class JoinCursor {
  private static final int BATCH_SIZE = 64;

  private final TargetCursor target;
  private final IntIterator positions;
  private final KeyMatches keyMatches;
  private final List<byte[]> sourceRows = new ArrayList<>();

  /** The first source row of each key match, from {@link #batchStart} on. */
  private byte[][] batchRows = {};

  private int batchStart;
  private int keyMatchIndex;
  private int position;

  /** Opens the rows at {@code positions}. Only those among {@code keyMatches} can match. */
  JoinCursor(RowEngine engine, TargetFile file, RoaringBitmap positions, KeyMatches keyMatches) {
    this.target = engine.openCursor(file, positions);
    this.positions = positions.getIntIterator();
    this.keyMatches = keyMatches;
  }

  /**
   * Moves to the next row, if there is one, and reports the source index of each of its matches.
   */
  boolean advanceRow(IntConsumer matchConsumer) {
    if (!positions.hasNext()) {
      return false;
    }
    position = positions.next();
    target.advanceRow();
    sourceRows.clear();
    ImmutableIntArray keyPositions = keyMatches.positions();
    while (keyMatchIndex < keyPositions.length() && keyPositions.get(keyMatchIndex) < position) {
      keyMatchIndex++;
    }
    if (keyMatchIndex < keyPositions.length() && keyPositions.get(keyMatchIndex) == position) {
      findSourceRows(matchConsumer);
    }
    return true;
  }

  int getPosition() {
    return position;
  }

  boolean isMatched() {
    return !sourceRows.isEmpty();
  }

  Action evaluateClauses(RowBatch output) {
    return target.evaluateClauses(sourceRows, output);
  }

  private void findSourceRows(IntConsumer matchConsumer) {
    SourceIndex index = keyMatches.index();
    ImmutableIntArray ordinals = keyMatches.ordinals();
    if (keyMatchIndex >= batchStart + batchRows.length) {
      batchStart = keyMatchIndex;
      batchRows =
          index
              .getRows()
              .getRows(
                  ordinals.subArray(
                      batchStart, Math.min(ordinals.length(), batchStart + BATCH_SIZE)));
    }
    int firstOrdinal = ordinals.get(keyMatchIndex);
    for (int ordinal = firstOrdinal;
        ordinal != SourceIndex.END;
        ordinal = index.findNext(ordinal)) {
      byte[] row =
          ordinal == firstOrdinal
              ? batchRows[keyMatchIndex - batchStart]
              : index.getRows().getRow(ordinal);
      if (target.matchesRow(row)) {
        sourceRows.add(row);
        matchConsumer.accept(index.getRows().getSourceIndex(ordinal));
      }
    }
  }
}
