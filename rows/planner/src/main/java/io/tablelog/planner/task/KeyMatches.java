package io.tablelog.planner.task;

import com.google.common.primitives.ImmutableIntArray;
import io.tablelog.planner.engine.TargetFile;
import io.tablelog.planner.source.SourceIndex;
import io.tablelog.planner.source.SourceLookup;
import org.roaringbitmap.IntIterator;
import org.roaringbitmap.RoaringBitmap;

/** The ascending positions whose key hashes are in {@code index}, each with its first ordinal. */
record KeyMatches(ImmutableIntArray positions, ImmutableIntArray ordinals, SourceIndex index) {
  static KeyMatches findMatches(
      StatementPlan plan, SourceLookup source, TargetFile file, RoaringBitmap rows) {
    KeyProbe.Candidates candidates =
        new KeyProbe(plan).findCandidates(file, rows, source::mayContain);
    SourceIndex index = source.fetchRows(candidates.keyHashes());
    ImmutableIntArray.Builder positions = ImmutableIntArray.builder();
    ImmutableIntArray.Builder ordinals = ImmutableIntArray.builder();
    IntIterator candidatePositions = candidates.positions().getIntIterator();
    candidates
        .keyHashes()
        .forEach(
            keyHash -> {
              int position = candidatePositions.next();
              int ordinal = index.findFirst(keyHash);
              if (ordinal != SourceIndex.END) {
                positions.add(position);
                ordinals.add(ordinal);
              }
            });
    return new KeyMatches(positions.build(), ordinals.build(), index);
  }

  RoaringBitmap toBitmap() {
    return RoaringBitmap.bitmapOf(positions.toArray());
  }
}
