package io.tablelog.core.commit;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import io.tablelog.core.commit.Decision.Postponed;
import io.tablelog.core.format.BatchKey;
import io.tablelog.core.format.BatchRecord;
import io.tablelog.core.format.DataChange;
import io.tablelog.core.format.Entry;
import io.tablelog.core.format.InboxOffer;
import io.tablelog.core.format.InboxReceipt;
import io.tablelog.core.format.Lease;
import io.tablelog.core.format.LeaseHolder;
import io.tablelog.core.format.LogObject;
import io.tablelog.core.format.LogRecord;
import io.tablelog.core.format.OpenLease;
import io.tablelog.core.format.RenewLease;
import io.tablelog.core.format.Reservation;
import io.tablelog.core.format.TableFormat;
import io.tablelog.core.format.TableHeaderOrBuilder;
import io.tablelog.core.lock.CommitDelays;
import io.tablelog.core.lock.LoggedReservations;
import io.tablelog.core.log.LogFile;
import io.tablelog.core.log.LogReader;
import io.tablelog.core.log.RetentionObjects;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.message.CommitResponse;
import io.tablelog.core.message.InboxRequest;
import io.tablelog.core.message.Refusal;
import io.tablelog.core.part.PartStore;
import io.tablelog.core.runtime.LazyValues;
import io.tablelog.core.service.ServiceException;
import io.tablelog.core.state.ControlState;
import io.tablelog.core.state.EntryBatches;
import io.tablelog.core.state.LeaseHolders;
import io.tablelog.core.state.LeaseIds;
import io.tablelog.core.state.MigrationSources;
import io.tablelog.core.state.StateTransition;
import io.tablelog.core.state.TableState;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Builds one log object. Each request is checked against the table state plus the requests accepted
 * before it. Does no I/O, and its time does not grow with the table or a request's age.
 */
final class Round {
  private static final int FULL_BYTE_COUNT = 4 << 20;

  /** A request checked further back than these limits is checked outside the loop again. */
  private static final int MAXIMUM_UNCHECKED_ENTRY_COUNT = 8192;

  private static final int MAXIMUM_UNCHECKED_OBJECT_COUNT = 256;

  private static final long MAXIMUM_CLOCK_CORRECTION_MS = 60_000;

  private final TableState state;
  private final BatchTracker batches;
  private final CommitDelays delays;
  private final LogReader log;
  private final PartStore parts;
  private final StateTransition transition;
  private final List<LogRecord> records = new ArrayList<>();
  private final List<Entry> entries = new ArrayList<>();

  private final AcceptedBatches acceptedBatches = new AcceptedBatches();
  private final Map<Long, InboxReceipt> receipts = new LinkedHashMap<>();
  private final List<PendingCommit> localCommits = new ArrayList<>();
  private final Supplier<RecentOpenings> recentOpenings;
  private int byteCount;

  Round(
      TableState state,
      long wallTimeMs,
      BatchTracker batches,
      CommitDelays delays,
      LogReader log,
      PartStore parts) {
    this.parts = parts;
    this.state = state;
    this.batches = batches;
    this.delays = delays;
    this.log = log;
    recentOpenings = LazyValues.memoizeResult(() -> new RecentOpenings(state, log));
    long aheadMs = state.position().timestampMs() - wallTimeMs;
    long timestampMs =
        aheadMs > 0 && aheadMs <= MAXIMUM_CLOCK_CORRECTION_MS ? wallTimeMs + aheadMs : wallTimeMs;
    transition = new StateTransition(state.control(), state.getSequence() + 1, timestampMs);
    batches.advanceTo(state);
    delays.readState(transition);
  }

  boolean isEmpty() {
    return records.isEmpty();
  }

  boolean isFull() {
    return byteCount >= FULL_BYTE_COUNT;
  }

  List<Entry> getEntries() {
    return entries;
  }

  /** Returns the requests that added records, except those that came from the inbox. */
  List<PendingCommit> getLocalCommits() {
    return localCommits;
  }

  /** Returns the state after this round's object. */
  ControlState finishTransition() {
    return transition.finishTransition();
  }

  LogObject buildObject(String attemptId, String writerAddress, Optional<InboxOffer> offer) {
    LogObject.Builder object = transition.describeState(LogObject.newBuilder());
    offer.ifPresent(object::setInboxOffer);
    return object
        .setTimeReversalSequence(
            object.getTimestampMs() < state.position().timestampMs()
                ? object.getSequence()
                : state.position().timeReversalSequence())
        .setRestoreBoundVersion(
            entries.stream()
                .filter(entry -> entry.getData().getKind() == DataChange.Kind.RESTORE)
                .mapToLong(Entry::getVersion)
                .max()
                .orElse(state.position().restoreBoundVersion()))
        .setAttemptId(attemptId)
        .setPreviousChecksum(state.position().checksum())
        .setWriterAddress(writerAddress)
        .addAllRecords(records)
        .addAllInboxReceipts(receipts.values())
        .build();
  }

