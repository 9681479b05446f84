package io.tablelog.planner;

import static com.google.common.base.Preconditions.checkState;

import io.tablelog.client.BatchId;
import io.tablelog.client.CommitConflictException;
import io.tablelog.client.CommitOutcomeUnknownException;
import io.tablelog.client.CommitRefusedException;
import io.tablelog.client.Committed;
import io.tablelog.client.LeaseClosedException;
import io.tablelog.client.Table;
import io.tablelog.client.TableUnavailableException;
import io.tablelog.client.TablelogException;
import io.tablelog.client.Transaction;
import io.tablelog.core.expression.Predicates;
import io.tablelog.jobs.JobResult;
import io.tablelog.jobs.SchemaChangedException;
import io.tablelog.jobs.TableJob;
import io.tablelog.jobs.rewrite.RedoPolicy;
import io.tablelog.planner.engine.Execution;
import io.tablelog.planner.engine.Statement;
import io.tablelog.planner.source.MaterializedSource;
import io.tablelog.planner.task.SharedFileCache;
import io.tablelog.storage.ObjectNotFoundException;
import java.time.Duration;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A MERGE, UPDATE or DELETE. It commits as version V only if its result equals that of running the
 * statement on version V - 1.
 */
public final class RowChangeJob extends TableJob {
  private final RedoPolicy policy;
  private final StatementFactory statementFactory;

  /** Creates a job that does nothing until it is committed. */
  public RowChangeJob(
      Table table, String operation, RedoPolicy policy, StatementFactory statementFactory) {
    super(table, operation);
    this.policy = policy;
    this.statementFactory = statementFactory;
  }

  /**
   * Runs {@code statement} once, and commits {@code transaction}. The caller closes both.
   *
   * @param batch null to commit without a batch id
   * @throws CommitConflictException also if {@link Statement#getOtherReads} have changed
   * @throws SchemaChangedException if the statement must be prepared for another definition. The
   *     transaction has then advanced to that definition, and has none of the statement's edits.
   */
  public static JobResult commitStatement(
      Transaction transaction, Statement statement, RedoPolicy policy, @Nullable BatchId batch) {
    try {
      return runStatement(transaction, statement, policy, batch);
    } catch (StaleSourceException e) {
      var unused = transaction.getAsync().getLock().releaseLock();
      throw e.toConflict("Run the statement again.");
    }
  }

  @Override
  protected boolean redoesConflicts() {
    return true;
  }

  @Override
  protected boolean detectsDuplicates() {
    return true;
  }

  @Override
  protected JobResult runAttempt(@Nullable BatchId batch) {
    try (Transaction transaction = table.beginTransaction()) {
      transaction.setOperation(operation);
      // Opening the lease has confirmed the head, so this lookup needs no request to the store.
      Optional<Committed> duplicate =
          Optional.ofNullable(batch).flatMap(transaction::findDuplicate);
      if (duplicate.isPresent()) {
        return describeDuplicate(duplicate.get());
      }
      return runUntilCommitted(transaction, batch);
    }
  }

  private JobResult runUntilCommitted(Transaction transaction, @Nullable BatchId batch) {
    Reruns reruns = new Reruns(transaction, policy, statementFactory);
    boolean isRerun = statementFactory.hasFailedRun();
    boolean isOversized = false;
    while (true) {
      try (Statement statement =
          isRerun && !isOversized
              ? statementFactory.prepareIncrementalStatement(transaction)
              : statementFactory.prepareStatement(transaction)) {
        return runStatement(transaction, statement, policy, batch);
      } catch (StaleSourceException e) {
        reruns.prepareRerun(e);
        isRerun = true;
      } catch (OversizedSourceException e) {
        checkState(
            isRerun && !isOversized, "Only an incremental statement may have a source condition");
        isOversized = true;
      } catch (RuntimeException e) {
        if (mayFollowCleanup(e)) {
          checkLeaseIsOpen(transaction, e);
        }
        throw e;
      }
    }
  }

  /** Returns whether {@code failure} may be a read of a file or a version that cleanup deleted. */
  private static boolean mayFollowCleanup(RuntimeException failure) {
    return failure instanceof ObjectNotFoundException
        || (failure instanceof TablelogException
            && !(failure instanceof CommitOutcomeUnknownException
                || failure instanceof CommitRefusedException
                || failure instanceof TableUnavailableException
                || failure instanceof SchemaChangedException));
  }

  /** Throws {@link LeaseClosedException} if the lease has stopped protecting the job's files. */
  private static void checkLeaseIsOpen(Transaction transaction, RuntimeException failure) {
    try {
      // Ending the reservation is a renewal, which the log refuses for a closed lease.
      transaction.reserveRows(Predicates.alwaysTrue(), Duration.ZERO);
    } catch (LeaseClosedException closure) {
      closure.addSuppressed(failure);
      throw closure;
    } catch (RuntimeException e) {
      failure.addSuppressed(e);
    }
  }

  private static JobResult runStatement(
      Transaction transaction, Statement statement, RedoPolicy policy, @Nullable BatchId batch) {
    Execution execution = new HoldAwareExecution(statement.getExecution(), transaction);
    try (var unused = SharedFileCache.registerStatement();
        var source =
            MaterializedSource.materializeSource(
                statement.getEngine(),
                statement.findSource().orElse(null),
                execution,
                transaction);
        var targetReads =
            new TargetReads(
                statement, transaction.getSnapshot().getDefinition().getSchema(), source)) {
      return new StatementRun(transaction, statement, execution, source, targetReads, policy)
          .runRounds(batch);
    }
  }
}
