package io.tablelog.jobs.rewrite;

import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tablelog.client.BatchId;
import io.tablelog.client.Change;
import io.tablelog.client.CommitConflictException;
import io.tablelog.client.Committed;
import io.tablelog.client.Transaction;
import io.tablelog.core.expression.Predicate;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.Schema;
import io.tablelog.jobs.JobResult;
import io.tablelog.jobs.SchemaChangedException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Commits a copy-on-write job beside other writers. After a conflict it advances the read version
 * and redoes only the work that the new commits affect, so the result equals that of running the
 * whole job at the last read version. The commit is checked like any other.
 */
public final class RewriteLoop {
  private static final Logger LOG = LoggerFactory.getLogger(RewriteLoop.class);

  /** After a round this long, advancing is cheaper than sending a commit that may be refused. */
  private static final Duration LONG_ROUND = Duration.ofSeconds(2);

  /** Bounds the total delay that one job can impose on other writers. */
  private static final int MAX_RESERVATION_COUNT = 3;

  private final Transaction transaction;
  private final Rewriter rewriter;
  private final RedoPolicy policy;
  private final Schema schema;
  private final Set<DataFile> pendingFiles = new LinkedHashSet<>();
  private final Map<DataFile, FileRewrite> rewritesByInput = new HashMap<>();
  private final Set<DataFile> addedFiles = new HashSet<>();
  private List<DataFile> insertedFiles = List.of();
  private int reservationCount;

  RewriteLoop(Transaction transaction, Rewriter rewriter, RedoPolicy policy) {
    this.transaction = transaction;
    this.rewriter = rewriter;
    this.policy = policy;
    this.schema = transaction.getDefinition().getSchema();
  }

  /**
   * Runs {@code rewriter} in the unused {@code transaction}, and commits.
   *
   * @param batch null to commit without a batch id
   * @throws CommitConflictException if the last round that {@code policy} allows has a conflict
   * @throws SchemaChangedException if the job must start again under another schema
   */
  public static JobResult runJob(
      Transaction transaction, Rewriter rewriter, RedoPolicy policy, @Nullable BatchId batch) {
    return new RewriteLoop(transaction, rewriter, policy).runRounds(batch, Ticker.systemTicker());
  }

  JobResult runRounds(@Nullable BatchId batch, Ticker ticker) {
    Predicate predicate = rewriter.getReadPredicate();
    transaction.declareRewrite(predicate);
    pendingFiles.addAll(transaction.scanFiles(predicate));
    boolean reserved = false;
    for (int round = 1; ; round++) {
      Stopwatch stopwatch = Stopwatch.createStarted(ticker);
      processPendingFiles();
      Duration elapsed = stopwatch.elapsed();
      boolean lastRound = round == policy.maxRoundCount();
      if (!lastRound && !reserved && elapsed.compareTo(LONG_ROUND) > 0 && advanceReadVersion()) {
        // A job whose rounds never become short must still get its reservation.
        reserved = round > 2 && reserveAndAdvance(predicate);
        continue;
      }
      try {
        Committed committed =
            batch == null ? transaction.commitWithoutBatchId() : transaction.commitBatch(batch);
        return JobResult.createResult(committed, addedFiles, rewritesByInput.keySet(), round);
      } catch (CommitConflictException e) {
        if (lastRound) {
          LOG.warn(
              "The job had a conflict in each of {} rounds; reservation={}. A longer reservation lets it finish beside busy writers.",
              round,
              policy.reservation());
          throw e;
        }
      }
      reserved = reserveAndAdvance(predicate);
      if (!reserved) {
        advanceReadVersion();
      }
    }
  }

  private boolean reserveAndAdvance(Predicate predicate) {
    if (policy.reservation().isZero() || reservationCount == MAX_RESERVATION_COUNT) {
      return false;
    }
    reservationCount++;
    transaction.reserveRows(predicate, policy.reservation());
    advanceReadVersion();
    return true;
  }

  private void processPendingFiles() {
    for (FileRewrite rewrite : rewriter.rewriteFiles(List.copyOf(pendingFiles))) {
      rewrite.inputs().forEach(input -> rewritesByInput.put(input, rewrite));
      transaction.removeFiles(rewrite.inputs());
      addFiles(rewrite.outputs());
    }
    pendingFiles.clear();
    cancelAdditions(insertedFiles);
    insertedFiles = List.copyOf(rewriter.writeInsertedRows());
    addFiles(insertedFiles);
  }

  /** Returns whether a concurrent commit affects the job. */
  @CanIgnoreReturnValue
  private boolean advanceReadVersion() {
    boolean affected = false;
    for (Change change : transaction.advanceReadVersion()) {
      if (change
          .entry()
          .definition()
          .filter(next -> !next.getSchema().equals(schema))
          .isPresent()) {
        throw new SchemaChangedException(change.entry().version());
      }
      for (DataFile removed : change.removedFiles()) {
        FileRewrite rewrite = rewritesByInput.get(removed);
        if (rewrite != null) {
          discardRewrite(rewrite);
        }
        pendingFiles.remove(removed);
      }
      pendingFiles.addAll(change.addedFiles());
      affected |= !change.addedFiles().isEmpty() || !change.removedFiles().isEmpty();
    }
    return affected;
  }

  private void discardRewrite(FileRewrite rewrite) {
    rewrite.inputs().forEach(rewritesByInput::remove);
    transaction.cancelRemovals(rewrite.inputs());
    cancelAdditions(rewrite.outputs());
    rewriter.discardFiles(rewrite.inputs());
    pendingFiles.addAll(rewrite.inputs());
  }

  private void addFiles(List<DataFile> files) {
    transaction.addFiles(files);
    addedFiles.addAll(files);
  }

  private void cancelAdditions(List<DataFile> files) {
    transaction.cancelAdditions(files);
    files.forEach(addedFiles::remove);
  }
}