  /** Decides a request, and adds its record to the object if it is accepted. */
  Decision decideCommit(PendingCommit pending) {
    if (pending.inboxRequest != null && !meetsConditions(pending.inboxRequest)) {
      return Postponed.LEFT_TO_WRITER;
    }
    // A writer that has become the committer may read its own request from the inbox.
    if (pending.inboxCopy != null && receipts.containsKey(pending.inboxCopy.getRequestId())) {
      return Postponed.NEEDS_NEXT_ROUND;
    }
    int recordCount = records.size();
    Decision decision = checkAndAccept(pending);
    if (pending.loaded != null && pending.request.getRecord().hasEntry()) {
      recordOutcome(pending, pending.loaded, decision, records.size() > recordCount);
    }
    if (records.size() > recordCount) {
      if (pending.inboxCopy != null) {
        addReceipt(pending.inboxCopy.getRequestId(), decision);
      }
      if (pending.inboxRequest == null) {
        localCommits.add(pending);
      }
    }
    return decision;
  }

  /** Tells the lock queue what has become of an entry. */
  private void recordOutcome(
      PendingCommit pending, LoadedCommit commit, Decision decision, boolean isAccepted) {
    if (isAccepted) {
      delays.recordAcceptedEntry(pending.request, transition);
    }
    if (!(decision instanceof Decision.Response answer) || answer.response().hasRetryAfterMs()) {
      return;
    }
    Refusal refusal = answer.response().getRefusal();
    if (answer.response().hasRefusal() && refusal.getReason() == Refusal.Reason.CONFLICT) {
      delays.recordConflict(
          new CommitFootprint(pending.request, commit), refusal.getVersion(), pending.response);
    } else if (!isFollowedBySameWriter(pending.request, answer.response())) {
      delays.recordDecision(pending.request);
    }
  }

  private boolean meetsConditions(InboxRequest stored) {
    Lease renewed =
        transition.findLease(stored.getRequest().getRecord().getRenewLease().getLeaseId());
    return stored.getDefinitionVersion() == transition.getHeader().getDefinitionVersion()
        && (renewed == null || renewed.getRenewalCount() == stored.getRenewalCount());
  }

  private void addReceipt(long requestId, Decision decision) {
    InboxReceipt.Builder receipt =
        InboxReceipt.newBuilder()
            .setRequestId(requestId)
            .setVersion(transition.getHeader().getVersion());
    if (decision instanceof Decision.AcceptedControlRecord accepted) {
      receipt.setLeaseId(accepted.leaseId());
    }
    receipts.put(requestId, receipt.build());
  }

  private Decision checkAndAccept(PendingCommit pending) {
    LoadedCommit commit = pending.loaded;
    if (commit == null) {
      return Postponed.NEEDS_PREPARATION;
    }
    Decision earlyDecision = checkBatch(pending);
    AttemptChain chain = null;
    if (earlyDecision == null && AttemptChain.isChained(pending.request)) {
      chain = new AttemptChain(pending.request, state, entries, log);
      earlyDecision = chain.resolveRequest(pending, parts);
      commit = requireNonNull(pending.loaded);
    }
    if (earlyDecision == null) {
      earlyDecision = checkRules(pending, commit);
    }
    if (earlyDecision == null && HistoryChecker.isNeeded(commit)) {
      earlyDecision =
          chain == null
              ? checkConflicts(commit.readSet(), pending.historyCheck)
              : checkChain(chain, commit, pending.historyCheck);
    }
    if (earlyDecision == null
        && commit.record().hasRetain()
        && pending.request.hasRequiredRetentionObjectCount()) {
      earlyDecision = checkRetentionBarriers(requireNonNull(pending.historyCheck).sequence());
    }
    if (earlyDecision == null) {
      earlyDecision = checkLocks(pending, commit);
    }
    return earlyDecision != null ? earlyDecision : acceptRequest(pending.request, commit);
  }

  /** The attempts of a chain share one right to a redo, which ends with the last. */
  private static boolean isFollowedBySameWriter(CommitRequest request, CommitResponse response) {
    return response.hasAccepted()
        ? request.getKeepsLock()
        : response.getRefusal().getReason() == Refusal.Reason.ATTEMPT_MISSING;
  }

