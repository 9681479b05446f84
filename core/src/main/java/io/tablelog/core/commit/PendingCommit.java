package io.tablelog.core.commit;

import io.tablelog.core.format.BatchKey;
import io.tablelog.core.format.DataChange;
import io.tablelog.core.format.Entry;
import io.tablelog.core.format.GroupMember;
import io.tablelog.core.format.InboxReceipt;
import io.tablelog.core.format.TableHeader;
import io.tablelog.core.log.LogReader;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.message.CommitResponse;
import io.tablelog.core.message.InboxRequest;
import io.tablelog.core.service.RequestContext;
import io.tablelog.core.state.BatchScopes;
import io.tablelog.core.state.EntryBatches;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A request in the commit loop, with the results of the work done for it outside the loop. */
final class PendingCommit {
  /** The progress of a request's one wait in {@link DelayedCommits}. */
  enum Wait {
    NOT_STARTED,
    STARTED,
    ENDED
  }

  /** A request gets priority once the log has outdated its conflict check this often. */
  private static final int PRIORITY_POSTPONEMENT_COUNT = 2;

  final CommitRequest request;
  final RequestContext context;
  final CompletableFuture<CommitResponse> response = new CompletableFuture<>();

  @Nullable LoadedCommit loaded;
  Map<BatchTracker.BatchName, BatchTracker.StoredLookup> batchLookups = Map.of();
  HistoryChecker.@Nullable Result historyCheck;

  /** How many rounds have postponed the request although it had passed a conflict check. */
  private int postponementCount;

  /** Whether the head has been confirmed since the request arrived. */
  boolean headConfirmed;

  Wait wait = Wait.NOT_STARTED;

  /** The end of the request's one wait in {@link WaitingSuccessors}, once that has started. */
  @Nullable Long successorDeadlineNanos;

  /** The versions that the request's preceding attempts had in its last round. */
  Set<Long> precedingVersions = Set.of();

  /** The stored form of another writer's request, or null if this process has the caller. */
  final @Nullable InboxRequest inboxRequest;

  /** Null unless the request is in the inbox. */
  @Nullable InboxCopy inboxCopy;

  /** Whether an earlier request stored {@link #inboxCopy}, so that this one repeats its batch. */
  boolean hasResumedCopy;

  /** Counts the request's first copy in the inbox, and each one that followed a timeout. */
  int storeCount;

  long storedNanos;

  /** For a renewal, the lease's renewal count in the last copy, which no other count accepts. */
  long storedRenewalCount;

  /** Whether the last round, which went to the inbox, decided the request without a record. */
  boolean needsOnlyAnswer;

  PendingCommit(CommitRequest request, RequestContext context) {
    this.request = request;
    this.context = context;
    this.inboxRequest = null;
  }

  /** The writer of {@code stored} reads only the log, so it sees no redirect and no lock. */
  PendingCommit(InboxRequest stored, long baseSequence) {
    this.request = stored.getRequest().toBuilder().clearAcceptsRedirect().clearLock().build();
    this.context = RequestContext.NONE;
    this.inboxRequest = stored;
    this.inboxCopy = new InboxCopy(stored.getId(), baseSequence);
  }

  long getRequestId() {
    return request.getRecord().getEntry().getRequestId();
  }

  boolean isBlindAppend() {
    DataChange change = request.getRecord().getEntry().getData();
    return request.getReadPredicatesCount() == 0
        && change.getAdded().getFileCount() > 0
        && change.getRemoved().getFileCount() == 0;
  }

  void recordPostponement() {
    if (historyCheck != null && historyCheck.refusal() == null) {
      postponementCount++;
    }
  }

  /** Returns 0, or else the rank in which a round decides the request before all others. */
  int getPriority() {
    return postponementCount < PRIORITY_POSTPONEMENT_COUNT ? 0 : postponementCount;
  }

  /** Returns whether a round after {@code headSequence} should wait for the conflict check. */
  boolean needsPriorityCheck(long headSequence) {
    return getPriority() > 0
        && historyCheck != null
        && historyCheck.refusal() == null
        && historyCheck.sequence() < headSequence;
  }

  /**
   * Returns the decision that follows from the request's receipt up to {@code headSequence}, or
   * null if the request has yet to be decided.
   */
  @Nullable Decision checkReceipt(LogReader log, long headSequence) {
    if (inboxCopy == null) {
      return null;
    }
    if (!inboxCopy.searchCache(log, headSequence)) {
      return Decision.Postponed.NEEDS_PREPARATION;
    }
    if (inboxRequest != null) {
      return inboxCopy.canCommitAfterSequence(headSequence)
          ? null
          : Decision.Postponed.LEFT_TO_WRITER;
    }
    InboxReceipt receipt = inboxCopy.findReceipt();
    // A committer of release 0.2 has refused the copy, and logged the hold that it asked for.
    if (receipt != null && receipt.getIsRefused()) {
      inboxCopy = null;
      hasResumedCopy = false;
      return null;
    }
    return receipt == null
        ? null
        : Decision.answerReceipt(receipt, hasResumedCopy && request.getRecord().hasEntry());
  }

  /** Returns whether the request needs a {@link GroupCheck}. */
  boolean hasMembersOrPredecessor() {
    Entry entry = request.getRecord().getEntry();
    return entry.getMembersCount() > 0 || entry.hasPredecessor();
  }

  /** Returns the keys that must be searched in the checkpoint before a {@link GroupCheck}. */
  List<BatchKey> listUnknownGroupKeys(BatchTracker batches, TableHeader header) {
    if (!hasMembersOrPredecessor()) {
      return List.of();
    }
    Entry entry = request.getRecord().getEntry();
    BatchKey entryKey = BatchScopes.resolveKey(entry.getBatch(), header);
    List<BatchKey> keys = new ArrayList<>();
    if (entry.hasPredecessor() && !batches.tryTrackHighest(entryKey, batchLookups)) {
      keys.add(entryKey);
    }
    for (GroupMember member : entry.getMembersList()) {
      BatchKey key = EntryBatches.createKey(entryKey, member);
      if (batches.findStatus(key, batchLookups).needsLookup()
          || (member.hasPredecessor() && !batches.tryTrackHighest(key, batchLookups))) {
        keys.add(key);
      }
    }
    return keys;
  }

  /** Returns the keys of the request's own batch in a table with {@code header}. */
  List<BatchKey> listBatchKeys(TableHeader header) {
    if (!request.getRecord().hasEntry()) {
      return List.of();
    }
    BatchKey key = request.getRecord().getEntry().getBatch();
    long replacedIncarnation = request.getCreation().getReplacedIncarnation();
    return replacedIncarnation == 0
        ? List.of(BatchScopes.resolveKey(key, header))
        : List.of(
            key,
            BatchScopes.resolveKey(
                key.toBuilder().setIncarnation(replacedIncarnation).build(), header));
  }
}
