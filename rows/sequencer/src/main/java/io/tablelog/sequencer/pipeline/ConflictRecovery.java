package io.tablelog.sequencer.pipeline;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.client.CommitConflictException;
import io.tablelog.client.internal.commit.SequencedWrite;
import io.tablelog.core.driver.CommitDriver;
import io.tablelog.core.driver.CommitJob;
import io.tablelog.core.driver.CommitPolicy;
import io.tablelog.core.driver.PredicateLock;
import io.tablelog.core.expression.BoundPredicate;
import java.time.Duration;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Presents the groups that a conflict has rolled back as one job, whose {@link CommitDriver}
 * decides when they are computed again, and under which lock. Confined to the pipeline's loop.
 */
final class ConflictRecovery implements CommitJob {
  private static final CommitPolicy POLICY =
      CommitPolicy.forGroups(Duration.ofSeconds(30)).withMaxRoundCount(100);

  final long leaseId;

  private final CommitPipeline pipeline;
  private final PredicateLock lock;

  /** The groups that have yet to end. All of them pass one exclusive phase. */
  private final Set<AttemptContext> groups = new HashSet<>();

  private CommitConflictException conflict;
  private boolean allowsComputation;
  private boolean acceptsGroups = true;
  private CompletableFuture<Void> firstSend = completedFuture(null);

  /** Completes at the next conflict, or when no group is left. */
  private CompletableFuture<Void> outcome = completedFuture(null);

  ConflictRecovery(
      CommitPipeline pipeline, SequencedWrite write, CommitConflictException conflict) {
    this.pipeline = pipeline;
    this.lock = write.createLock();
    this.leaseId = write.getFileAllocator().getLeaseId();
    this.conflict = conflict;
  }

  /** The future fails if the groups cannot catch up. */
  CompletableFuture<Void> runDriver(Duration roundDuration) {
    return new CommitDriver(lock, POLICY, this, pipeline.getLoop(), roundDuration)
        .runJob()
        .whenComplete(
            (finished, failure) -> {
              var unused = lock.releaseLock();
            });
  }

  boolean allowsComputation() {
    return allowsComputation;
  }

  boolean isExclusive() {
    return lock.isExclusive();
  }

  boolean containsStep(Step step) {
    return groups.contains(step.context);
  }

  /** The batches that have waited behind the conflict join until the next attempt is sent. */
  void addGroups(Collection<AttemptContext> runningGroups) {
    if (acceptsGroups) {
      groups.addAll(runningGroups);
    }
  }

  void removeGroup(AttemptContext group) {
    groups.remove(group);
    if (groups.isEmpty()) {
      acceptsGroups = false;
      firstSend.complete(null);
      outcome.complete(null);
    }
  }

  /** Records that the last of {@code sentSteps} is sent, and returns whether it keeps the lock. */
  boolean recordSend(List<Step> sentSteps) {
    acceptsGroups = false;
    firstSend.complete(null);
    return sentSteps.stream().filter(this::containsStep).count() < groups.size();
  }

  void recordConflict(CommitConflictException next) {
    conflict = next;
    allowsComputation = false;
    acceptsGroups = !groups.isEmpty();
    lock.setPredicate(
        BoundPredicate.or(
            groups.stream().map(group -> group.reads).filter(Objects::nonNull).toList()));
    outcome.complete(null);
  }

  @Override
  public long getReadVersion() {
    return pipeline.getFollowedVersion();
  }

  @Override
  public CompletableFuture<RoundSize> advanceReadVersion() {
    long minVersion = conflict.getConflictingVersion();
    boolean isExclusive = lock.isExclusive();
    return CompletableFuture.runAsync(
            () -> {
              if (isExclusive) {
                pipeline.follower.followToConfirmedHead();
              } else {
                pipeline.follower.followToKnownHead(minVersion);
              }
            },
            PipelineLoop.THREADS)
        .thenApply(unused -> RoundSize.SMALL);
  }

  @Override
  public CompletableFuture<Void> runRound() {
    allowsComputation = true;
    if (!groups.isEmpty()) {
      firstSend = new CompletableFuture<>();
      outcome = new CompletableFuture<>();
    }
    return firstSend;
  }

  /** The pipeline sends each attempt as soon as it is uploaded. */
  @Override
  public CompletableFuture<Void> attemptCommit() {
    return outcome;
  }

  @Override
  public boolean isFinished() {
    return !acceptsGroups && groups.isEmpty();
  }

  @Override
  public RuntimeException createFailure(@Nullable String reason) {
    return new CommitConflictException(
        "The upserts cannot catch up with other writers%s. Send smaller batches, or give the sequencer more cores. %s"
            .formatted(reason == null ? "" : ": " + reason, conflict.getMessage()),
        conflict.getConflictingVersion(),
        conflict.getConflictingFiles());
  }
}