  private @Nullable Decision checkBatch(PendingCommit pending) {
    List<BatchKey> keys = pending.listBatchKeys(state.getHeader());
    BatchTracker.Status status = batches.findStatus(keys, pending.batchLookups);
    if (status.needsLookup()
        || !pending.listUnknownGroupKeys(batches, state.getHeader()).isEmpty()) {
      return Postponed.NEEDS_PREPARATION;
    }
    BatchRecord original = status.original();
    for (BatchKey key : keys) {
      original = original != null ? original : acceptedBatches.findBatch(key);
    }
    for (BatchKey key : keys) {
      original =
          original != null
              ? original
              : MigrationSources.findAdoptedBatch(key, transition.getHeader());
    }
    return original == null
        ? null
        : Decision.answerRepeatedBatch(pending.request.getRecord().getEntry(), original);
  }

  private @Nullable Decision checkRules(PendingCommit pending, LoadedCommit commit) {
    try {
      FormatRules.checkCommit(pending.request, commit, transition.getHeader());
      BatchIdRule.checkEntry(commit.record().getEntry(), transition.getHeader());
      NamingRules.checkAuthorizedName(
          pending.request.getAuthorizedName(), pending.request.getTable(), transition.getHeader());
      LeaseAccess.checkAccess(pending.request, commit.record(), transition);
      Refusal refusal =
          RecordRules.checkRequest(pending.request, commit, transition, state.getSequence());
      if (pending.hasMembersOrPredecessor()) {
        refusal =
            new GroupCheck(pending, batches, acceptedBatches, transition)
                .checkGroup(commit, state.getHeader(), refusal);
      }
      return refusal == null ? null : Decision.refuseCommit(refusal);
    } catch (ServiceException | IllegalArgumentException failure) {
      return new Decision.Invalid(failure);
    }
  }

  private @Nullable Decision checkConflicts(
      ReadSet readSet, HistoryChecker.@Nullable Result checked) {
    if (checked == null) {
      return Postponed.NEEDS_PREPARATION;
    }
    if (checked.refusal() != null) {
      return Decision.refuseCommit(checked.refusal());
    }
    if (readSet.isEmpty()) {
      return null;
    }
    if (state.getVersion() - checked.version() > MAXIMUM_UNCHECKED_ENTRY_COUNT
        || state.getSequence() - checked.sequence() > MAXIMUM_UNCHECKED_OBJECT_COUNT) {
      return Postponed.NEEDS_PREPARATION;
    }
    for (long sequence = checked.sequence() + 1; sequence <= state.getSequence(); sequence++) {
      LogFile file = log.findCached(sequence);
      Decision earlyDecision =
          file == null
              ? Postponed.NEEDS_PREPARATION
              : checkEntries(readSet, file.getEntries(), Postponed.NEEDS_PREPARATION);
      if (earlyDecision != null) {
        return earlyDecision;
      }
    }
    return checkEntries(readSet, entries, Postponed.NEEDS_NEXT_ROUND);
  }

  private static @Nullable Decision checkChain(
      AttemptChain chain, LoadedCommit commit, HistoryChecker.@Nullable Result checked) {
    if (checked == null) {
      return Postponed.NEEDS_PREPARATION;
    }
    Decision conflict =
        checkEntries(
            commit.readSet(),
            chain.listOtherEntries(),
            AttemptChain.refuseChain("another entry's files are not in memory"));
    return conflict != null ? conflict : chain.checkRemovals(commit, checked.missingFiles());
  }

  private static @Nullable Decision checkEntries(
      ReadSet readSet, List<Entry> entries, Decision ifUndecided) {
    for (Entry entry : entries) {
      if (readSet.needsAnyPart(entry.getData())) {
        return ifUndecided;
      }
      ChangedFiles files = ChangedFiles.decodeInline(entry.getData());
      if (Iterables.any(
          files.getRemoved(), file -> readSet.needsStatistics(entry.getData(), file))) {
        return ifUndecided;
      }
      Refusal conflict = readSet.findConflict(entry, files);
      if (conflict != null) {
        return Decision.refuseCommit(conflict);
      }
    }
    return null;
  }

  /** Postpones a request if the stored retention may have grown after {@code checkedSequence}. */
  private @Nullable Decision checkRetentionBarriers(long checkedSequence) {
    if (state.getSequence() - checkedSequence > MAXIMUM_UNCHECKED_OBJECT_COUNT) {
      return Postponed.NEEDS_PREPARATION;
    }
    for (long sequence = checkedSequence + 1; sequence <= state.getSequence(); sequence++) {
      LogFile file = log.findCached(sequence);
      if (file == null || file.body().getRecordsList().contains(RetentionObjects.BARRIER)) {
        return Postponed.NEEDS_PREPARATION;
      }
    }
    return records.contains(RetentionObjects.BARRIER) ? Postponed.NEEDS_NEXT_ROUND : null;
  }

