package io.tablelog.core.log;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.core.format.LogObject;
import io.tablelog.core.runtime.Futures;
import io.tablelog.storage.ObjectStore;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.stream.LongStream;

/** Finds positions in the log by parallel probes, without listing. */
public final class LogSearch {
  private static final int FAN_OUT = 16;
  private static final int WINDOW_GROWTH_FACTOR = 6;

  /** A follower's window grows half as fast, because a quiet table is only a few objects ahead. */
  private static final int FOLLOWING_WINDOW_GROWTH_FACTOR = 3;

  /** A slow store leaves all followers behind, and their reads past the head would slow it more. */
  private static final int MAX_FOLLOWING_WINDOW_SIZE = 24;

  /** A longer backlog is skipped by search, because a checkpoint covers most of it. */
  private static final int MAXIMUM_WINDOW_SIZE = 256;

  /** This many absent keys in a row end the log for a process that opens it. */
  private static final int MIN_ABSENT_COUNT = 4;

  private static final int DISTANT_PROBE_COUNT = 8;

  private LogSearch() {}

  /**
   * Like {@link #findHead}, but continues from the last object of each window instead of stopping
   * at the first absent key. So a lost object is not taken for the end of the log.
   */
  public static CompletableFuture<Long> findHeadBeyondGaps(
      LogReader log, long knownSequence, int windowSize) {
    if (windowSize > MAXIMUM_WINDOW_SIZE) {
      return findDistantHead(log, knownSequence)
          .thenCompose(sequence -> findHeadBeyondGaps(log, sequence, 2 * FAN_OUT));
    }
    return Futures.collectResults(
            LongStream.rangeClosed(1, windowSize)
                .mapToObj(offset -> isAbsent(log, knownSequence + offset))
                .toList())
        .thenCompose(
            absences -> {
              int lastOffset = absences.lastIndexOf(false) + 1;
              return windowSize - lastOffset >= MIN_ABSENT_COUNT
                  ? completedFuture(knownSequence + lastOffset)
                  : findHeadBeyondGaps(
                      log, knownSequence + lastOffset, windowSize * WINDOW_GROWTH_FACTOR);
            });
  }

  /**
   * Returns an existing sequence beyond the window after {@code knownSequence}, or 0. It probes at
   * doubling distances and around the newest pack, so it can miss a short remainder of the log.
   */
  public static CompletableFuture<Long> findDistantObject(ObjectStore store, long knownSequence) {
    CompletableFuture<Long> nearPack =
        LogPacks.findPackedSequence(store, knownSequence)
            .thenCompose(
                packed ->
                    packed == knownSequence
                        ? completedFuture(0L)
                        : findHighest(
                            store, LongStream.range(packed, packed + 2 * LogPacks.OBJECT_COUNT)));
    return findHighest(
            store, LongStream.range(0, DISTANT_PROBE_COUNT).map(i -> knownSequence + (32L << i)))
        .thenCombine(nearPack.exceptionally(failure -> 0L), Math::max);
  }

  private static CompletableFuture<Long> findHighest(ObjectStore store, LongStream sequences) {
    return Futures.collectResults(
            sequences
                .mapToObj(
                    sequence ->
                        store
                            .headObject(LogFile.getKey(sequence))
                            .thenApply(found -> found.isPresent() ? sequence : 0))
                .toList())
        .thenApply(Collections::max);
  }

  /**
   * Returns a sequence that was the head at some moment during this call.
   *
   * @param knownSequence an existing object, or 0
   * @param windowSize the number of objects to probe first; it grows while all of them exist
   */
  public static CompletableFuture<Long> findHead(
      LogReader log, long knownSequence, int windowSize) {
    return followLog(log, knownSequence, windowSize, knownSequence + MAXIMUM_WINDOW_SIZE);
  }

