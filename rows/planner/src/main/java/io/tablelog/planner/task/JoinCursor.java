package io.tablelog.planner.task;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.ImmutableIntArray;
import io.tablelog.parquet.batch.RowBatch;
import io.tablelog.planner.engine.Action;
import io.tablelog.planner.engine.RowEngine;
import io.tablelog.planner.engine.TargetCursor;
import io.tablelog.planner.engine.TargetFile;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntConsumer;
import org.roaringbitmap.IntIterator;
import org.roaringbitmap.RoaringBitmap;

/** Iterates over rows of a target file, each with the source rows that match it. */
final class JoinCursor {
  /** The most pairs of rows that one file may compare for one key. */
  private static final long MAX_PAIR_COUNT = 10_000_000_000L;

  private final StatementPlan plan;
  private final TargetCursor target;
  private final IntIterator positions;
  private final KeyMatches keyMatches;
  private final ChainReader chains;
  private final int maxMatchCount;
  private final boolean matchesByKeysAlone;
  private final RepeatedKeys repeatedKeys = new RepeatedKeys();
  private final Set<Long> countedKeyHashes = new HashSet<>();

  /** The first matches of the current row. */
  private final List<byte[]> sourceRows = new ArrayList<>();

  /** The source indexes of its matches. Most rows have too few to pay for a bitmap. */
  private final int[] firstIndexes = new int[RepeatedKeys.MIN_MATCH_COUNT];

  private RoaringBitmap laterIndexes = new RoaringBitmap();
  private int candidateCount;
  private int matchCount;
  private int keyMatchIndex;
  private int position;

  /** Counts the target rows that match each source row. */
  interface MatchConsumer extends IntConsumer {
    void acceptMatches(RoaringBitmap sourceIndexes, int targetRowCount);
  }

  /** Opens the rows at {@code positions}. Only those among {@code keyMatches} can match. */
  JoinCursor(StatementPlan plan, TargetFile file, RoaringBitmap positions, KeyMatches keyMatches) {
    RowEngine engine = plan.engine();
    this.plan = plan;
    this.target = engine.openCursor(file, positions);
    this.positions = positions.getIntIterator();
    this.keyMatches = keyMatches;
    this.chains = new ChainReader(keyMatches);
    this.maxMatchCount = engine.getMaxMatchCount();
    this.matchesByKeysAlone = engine.matchesByKeysAlone() && !plan.hasSourceCondition();
  }

  /** Moves to the next row, if there is one. All matches have been reported once there is none. */
  boolean advanceRow(MatchConsumer matchConsumer) {
    if (!positions.hasNext()) {
      repeatedKeys.flushMatches(matchConsumer);
      return false;
    }
    position = positions.next();
    target.advanceRow();
    sourceRows.clear();
    matchCount = 0;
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

  /** Returns whether a source row matches, even one that has no copies. */
  boolean isMatched() {
    return matchCount > 0 || hasSourceRows();
  }

  /** Returns the index of the row's only match, or -1 if it has none or several. */
  int getOnlySourceIndex() {
    return matchCount == 1 ? firstIndexes[0] : -1;
  }

  boolean hasSourceRows() {
    return !sourceRows.isEmpty();
  }

  Action evaluateClauses(RowBatch output) {
    return target.evaluateClauses(sourceRows, output);
  }

  private void findSourceRows(MatchConsumer matchConsumer) {
    long keyHash = keyMatches.keyHashes().get(keyMatchIndex);
    Optional<List<byte[]>> knownMatches = repeatedKeys.reuseMatches(keyHash, target);
    if (knownMatches.isPresent()) {
      sourceRows.addAll(knownMatches.get());
      return;
    }
    candidateCount = 0;
    chains.readRows(
        keyMatchIndex,
        (row, sourceIndex) -> {
          candidateCount++;
          if (target.matchesRow(row)) {
            addMatch(row, sourceIndex);
            matchConsumer.accept(sourceIndex);
          }
        });
    if (!matchesByKeysAlone) {
      checkPairCount(keyHash);
    }
    if (matchesByKeysAlone && matchCount >= firstIndexes.length) {
      if (repeatedKeys.isFull()) {
        repeatedKeys.flushMatches(matchConsumer);
      }
      laterIndexes.add(firstIndexes);
      repeatedKeys.addMatches(keyHash, sourceRows, laterIndexes, matchCount == candidateCount);
      laterIndexes = new RoaringBitmap();
    }
  }

  /**
   * Refuses a key at its first target row, if comparing all of its pairs would exceed the limit.
   */
  private void checkPairCount(long keyHash) {
    if ((long) candidateCount * keyMatches.keyHashes().length() > MAX_PAIR_COUNT
        && countedKeyHashes.add(keyHash)) {
      long targetRowCount = keyMatches.keyHashes().stream().filter(hash -> hash == keyHash).count();
      checkArgument(
          targetRowCount * candidateCount <= MAX_PAIR_COUNT,
          "The merge would compare %s rows of one target file with each of %s source rows, because no equality of ON separates them, which exceeds the limit of %s pairs; add a conjunct with = or <=> on a more selective key to ON, or deduplicate the source",
          targetRowCount,
          candidateCount,
          MAX_PAIR_COUNT);
    }
  }

  private void addMatch(byte[] row, int sourceIndex) {
    for (int copy = plan.getCopyCount(sourceIndex);
        copy > 0 && sourceRows.size() < maxMatchCount;
        copy--) {
      sourceRows.add(row);
    }
    if (matchCount < firstIndexes.length) {
      firstIndexes[matchCount] = sourceIndex;
    } else if (matchesByKeysAlone) {
      laterIndexes.add(sourceIndex);
    }
    matchCount++;
  }
}