  private @Nullable Decision checkLocks(PendingCommit pending, LoadedCommit commit) {
    CommitFootprint footprint = new CommitFootprint(pending.request, commit);
    CommitDelays.Delay delay = delays.findDelay(footprint).orElse(null);
    if (delay == null) {
      return null;
    }
    delays.recordDelay(footprint, pending.response);
    return pending.wait == PendingCommit.Wait.ENDED
        ? new Decision.Response(DelayedCommits.RETRY_RESPONSE)
        : new Decision.Delayed(delay);
  }

  /** Answers with the last record, which is the data entry of a request that has several. */
  private Decision acceptRequest(CommitRequest request, LoadedCommit commit) {
    LogRecord requested = commit.record();
    TableFormat upgrade = FormatRules.findUpgrade(request, transition.getHeader());
    if (upgrade != null) {
      addRecord(LogRecord.newBuilder().setUpgradeFormat(upgrade).build());
    }
    if (requested.hasOpenLease()) {
      return openLease(request, requested.getOpenLease());
    }

    Decision answer = null;
    for (LogRecord record :
        CompoundCommits.listRecords(request, requested, transition.getHeader().getVersion())) {
      answer = acceptRecord(record, commit.rowIds());
    }
    return requireNonNull(answer);
  }

  private Decision openLease(CommitRequest request, OpenLease requested) {
    LeaseHolder holder = request.getLeaseHolder();
    Long earlierId =
        holder.getRequestId() == 0 ? null : recentOpenings.get().findLeaseId(holder.getRequestId());
    if (earlierId != null) {
      Lease earlier = transition.findLease(earlierId);
      if (earlier == null) {
        return Decision.refuseCommit(
            Refusals.createRefusal(
                Refusal.Reason.LEASE_CLOSED,
                "Another copy of the request opened leaseId=%d, which is closed",
                earlierId));
      }
      if (earlier.getMarkedSequence() == 0) {
        return new Decision.AcceptedControlRecord(earlierId);
      }
    }
    if ((request.hasFirstSentTimestampMs() || request.hasResentAfterSequence())
        && !recentOpenings.get().hasAllOpeningsSince(request)) {
      return Decision.refuseCommit(
          Refusals.createRefusal(
                  Refusal.Reason.OPENING_TOO_OLD,
                  "Another copy of requestId=%d may have opened a lease that has closed",
                  holder.getRequestId())
              .toBuilder()
              .setHeadSequence(state.getSequence())
              .build());
    }

    OpenLease logged =
        transition.getHeader().hasFormat()
            ? requested
            : requested.toBuilder().setRequestId(holder.getRequestId()).build();
    addRecord(LeaseHolders.createOpenRecord(logged, holder, transition.getHeader().getFormat()));
    long leaseId = LeaseIds.getLastId(transition.getHeader());
    recentOpenings.get().addOpening(holder.getRequestId(), leaseId);
    return new Decision.AcceptedControlRecord(leaseId);
  }

  private Decision acceptRecord(LogRecord requested, RowIdAssignment rowIds) {
    if (!requested.hasEntry()) {
      RenewLease renewal = requested.getRenewLease();
      addRecord(
          renewal.hasRewriteReservation()
              ? requested.toBuilder().setRenewLease(assignPriority(renewal)).build()
              : requested);
      if (renewal.hasReservation() || renewal.hasRewriteReservation()) {
        delays.readState(transition);
      }
      return new Decision.AcceptedControlRecord(/* leaseId= */ 0);
    }
    TableHeaderOrBuilder header = transition.getHeader();
    Entry.Builder numbered = requested.getEntry().toBuilder().setVersion(header.getVersion() + 1);
    if (numbered.hasData() && header.hasFormat()) {
      rowIds.assignRowIds(numbered.getDataBuilder(), header.getNextRowId(), numbered.getVersion());
    }
    Entry entry = numbered.build();
    addRecord(LogRecord.newBuilder().setEntry(entry).build());
    entries.add(entry);
    EntryBatches.listRecords(entry, header).forEach(acceptedBatches::addBatch);
    return Decision.acceptCommit(entry.getVersion());
  }

  /** The record states the priority, so that every committer orders the reservations alike. */
  private RenewLease assignPriority(RenewLease renewal) {
    Reservation replaced =
        requireNonNull(transition.findLease(renewal.getLeaseId())).getRewriteReservation();
    RenewLease.Builder logged = renewal.toBuilder().clearKeepsPriority();
    logged
        .getRewriteReservationBuilder()
        .setFirstSequence(
            renewal.getKeepsPriority() ? LoggedReservations.getFirstSequence(replaced) : 0);
    return logged.build();
  }

  private void addRecord(LogRecord record) {
    transition.applyRecord(record);
    records.add(record);
    byteCount += record.getSerializedSize();
  }
}
