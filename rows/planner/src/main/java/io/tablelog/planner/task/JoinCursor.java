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
  private final TargetCursor target;
  private final IntIterator positions;
  private final KeyMatches keyMatches;
  private final List<byte[]> sourceRows = new ArrayList<>();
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
      SourceIndex index = keyMatches.index();
      for (int ordinal = keyMatches.ordinals().get(keyMatchIndex);
          ordinal != SourceIndex.END;
          ordinal = index.findNext(ordinal)) {
        byte[] row = index.getRows().getRow(ordinal);
        if (target.matchesRow(row)) {
          sourceRows.add(row);
          matchConsumer.accept(index.getRows().getSourceIndex(ordinal));
        }
      }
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
}
