package io.tablelog.planner.source;

import java.util.List;
import java.util.function.Supplier;
import org.roaringbitmap.RoaringBitmap;

/** Gives one task the source rows for its inputs, a portion at a time. */
public interface TaskSource {
  /** Some of an input's rows, and a lookup for their keys, which is loaded on request. */
  record Portion(RoaringBitmap positions, Supplier<SourceLookup> lookup) {}

  /** Returns a source that finds the rows of every input in {@code lookup}. */
  static TaskSource ofLookup(SourceLookup lookup) {
    return (inputIndex, positions) -> List.of(new Portion(positions, () -> lookup));
  }

  /** Splits {@code positions} of the task's input at {@code inputIndex}, in ascending order. */
  List<Portion> splitRows(int inputIndex, RoaringBitmap positions);
}
