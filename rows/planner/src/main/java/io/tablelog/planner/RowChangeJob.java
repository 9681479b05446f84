package io.tablelog.planner;

import io.tablelog.client.BatchId;
import io.tablelog.client.Table;
import io.tablelog.client.Transaction;
import io.tablelog.jobs.JobResult;
import io.tablelog.jobs.TableJob;
import io.tablelog.jobs.rewrite.RedoPolicy;
import io.tablelog.planner.engine.Statement;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A MERGE, UPDATE or DELETE. It commits as version V only if its result equals that of running the
 * statement on version V - 1.
 */
public final class RowChangeJob extends TableJob {
  private final RedoPolicy policy;
  private final Function<Transaction, Statement> statementFactory;

  /**
   * Creates a job that does nothing until it is committed.
   *
   * @param statementFactory prepares the statement for a new transaction, once for each attempt,
   *     and never if the batch is committed already. It may add files and schema changes to the
   *     transaction.
   */
  public RowChangeJob(
      Table table,
      String operation,
      RedoPolicy policy,
      Function<Transaction, Statement> statementFactory) {
    super(table, operation);
    this.policy = policy;
    this.statementFactory = statementFactory;
  }

  @Override
  protected boolean redoesConflicts() {
    return true;
  }

  @Override
  protected JobResult runAttempt(@Nullable BatchId batch) {
    try (Transaction transaction = table.beginTransaction();
        Statement statement = statementFactory.apply(transaction)) {
      throw new UnsupportedOperationException(
          "The planner cannot run %s with %s yet".formatted(statement, policy));
    }
  }
}
