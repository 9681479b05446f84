package io.tablelog.core.cleanup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import io.tablelog.core.log.LogFile;
import io.tablelog.core.log.LogReader;
import io.tablelog.core.runtime.Futures;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.LongStream;

/** Reads the log objects that produce garbage or restore files, and skips all others. */
record GarbageChain(LogReader log) {
  /** A shorter range is not worth one more request to enter the chain. */
  private static final long MIN_RANGE_LENGTH = 256;

  /** Passes the chain's objects in [firstSequence, lastSequence] to {@code visitor} in order. */
  CompletableFuture<Void> visitObjects(
      long firstSequence, long lastSequence, Function<LogFile, CompletableFuture<Void>> visitor) {
    return listSequences(firstSequence, lastSequence)
        .thenCompose(sequences -> visitSequences(sequences.iterator(), visitor));
  }

  private CompletableFuture<Void> visitSequences(
      Iterator<Long> sequences, Function<LogFile, CompletableFuture<Void>> visitor) {
    Queue<CompletableFuture<LogFile>> reads = new ArrayDeque<>();
    return Futures.repeatStep(
        () -> {
          while (sequences.hasNext() && reads.size() < CleanupContext.CONCURRENCY) {
            reads.add(log.readFile(sequences.next()));
          }
          return reads.isEmpty()
              ? completedFuture(false)
              : reads.remove().thenCompose(visitor).thenApply(unused -> true);
        });
  }

  /** Every log object links into the chain, so a long range is walked from several points. */
  private CompletableFuture<List<Long>> listSequences(long firstSequence, long lastSequence) {
    long length =
        Math.max(MIN_RANGE_LENGTH, (lastSequence - firstSequence) / CleanupContext.CONCURRENCY + 1);
    return Futures.collectResults(
            LongStream.iterate(
                    Math.max(1, firstSequence),
                    start -> start <= lastSequence,
                    start -> start + length)
                .mapToObj(start -> walkRange(start, Math.min(lastSequence, start + length - 1)))
                .toList())
        .thenApply(ranges -> ranges.stream().flatMap(List::stream).toList());
  }

  private CompletableFuture<List<Long>> walkRange(long firstSequence, long lastSequence) {
    List<Long> descending = new ArrayList<>();
    return Futures.repeatStep(
            () -> {
              long position =
                  descending.isEmpty() ? lastSequence : descending.get(descending.size() - 1) - 1;
              if (position < firstSequence) {
                return completedFuture(false);
              }
              return log.readFile(position)
                  .thenApply(
                      file -> {
                        List<Long> links = file.body().getGarbageSequencesList();
                        List<Long> inRange =
                            links.stream().filter(link -> link >= firstSequence).toList();
                        return descending.addAll(inRange) && inRange.size() == links.size();
                      });
            })
        .thenApply(unused -> Lists.reverse(descending));
  }
}