  private static CompletableFuture<Long> followLog(
      LogReader log, long knownSequence, int windowSize, long distantSequence) {
    if (knownSequence + windowSize > distantSequence) {
      return findDistantHead(log, knownSequence);
    }
    List<Long> window =
        LongStream.rangeClosed(1, windowSize).map(i -> knownSequence + i).boxed().toList();
    return findFirstIndex(window, sequence -> isAbsent(log, sequence))
        .thenCompose(
            index ->
                index < windowSize
                    ? completedFuture(knownSequence + index)
                    : followLog(
                        log, knownSequence + windowSize, growWindow(windowSize), distantSequence));
  }

  /**
   * Returns the object that holds {@code version}, which is at most that of {@code headSequence}.
   */
  public static CompletableFuture<Long> findVersion(
      LogReader log, long headSequence, long version) {
    return findFirst(log, headSequence, object -> object.getVersion() >= version);
  }

  /**
   * Returns the first sequence whose object satisfies {@code condition}, or {@code headSequence +
   * 1}. The condition must also hold for all later objects, and must not depend on records or
   * closed leases.
   */
  public static CompletableFuture<Long> findFirst(
      LogReader log, long headSequence, Predicate<LogObject> condition) {
    // Most searches are for recent positions, which cached objects bound without any request.
    long below = 0;
    long satisfying = headSequence + 1;
    // The highest probe that did not satisfy the condition, or was not cached.
    long floor = 0;
    for (long step = 1; satisfying - floor > 1; step = Math.min(2 * step, satisfying)) {
      long probe = Math.max(satisfying - step, (floor + satisfying) >>> 1);
      LogFile cached = log.findCached(probe);
      if (cached == null) {
        floor = probe;
      } else if (condition.test(cached.body())) {
        satisfying = probe;
      } else {
        below = probe;
        floor = probe;
      }
    }
    return searchRange(below, satisfying, sequence -> log.testHeader(sequence, condition));
  }

  private static int growWindow(int windowSize) {
    return Math.min(windowSize * FOLLOWING_WINDOW_GROWTH_FACTOR, MAX_FOLLOWING_WINDOW_SIZE);
  }

  private static CompletableFuture<Long> findDistantHead(LogReader log, long knownSequence) {
    List<Long> probes =
        LongStream.range(0, FAN_OUT).map(i -> knownSequence + (16L << i)).boxed().toList();
    return findFirstIndex(probes, sequence -> isAbsent(log, sequence))
        .thenCompose(
            index -> {
              long present = index == 0 ? knownSequence : probes.get(index - 1);
              return index == probes.size()
                  ? findDistantHead(log, present)
                  : searchRange(present, probes.get(index), sequence -> isAbsent(log, sequence))
                      .thenApply(absent -> absent - 1);
            });
  }

  /** Returns the first sequence in (below, satisfying] for which {@code condition} holds. */
  private static CompletableFuture<Long> searchRange(
      long below, long satisfying, LongFunction<CompletableFuture<Boolean>> condition) {
    if (satisfying - below <= 1) {
      return completedFuture(satisfying);
    }
    long step = (satisfying - below + FAN_OUT - 1) / FAN_OUT;
    List<Long> probes =
        LongStream.iterate(below + step, probe -> probe < satisfying, probe -> probe + step)
            .boxed()
            .toList();
    return findFirstIndex(probes, condition)
        .thenCompose(
            index ->
                searchRange(
                    index == 0 ? below : probes.get(index - 1),
                    index == probes.size() ? satisfying : probes.get(index),
                    condition));
  }

  /** Tests all sequences at once, but waits only for those up to the first that satisfies. */
  private static CompletableFuture<Integer> findFirstIndex(
      List<Long> sequences, LongFunction<CompletableFuture<Boolean>> condition) {
    List<CompletableFuture<Boolean>> results = sequences.stream().map(condition::apply).toList();
    int[] index = {0};
    return Futures.repeatStep(
            () -> results.get(index[0]).thenApply(holds -> !holds && ++index[0] < results.size()))
        .thenApply(unused -> index[0]);
  }

  private static CompletableFuture<Boolean> isAbsent(LogReader log, long sequence) {
    return log.findFile(sequence).thenApply(Optional::isEmpty);
  }
}
