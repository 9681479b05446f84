package io.tablelog.planner.task;

import com.google.common.primitives.ImmutableLongArray;
import io.tablelog.planner.source.RowBlock;
import io.tablelog.planner.source.SourceIndex;
import java.util.List;
import java.util.function.ObjIntConsumer;
import java.util.function.Supplier;

/** Reads the source rows for each of {@link KeyMatches}, in ascending order and bounded memory. */
final class ChainReader {
  private static final int BATCH_SIZE = 64;

  private final KeyMatches keyMatches;
  private KeyMatches.Chains chains;
  private int chainsStart;

  /** The first source row of each key match, from {@link #batchStart} on. */
  private byte[][] batchRows = {};

  private int batchStart;

  ChainReader(KeyMatches keyMatches) {
    this.keyMatches = keyMatches;
    this.chains = keyMatches.prefetched();
  }

  /** Passes each row with the key hash at {@code keyMatchIndex}, and its source index. */
  void readRows(int keyMatchIndex, ObjIntConsumer<byte[]> consumer) {
    List<Supplier<RowBlock>> blocks =
        keyMatches.source().findLargeKeyBlocks(keyMatches.keyHashes().get(keyMatchIndex));
    if (blocks.isEmpty()) {
      readChain(keyMatchIndex, consumer);
      return;
    }
    for (Supplier<RowBlock> block : blocks) {
      RowBlock rows = block.get();
      for (int ordinal = 0; ordinal < rows.getRowCount(); ordinal++) {
        consumer.accept(rows.getRow(ordinal), rows.getSourceIndex(ordinal));
      }
    }
  }

  private void readChain(int keyMatchIndex, ObjIntConsumer<byte[]> consumer) {
    if (keyMatchIndex >= chainsStart + chains.ordinals().length()) {
      ImmutableLongArray keyHashes = keyMatches.keyHashes();
      chainsStart = keyMatchIndex;
      chains =
          KeyMatches.Chains.fetchChains(
              keyMatches.source(),
              keyHashes.subArray(chainsStart, keyHashes.length()),
              /* isPrefetch= */ false);
    }
    RowBlock rows = chains.index().getRows();
    int chainIndex = keyMatchIndex - chainsStart;
    if (keyMatchIndex >= batchStart + batchRows.length) {
      int batchEnd = chainIndex;
      int maxEnd = Math.min(chains.ordinals().length(), chainIndex + BATCH_SIZE);
      while (batchEnd < maxEnd && chains.ordinals().get(batchEnd) != SourceIndex.END) {
        batchEnd++;
      }
      batchStart = keyMatchIndex;
      batchRows = rows.getRows(chains.ordinals().subArray(chainIndex, batchEnd));
    }
    int firstOrdinal = chains.ordinals().get(chainIndex);
    for (int ordinal = firstOrdinal;
        ordinal != SourceIndex.END;
        ordinal = chains.index().findNext(ordinal)) {
      consumer.accept(
          ordinal == firstOrdinal ? batchRows[keyMatchIndex - batchStart] : rows.getRow(ordinal),
          rows.getSourceIndex(ordinal));
    }
  }
}
