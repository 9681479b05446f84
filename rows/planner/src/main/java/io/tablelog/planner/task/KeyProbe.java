package io.tablelog.planner.task;

import com.google.common.primitives.ImmutableIntArray;
import com.google.common.primitives.ImmutableLongArray;
import io.tablelog.parquet.read.TableReader;
import io.tablelog.planner.engine.RowEngine;
import io.tablelog.planner.engine.TargetFile;
import io.tablelog.planner.source.KeyCandidates;
import io.tablelog.planner.source.SourceRows;
import java.util.List;
import java.util.function.LongPredicate;
import org.roaringbitmap.RoaringBitmap;

/** Finds the rows of a file whose key hashes may be in the source, from the key columns alone. */
public record KeyProbe(StatementPlan plan) implements SourceRows.KeyScanner<FileChange> {

  /** Tests keys in batches, so that the processor overlaps the filter's cache misses. */
  private static final class CandidateCollector implements RowEngine.KeyConsumer {
    private static final int BATCH_SIZE = 512;

    private final LongPredicate filter;
    private final ImmutableIntArray.Builder positions = ImmutableIntArray.builder();
    private final ImmutableLongArray.Builder keyHashes = ImmutableLongArray.builder();
    private final int[] batchPositions = new int[BATCH_SIZE];
    private final long[] batchHashes = new long[BATCH_SIZE];
    private final boolean[] accepted = new boolean[BATCH_SIZE];
    private int count;

    CandidateCollector(LongPredicate filter) {
      this.filter = filter;
    }

    @Override
    public void acceptKey(int position, long keyHash) {
      batchPositions[count] = position;
      batchHashes[count] = keyHash;
      if (++count == BATCH_SIZE) {
        filterBatch();
      }
    }

    KeyCandidates finishCandidates() {
      filterBatch();
      return new KeyCandidates(positions.build(), keyHashes.build());
    }

    private void filterBatch() {
      for (int index = 0; index < count; index++) {
        accepted[index] = filter.test(batchHashes[index]);
      }
      for (int index = 0; index < count; index++) {
        if (accepted[index]) {
          positions.add(batchPositions[index]);
          keyHashes.add(batchHashes[index]);
        }
      }
      count = 0;
    }
  }

  KeyCandidates findCandidates(TargetFile file, RoaringBitmap positions, LongPredicate filter) {
    CandidateCollector collector = new CandidateCollector(filter);
    RoaringBitmap scanned = file.prunePositions(positions, plan.matchable());
    if (!scanned.isEmpty()) {
      plan.engine().scanKeys(file, scanned, collector);
    }
    return collector.finishCandidates();
  }

  /** Scans the keys of all rows that a {@link MatchTask} will look up for {@code change}. */
  @Override
  public KeyCandidates scanKeys(FileChange change, LongPredicate filter) {
    if (!plan.matchable().mayMatch(change.getFile())) {
      return KeyCandidates.NONE;
    }
    TableReader reader = plan.createReader();
    ExaminedFile file = ExaminedFile.readVectors(reader, List.of(change)).get(0);
    RoaringBitmap positions = RoaringBitmap.or(file.appeared, file.findLostMatches());
    return positions.isEmpty()
        ? KeyCandidates.NONE
        : findCandidates(TargetFile.openFile(reader, change.getFile()), positions, filter);
  }

  @Override
  public long getRowCount(FileChange change) {
    return change.getFile().getPhysicalRowCount();
  }

  @Override
  public long getWeight(FileChange change) {
    return change.getWeight();
  }
}
