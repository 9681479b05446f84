package io.tablelog.planner.task;

import com.google.common.primitives.ImmutableIntArray;
import io.tablelog.planner.engine.TargetFile;
import io.tablelog.planner.source.KeyCandidates;
import io.tablelog.planner.source.SourceIndex;
import io.tablelog.planner.source.SourceLookup;
import org.roaringbitmap.RoaringBitmap;

/** The ascending positions whose key hashes are in {@code index}, each with its first ordinal. */
record KeyMatches(ImmutableIntArray positions, ImmutableIntArray ordinals, SourceIndex index) {
  static KeyMatches findMatches(
      StatementPlan plan, SourceLookup source, TargetFile file, RoaringBitmap rows) {
    KeyCandidates candidates = new KeyProbe(plan).findCandidates(file, rows, source::mayContain);
    SourceIndex index = source.fetchRows(candidates.keyHashes());
    ImmutableIntArray.Builder positions = ImmutableIntArray.builder();
    ImmutableIntArray.Builder ordinals = ImmutableIntArray.builder();
    int[] chains = index.findChains(candidates.keyHashes());
    for (int candidate = 0; candidate < chains.length; candidate++) {
      if (chains[candidate] != SourceIndex.END) {
        positions.add(candidates.positions().get(candidate));
        ordinals.add(chains[candidate]);
      }
    }
    return new KeyMatches(positions.build(), ordinals.build(), index);
  }

  RoaringBitmap toBitmap() {
    return RoaringBitmap.bitmapOf(positions.toArray());
  }
}
