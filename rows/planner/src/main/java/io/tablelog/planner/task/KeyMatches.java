package io.tablelog.planner.task;

import com.google.common.primitives.ImmutableIntArray;
import com.google.common.primitives.ImmutableLongArray;
import io.tablelog.planner.engine.TargetFile;
import io.tablelog.planner.source.KeyCandidates;
import io.tablelog.planner.source.SourceIndex;
import io.tablelog.planner.source.SourceLookup;
import org.roaringbitmap.RoaringBitmap;

/**
 * The ascending positions whose key hashes may be in {@code source}.
 *
 * @param prefetched the source rows for as many of the first positions as fit in memory
 */
record KeyMatches(
    ImmutableIntArray positions,
    ImmutableLongArray keyHashes,
    SourceLookup source,
    Chains prefetched) {
  /** For consecutive key hashes, the first ordinal in {@code index}, or {@link SourceIndex#END}. */
  record Chains(SourceIndex index, ImmutableIntArray ordinals) {
    static Chains fetchChains(
        SourceLookup source, ImmutableLongArray keyHashes, boolean isPrefetch) {
      ImmutableLongArray fetched =
          keyHashes.subArray(0, source.countFetchableKeys(keyHashes, isPrefetch));
      SourceIndex index = source.fetchRows(fetched);
      return new Chains(index, ImmutableIntArray.copyOf(index.findChains(fetched)));
    }
  }

  static KeyMatches findMatches(
      StatementPlan plan, SourceLookup source, TargetFile file, RoaringBitmap rows) {
    KeyCandidates candidates = new KeyProbe(plan).findCandidates(file, rows, source::mayContain);
    Chains chains = Chains.fetchChains(source, candidates.keyHashes(), /* isPrefetch= */ true);
    ImmutableIntArray.Builder positions = ImmutableIntArray.builder();
    ImmutableLongArray.Builder keyHashes = ImmutableLongArray.builder();
    ImmutableIntArray.Builder ordinals = ImmutableIntArray.builder();
    for (int candidate = 0; candidate < candidates.positions().length(); candidate++) {
      long keyHash = candidates.keyHashes().get(candidate);
      if (candidate < chains.ordinals.length()) {
        int ordinal = chains.ordinals.get(candidate);
        if (ordinal == SourceIndex.END && source.findLargeKeyBlocks(keyHash).isEmpty()) {
          continue;
        }
        ordinals.add(ordinal);
      }
      positions.add(candidates.positions().get(candidate));
      keyHashes.add(keyHash);
    }
    return new KeyMatches(
        positions.build(), keyHashes.build(), source, new Chains(chains.index, ordinals.build()));
  }

  RoaringBitmap toBitmap() {
    return RoaringBitmap.bitmapOf(positions.toArray());
  }
}
