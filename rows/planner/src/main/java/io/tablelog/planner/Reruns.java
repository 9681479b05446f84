package io.tablelog.planner;

import com.google.common.base.Stopwatch;
import io.tablelog.client.Transaction;
import io.tablelog.core.driver.PredicateLock;
import io.tablelog.jobs.rewrite.RedoPolicy;
import io.tablelog.parquet.store.Transfers;
import java.time.Duration;

/**
 * Decides whether a statement that reads its own target runs again whole, and under which lock. By
 * default it delays only other rewrites, and those only if no stream writes its rows.
 */
final class Reruns {
  /** Also bounds the total delay that the statement imposes on other writers. */
  private static final int MAX_RERUN_COUNT = 3;

  /** Streams that commit this often during the runs are unlikely to pause for a whole run. */
  private static final int MAX_STREAM_COMMIT_COUNT = 32;

  private final Transaction transaction;
  private final RedoPolicy policy;
  private final StatementFactory factory;
  private final Stopwatch runTime = Stopwatch.createStarted();
  private int runCount;
  private long streamCommitCount;

  Reruns(Transaction transaction, RedoPolicy policy, StatementFactory factory) {
    this.transaction = transaction;
    this.policy = policy;
    this.factory = factory;
  }

  /** Moves the transaction to the head, or throws the conflict if no other run is allowed. */
  void prepareRerun(StaleSourceException cause) {
    Duration runDuration = runTime.elapsed().minus(cause.retryDuration);
    boolean delaysStreams = !factory.getRerunReservation().isZero();
    streamCommitCount += delaysStreams ? 0 : cause.streamCommitCount;
    if (++runCount >= policy.maxRoundCount()
        || runCount > MAX_RERUN_COUNT
        || (runCount > 1 && streamCommitCount >= MAX_STREAM_COMMIT_COUNT)) {
      throw cause.toConflict(
          "That happened in each of %s runs, of which the last took %s ms. %s"
              .formatted(runCount, runDuration.toMillis(), factory.describeRemedies()));
    }
    Duration maxDelay = delaysStreams ? factory.getRerunReservation() : policy.reservation();
    PredicateLock lock = transaction.getAsync().getLock();
    lock.setPredicate(
        cause.readPredicate.bindToSchema(transaction.getSnapshot().getDefinition().getSchema()));
    Transfers.awaitResult(
        streamCommitCount > 0 || maxDelay.isZero()
            ? lock.releaseLock()
            : lock.acquireForRerun(runDuration, maxDelay, /* admitsAppends= */ !delaysStreams));
    var unused = transaction.advanceReadVersion();
    runTime.reset().start();
  }
}
