package io.tablelog.enginebench.check;

import io.tablelog.enginebench.workload.SourceRow;
import org.jspecify.annotations.Nullable;

/**
 * One row of the model, without its key.
 *
 * @param firstSeed the seed of the payload's first half, or {@link #NULL_SEED}
 * @param secondSeed the same for the second half
 */
record ModelRow(int day, long revision, int firstSeed, int secondSeed) {
  /** Stands for a half of the payload that no upsert has named, and whose columns are null. */
  static final int NULL_SEED = -1;

  /** Returns the row that {@code source} writes, with the omitted columns of {@code oldRow}. */
  static ModelRow ofSource(SourceRow source, @Nullable ModelRow oldRow) {
    int firstSeed = oldRow == null ? NULL_SEED : oldRow.firstSeed;
    int secondSeed = oldRow == null ? NULL_SEED : oldRow.secondSeed;
    int seed = (int) source.seed();
    return new ModelRow(
        source.day(),
        source.revision(),
        source.change() == SourceRow.Change.SECOND_HALF ? firstSeed : seed,
        source.change() == SourceRow.Change.FIRST_HALF ? secondSeed : seed);
  }

  /** Returns this row after the assignments of a merge. */
  ModelRow applyMerge(SourceRow source) {
    return new ModelRow(day, revision + 1, (int) source.seed(), (int) source.seed());
  }

  /** Returns this row after a type 2 merge, which makes its revision negative. */
  ModelRow closeRow() {
    return revision < 0 ? this : new ModelRow(day, -1 - revision, firstSeed, secondSeed);
  }
}
