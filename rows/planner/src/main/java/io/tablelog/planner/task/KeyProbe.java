package io.tablelog.planner.task;

import com.google.common.primitives.ImmutableLongArray;
import io.tablelog.parquet.read.TableReader;
import io.tablelog.planner.engine.TargetFile;
import io.tablelog.planner.source.SourceRows;
import java.util.List;
import java.util.function.LongPredicate;
import org.roaringbitmap.RoaringBitmap;

/** Finds the rows of a file whose key hashes may be in the source, from the key columns alone. */
public record KeyProbe(StatementPlan plan) implements SourceRows.KeyScanner<FileChange> {
  /** Rows, and their key hashes in the same order. */
  record Candidates(RoaringBitmap positions, ImmutableLongArray keyHashes) {}

  Candidates findCandidates(TargetFile file, RoaringBitmap positions, LongPredicate filter) {
    RoaringBitmap candidates = new RoaringBitmap();
    ImmutableLongArray.Builder keyHashes = ImmutableLongArray.builder();
    RoaringBitmap scanned = file.prunePositions(positions, plan.matchable());
    if (!scanned.isEmpty()) {
      plan.engine()
          .scanKeys(
              file,
              scanned,
              (position, keyHash) -> {
                if (filter.test(keyHash)) {
                  candidates.add(position);
                  keyHashes.add(keyHash);
                }
              });
    }
    return new Candidates(candidates, keyHashes.build());
  }

  /** Scans the keys of all rows that a {@link MatchTask} will look up for {@code change}. */
  @Override
  public ImmutableLongArray scanKeys(FileChange change, LongPredicate filter) {
    if (!plan.matchable().mayMatch(change.getFile())) {
      return ImmutableLongArray.of();
    }
    TableReader reader = plan.createReader();
    ExaminedFile file = ExaminedFile.readVectors(reader, List.of(change)).get(0);
    RoaringBitmap positions = RoaringBitmap.or(file.appeared, file.vanished);
    return positions.isEmpty()
        ? ImmutableLongArray.of()
        : findCandidates(TargetFile.openFile(reader, change.getFile()), positions, filter)
            .keyHashes();
  }

  @Override
  public long getWeight(FileChange change) {
    return change.getWeight();
  }
}
