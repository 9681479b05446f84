package io.tablelog.verification;

import io.tablelog.client.BatchId;
import io.tablelog.client.Change;
import io.tablelog.client.Committed;
import io.tablelog.client.internal.commit.TransactionJob;
import io.tablelog.core.driver.CommitPolicy;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Commits a {@link RewriteJob} through the production commit driver, with a random policy. */
final class DrivenRewrite extends TransactionJob<Committed> {
  private final RewriteJob job;
  private final BatchId batch;
  private final EventLoop loop;
  private List<Change> changes = List.of();

  DrivenRewrite(RewriteJob job, BatchId batch) {
    super(job.transaction);
    this.job = job;
    this.batch = batch;
    this.loop = job.cluster.loop;
  }

  CompletableFuture<Committed> commitRewrite() {
    job.transaction.requestHold(Duration.ZERO);
    job.transaction.setLockPredicate(job.plan.filter().predicate());
    CommitPolicy policy =
        CommitPolicy.createDefault(loop.drawElement(List.of(CommitPolicy.Size.values())))
            .withMaxRoundCount(loop.drawElement(List.of(2, 8)))
            .withAdmittedAppends(job.plan.isCompaction());
    return driveJob(policy, job.table.client.node(), /* startsExclusively= */ loop.drawChance(0.2));
  }

  @Override
  public CompletableFuture<RoundSize> advanceReadVersion() {
    return job.transaction
        .advanceReadVersion()
        .thenApply(
            advanced -> {
              changes = advanced;
              return changes.isEmpty()
                  ? RoundSize.EMPTY
                  : loop.drawChance(0.2) ? RoundSize.LARGE : RoundSize.SMALL;
            });
  }

  @Override
  public CompletableFuture<Void> runRound() {
    return job.applyChanges(changes);
  }

  @Override
  protected CompletableFuture<Committed> sendCommit() {
    return job.commitBatch(batch, /* redoCount= */ 0);
  }

  @Override
  protected String getSubject() {
    return "The rewrite";
  }

  @Override
  protected String describeRemedy() {
    return "";
  }
}
