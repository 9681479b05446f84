package io.tablelog.data.job;

import io.tablelog.client.BatchId;
import io.tablelog.client.Table;
import io.tablelog.client.Transaction;
import io.tablelog.data.engine.Database;
import io.tablelog.data.engine.Session;
import io.tablelog.data.input.RowSource;
import io.tablelog.jobs.Job;
import io.tablelog.jobs.JobResult;
import io.tablelog.jobs.TableJob;
import io.tablelog.jobs.compaction.CompactionOptions;
import io.tablelog.jobs.rewrite.RedoPolicy;
import io.tablelog.jobs.rewrite.RewriteLoop;
import io.tablelog.jobs.rewrite.Rewriter;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A merge, delete or overwrite. */
public final class RewriteJob extends TableJob {
  private final Database database;
  private final RedoPolicy policy;
  private final Function<RewriteContext, Rewriter> rewriterFactory;

  private RewriteJob(
      Database database,
      Table table,
      String operation,
      RedoPolicy policy,
      Function<RewriteContext, Rewriter> rewriterFactory) {
    super(table, operation);
    this.database = database;
    this.policy = policy;
    this.rewriterFactory = rewriterFactory;
  }

  public static Job createMerge(
      Database database,
      Table table,
      RowSource source,
      List<String> keyColumns,
      RedoPolicy policy) {
    List<String> keys = List.copyOf(keyColumns);
    return new RewriteJob(
        database, table, "merge", policy, context -> new MergeRewriter(context, source, keys));
  }

  public static Job createDelete(
      Database database, Table table, String condition, RedoPolicy policy) {
    return new RewriteJob(
        database,
        table,
        "delete",
        policy,
        context -> new ReplaceRewriter(context, condition, null));
  }

  public static Job createOverwrite(
      Database database, Table table, RowSource source, String condition, RedoPolicy policy) {
    return new RewriteJob(
        database,
        table,
        "overwrite",
        policy,
        context -> new ReplaceRewriter(context, condition, source));
  }

  @Override
  protected boolean redoesConflicts() {
    return true;
  }

  @Override
  protected JobResult runAttempt(@Nullable BatchId batch) {
    try (Transaction transaction = table.beginTransaction();
        Session session = database.openSession()) {
      transaction.setOperation(operation);
      Rewriter rewriter =
          rewriterFactory.apply(
              new RewriteContext(session, table, transaction, CompactionOptions.DEFAULT));
      return RewriteLoop.runJob(transaction, rewriter, policy, batch);
    }
  }
}
