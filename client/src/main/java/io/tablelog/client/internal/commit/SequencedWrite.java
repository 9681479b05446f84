package io.tablelog.client.internal.commit;

import io.tablelog.client.BatchId;
import io.tablelog.client.CommitOutcomeUnknownException;
import io.tablelog.client.Committed;
import io.tablelog.client.DefinitionCheck;
import io.tablelog.client.FileAllocator;
import io.tablelog.client.GroupedBatch;
import io.tablelog.client.internal.session.TableSession;
import io.tablelog.core.driver.PredicateLock;
import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.expression.PredicateCodec;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.FileList;
import io.tablelog.core.file.StatisticsSelection;
import io.tablelog.core.format.DataChange;
import io.tablelog.core.format.EntryPurpose;
import io.tablelog.core.format.TableFormat;
import io.tablelog.core.lease.HeldLease;
import io.tablelog.core.log.FormatFeature;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.message.FileAnnouncement;
import io.tablelog.core.runtime.Futures;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The uploads and the attempts of one entry of a sequencer. Unlike a transaction, it has no lease
 * and no snapshot of its own: its caller states what each attempt has read. Not thread-safe.
 */
public final class SequencedWrite {
  /**
   * What an attempt commits, apart from its files.
   *
   * @param members the batches of a group, or none for a compaction
   * @param reads matches the rows on which the files depend, or is null if there are none
   */
  public record Content(
      String operation,
      EntryPurpose purpose,
      List<GroupedBatch> members,
      @Nullable BoundPredicate reads,
      DefinitionCheck definitionCheck) {}

  /**
   * Where an attempt belongs in the log. The lists have request ids.
   *
   * @param firstReadVersion the oldest version from which its new files may hold rows, or 0
   * @param format that of the table at any time
   * @param precedingAttempts those whose effects it has read beyond {@code readVersion}
   * @param admittedAttempts the announced appends that may directly follow it
   * @param lockLeaseId the lease whose lock the attempt passes, and ends unless {@code keepsLock}
   */
  public record Position(
      long readVersion,
      long firstReadVersion,
      TableFormat format,
      List<Long> precedingAttempts,
      List<Long> admittedAttempts,
      long lockLeaseId,
      boolean keepsLock) {}

  /** {@code batch} identifies the attempt's entry, and is null if nothing was sent. */
  public record SentAttempt(
      long requestId, @Nullable BatchId batch, CompletableFuture<Committed> outcome) {}

  private final TableSession session;
  private final HeldLease lease;
  private final PendingCommit commit;
  private List<DataFile> removed = List.of();
  private List<DataFile> added = List.of();
  private int attemptCount;

  SequencedWrite(TableSession session, HeldLease lease, Consumer<FileAnnouncement> listener) {
    this.session = session;
    this.lease = lease;
    this.commit = new PendingCommit(session, lease, "write");
    commit.setAnnouncementListener(listener);
  }

  public FileAllocator getFileAllocator() {
    return commit.getFileAllocator();
  }

  /** Returns a lock of this write's lease. */
  public PredicateLock createLock() {
    return new PredicateLock(session.getLeaseTarget(), lease.getId());
  }

  /** Returns whether the lease is known to be closed, so that no attempt can commit. */
  public boolean isLeaseClosed() {
    return lease.hasEnded();
  }

  /**
   * Sends an attempt, after the previous one has been refused. The outcome has the exceptions of a
   * transaction's commit. A conflict without a version means that the committer did not find a
   * preceding attempt, or could not check the request against it.
   */
  public SentAttempt sendAttempt(
      Content content, List<DataFile> removedFiles, List<DataFile> addedFiles, Position position) {
    long requestId = session.getScheduler().nextRandomLong() | 1;
    AtomicReference<BatchId> sentBatch = new AtomicReference<>();
    Function<BatchId, CompletableFuture<Committed>> sendRequest =
        batch -> {
          sentBatch.set(batch);
          return commit.sendRequest(
              batch,
              () -> createRequest(content, position, requestId),
              () ->
                  DefinitionChecks.combineChecks(
                      List.of(content.definitionCheck(), commit.createVectorCheck())));
        };
    boolean isRedo = attemptCount++ > 0;
    CompletableFuture<Committed> outcome =
        Futures.callOperation(
            () -> {
              if (FormatFeature.ADDED_POSITIONS.isEnabledIn(position.format())) {
                commit.allowAddedPositions();
              }
              setFiles(content, removedFiles, addedFiles);
              // A copy of a refused attempt may still land, and must not pass for this one.
              return content.members().isEmpty()
                  ? sendRequest.apply(
                      isRedo
                          ? BatchId.generateBatchId(
                              "lease-" + lease.getId(), lease.allocateUpload().number())
                          : commit.generateBatchId())
                  : Futures.recoverFailure(
                      commit.sendGroup(content.members(), sendRequest),
                      CommitOutcomeUnknownException.class,
                      // The table has answered before, and one slow request must not cost a lock.
                      unknown ->
                          isRedo
                              ? commit.sendGroup(content.members(), sendRequest)
                              : CompletableFuture.failedFuture(unknown));
            });
    return new SentAttempt(requestId, sentBatch.get(), outcome);
  }

  /** Gives up the share of the lease. Idempotent. */
  public void close() {
    var unused = commit.close();
  }

  private void setFiles(Content content, List<DataFile> removedFiles, List<DataFile> addedFiles) {
    commit.cancelRemovals(removed);
    commit.cancelAdditions(added);
    BoundPredicate reads = content.reads();
    // Concurrent transactions tend to filter on the same columns.
    removed =
        FileList.projectFiles(
            StatisticsSelection.of(reads == null ? Set.of() : reads.getFieldIds()), removedFiles);
    added = addedFiles;
    commit.removeFiles(removed);
    commit.addFiles(added);
    commit.setOperation(content.operation());
    commit.setPurpose(content.purpose());
  }

  private static CommitRequest.Builder createRequest(
      Content content, Position position, long requestId) {
    CommitRequest.Builder request =
        CommitRequest.newBuilder()
            .setReadVersion(position.readVersion())
            .setLockLeaseId(position.lockLeaseId())
            .setKeepsLock(position.keepsLock());
    request
        .getSequencingBuilder()
        .addAllPrecedingAttempts(position.precedingAttempts())
        .addAllAdmittedAttempts(position.admittedAttempts());
    if (content.reads() != null) {
      request.addReadPredicates(PredicateCodec.encodePredicate(content.reads()));
    }
    request
        .getRecordBuilder()
        .getEntryBuilder()
        .setRequestId(requestId)
        .getDataBuilder()
        .setFirstReadVersion(position.firstReadVersion())
        .setKind(content.members().isEmpty() ? DataChange.Kind.COMPACTION : DataChange.Kind.WRITE);
    return request;
  }
}
