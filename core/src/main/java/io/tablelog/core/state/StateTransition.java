package io.tablelog.core.state;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Iterables;
import io.tablelog.core.file.Upload;
import io.tablelog.core.format.Baseline;
import io.tablelog.core.format.CleanupProgress;
import io.tablelog.core.format.ConsumedUpload;
import io.tablelog.core.format.DataChange;
import io.tablelog.core.format.Entry;
import io.tablelog.core.format.Erasure;
import io.tablelog.core.format.ErasureProgress;
import io.tablelog.core.format.GroupMember;
import io.tablelog.core.format.Lease;
import io.tablelog.core.format.LogObject;
import io.tablelog.core.format.LogRecord;
import io.tablelog.core.format.OpenLease;
import io.tablelog.core.format.OpenTypedLease;
import io.tablelog.core.format.Promotion;
import io.tablelog.core.format.PublishCheckpoint;
import io.tablelog.core.format.RenewLease;
import io.tablelog.core.format.Reservation;
import io.tablelog.core.format.TableFormat;
import io.tablelog.core.format.TableHeader;
import io.tablelog.core.format.TableHeaderOrBuilder;
import io.tablelog.core.log.CorruptLogException;
import io.tablelog.core.log.LogFile;
import io.tablelog.core.log.LogRedaction;
import io.tablelog.core.log.RedactedLogException;
import io.tablelog.core.log.TableFormats;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Applies the records of one log object to a {@link ControlState}. The writer uses it to compute
 * the object's derived fields, and every reader to check them. Not thread-safe.
 */
public final class StateTransition {
  private static final int GARBAGE_CHAIN_LENGTH = 8;

  private final long sequence;
  private final long timestampMs;
  private final TableHeader.Builder header;
  private final LeaseMap.Builder leases;
  private final List<Lease> closedLeases = new ArrayList<>();
  private long keptLeaseId;
  private @Nullable ControlState finished;

  public StateTransition(ControlState before, long sequence, long timestampMs) {
    this.sequence = sequence;
    this.timestampMs = timestampMs;
    this.header = before.getHeader().toBuilder();
    this.leases = before.editLeases();
  }

  /**
   * Returns the state after {@code file}.
   *
   * @throws CorruptLogException if {@code file} does not follow from {@code before}
   */
  public static ControlState replayLogFile(
      ControlState before, long previousChecksum, LogFile file) {
    if (file.body().hasRedaction()) {
      throw new RedactedLogException(file.getSequence());
    }
    ControlState after = replayWithoutDigests(before, previousChecksum, file);
    if (!after.matchesDigests(file.body())) {
      throw new CorruptLogException(file.getSequence(), "does not match its state digest");
    }
    return after;
  }

  /**
   * Like {@link #replayLogFile}, for an object up to the baseline. The result has the right header,
   * but its leases may lack their predicates.
   */
  public static ControlState replayWithoutDigests(
      ControlState before, long previousChecksum, LogFile file) {
    LogObject body = file.body();
    if (body.getPreviousChecksum() != previousChecksum) {
      throw new CorruptLogException(body.getSequence(), "was written after another predecessor");
    }
    StateTransition transition =
        new StateTransition(before, body.getSequence(), body.getTimestampMs());
    try {
      body.getRecordsList().forEach(transition::applyRecord);
    } catch (IllegalArgumentException e) {
      throw new CorruptLogException(body.getSequence(), "cannot be applied: " + e.getMessage());
    }
    return transition.finishTransition();
  }

  /** Returns the header after the records applied so far. */
  public TableHeaderOrBuilder getHeader() {
    return header;
  }

  /** Returns the lease if it is open. */
  public @Nullable Lease findLease(long leaseId) {
    return leases.findLease(leaseId);
  }

  /** Returns the open leases, in a time that grows with their number. */
  public Collection<Lease> getLeases() {
    return leases.build().values();
  }

  /** Returns the open leases that have a reservation of any kind, even an expired one. */
  public List<Lease> listReservingLeases() {
    return leases.listReservingLeases();
  }

  /** Applies a record that the commit loop has accepted. */
  public void applyRecord(LogRecord record) {
    finished = null;
    switch (record.getKindCase()) {
      case ENTRY -> applyEntry(record.getEntry());
      case OPEN_LEASE -> putLease(createLease(record.getOpenLease()));
      case OPEN_TYPED_LEASE -> openTypedLease(record.getOpenTypedLease());
      case RENEW_LEASE -> renewLease(record.getRenewLease());
      case MARK_LEASE ->
          putLease(
              requireLease(record.getMarkLease().getLeaseId()).toBuilder()
                  .setMarkedSequence(sequence));
      case CLOSE_LEASE -> closeLease(record.getCloseLease().getLeaseId());
      case PUBLISH_CHECKPOINT -> publishCheckpoint(record.getPublishCheckpoint());
      case PUBLISH_EXPORT -> Exports.publishExport(header, record.getPublishExport(), timestampMs);
      case KEEP_LEASE -> keptLeaseId = requireLease(record.getKeepLease().getLeaseId()).getId();
      case RETAIN -> header.setRetention(record.getRetain());
      case RECORD_CLEANUP -> recordCleanup(record.getRecordCleanup());
      case PUBLISH_BASELINE -> publishBaseline(record.getPublishBaseline());
      case RECORD_ERASURE -> recordErasure(record.getRecordErasure());
      case SET_NAMING -> header.setNaming(record.getSetNaming());
      case FENCE -> header.setFence(record.getFence());
      case PROMOTE -> applyPromotion(record.getPromote());
      case UPGRADE_FORMAT -> upgradeFormat(record.getUpgradeFormat());
      // All reader features are known, so only a writer feature can define an unknown kind.
      case KIND_NOT_SET ->
          checkArgument(
              !TableFormats.canWrite(TableFormats.CAPABILITIES, header.getFormat()),
              "a record has an unknown kind");
    }
  }

  /** Sets the fields of {@code object} that follow from its records. */
  public LogObject.Builder describeState(LogObject.Builder object) {
    if (header.hasCheckpoint()) {
      object.setCheckpoint(header.getCheckpoint());
    }
    if (header.getErasure().hasBaseline()) {
      object.setBaseline(header.getErasure().getBaseline());
    }
    StateDigest digest = finishTransition().computeDigest();
    return object
        .setSequence(sequence)
        .setFormatVersion(header.getFormat().getVersion())
        .addAllReaderFeatures(header.getFormat().getReaderFeaturesList())
        .setTimestampMs(timestampMs)
        .setVersion(header.getVersion())
        .setStateDigest(digest.readerDigest())
        .setWriterStateDigest(digest.writerDigest())
        .setErasableSequence(header.getErasure().getErasableSequence())
        .addAllGarbageSequences(header.getGarbageSequencesList())
        .addAllClosedLeases(closedLeases);
  }

  /** Returns the state after the records applied so far. */
  public ControlState finishTransition() {
    if (finished == null) {
      finished = new ControlState(header.build(), leases.build());
    }
    return finished;
  }

  private void upgradeFormat(TableFormat format) {
    if (!header.hasFormat()) {
      header.setConsecutiveLeaseCount(header.getOpenedLeaseCount());
      boolean isEmptyLog = header.getVersion() == 0 && header.getOpenedLeaseCount() == 0;
      header.setErasure(
          Erasure.newBuilder()
              .setErasableSequence(isEmptyLog ? 0 : sequence)
              .setBaselineTimestampMs(timestampMs)
              .setCompactionTimestampMs(timestampMs));
    }
    header.setFormat(TableFormats.mergeFormats(header.getFormat(), format));
  }

  private void applyPromotion(Promotion promotion) {
    leases.build().keySet().forEach(this::closeLease);
    LeaseIds.skipOrdinals(header);
    Exports.withdrawExports(header, timestampMs);
    if (promotion.getOldestCopied().getVersion() > header.getRetention().getVersion()) {
      header.setRetention(promotion.getOldestCopied());
    }
    header.getErasureBuilder().setProgress(promotion.getErasureProgress());
    header
        .addFormerIdentitiesBuilder()
        .setPromotionId(header.getPromotionId())
        .setIncarnation(header.getIncarnation())
        .setLastVersion(header.getVersion());
    header.setPromotionId(promotion.getPromotionId()).clearFence();
  }

  private void applyEntry(Entry entry) {
    if (entry.getVersion() != header.getVersion() + 1) {
      throw new IllegalArgumentException(
          "version=%d follows version=%d".formatted(entry.getVersion(), header.getVersion()));
    }
    TableVersion.applyToHeader(header, entry, timestampMs);
    if (entry.hasData()) {
      entry.getMembersList().forEach(this::consumeInputs);
      applyDataChange(entry.getData(), entry.getBatch().getWriterId());
    } else if (entry.hasDrop()) {
      if (keptLeaseId != 0) {
        BatchScopes.extendScope(header, entry.getVersion() + 1);
      }
      leases.build().keySet().stream().filter(id -> id != keptLeaseId).forEach(this::closeLease);
      keptLeaseId = 0;
      Exports.withdrawExports(header, timestampMs);
      addToGarbageChain();
      markErasable();
    }
  }

  private void applyDataChange(DataChange change, String writerId) {
    change.getUploadsList().forEach(upload -> consumeUpload(upload, writerId));
    if (change.getTransactionLeaseId() != 0) {
      closeLease(change.getTransactionLeaseId());
    }
    if (change.getRemoved().getFileCount() > 0 || change.getKind() == DataChange.Kind.RESTORE) {
      addToGarbageChain();
    }
    if (change.getRemoved().getFileCount() > 0) {
      markErasable();
    }
    if (change.getKind() == DataChange.Kind.RESTORE
        && !header.getRestoreSequencesList().contains(sequence)) {
      header.addRestoreSequences(sequence);
    }
  }

  /** No key enters the lease's digest, so cleanup takes the inputs for orphans. */
  private void consumeInputs(GroupMember member) {
    if (member.getUploadNumbersCount() > 0) {
      addToGarbageChain();
    }
    for (long number : member.getUploadNumbersList()) {
      consumeUpload(
          ConsumedUpload.newBuilder().setLeaseId(member.getLeaseId()).setNumber(number).build(),
          member.getWriterId());
    }
  }

  private void consumeUpload(ConsumedUpload upload, String writerId) {
    Lease lease = requireLease(upload.getLeaseId());
    Lease.Builder renewed = renewLease(lease);
    if (lease.hasHolder() && !lease.getHolder().getWriterId().equals(writerId)) {
      renewed.getHolderBuilder().setWriterId(writerId);
    }
    putLease(
        renewed
            .clearConsumedUploadRanges()
            .addAllConsumedUploadRanges(ConsumedUploads.addUpload(lease, upload.getNumber()))
            .setDataKeyDigest(lease.getDataKeyDigest() + upload.getDataKeyDigest())
            .setFirstCommitSequence(
                lease.getFirstCommitSequence() == 0 ? sequence : lease.getFirstCommitSequence())
            .setLastCommitSequence(sequence));
  }

  private void openTypedLease(OpenTypedLease open) {
    Lease.Builder lease =
        createLease(open.getLease())
            .setHolder(open.getHolder())
            .setPurposeValue(open.getLease().getPurposeValue());
    Exports.pinExports(header, lease);
    putLease(lease);
  }

  private Lease.Builder createLease(OpenLease open) {
    header.setOpenedLeaseCount(header.getOpenedLeaseCount() + 1);
    Lease.Builder lease =
        Lease.newBuilder()
            .setId(LeaseIds.getLastId(header))
            .setOwner(open.getOwner())
            .setTimeoutMs(open.getTimeoutMs())
            .setOpenedSequence(sequence)
            .setRenewedSequence(sequence)
            .setRenewedTimestampMs(timestampMs);
    return open.getPinsVersion() ? lease.setPinnedVersion(header.getVersion()) : lease;
  }

  private void renewLease(RenewLease renewal) {
    Lease.Builder lease = renewLease(requireLease(renewal.getLeaseId()));
    if (LogRedaction.setsPredicate(renewal)) {
      markErasable();
    }
    if (renewal.hasDeclaredPredicate()) {
      lease.setDeclaredPredicate(renewal.getDeclaredPredicate());
    }
    if (renewal.hasEarlierPinnedVersion()) {
      LeasePins.extendPin(
          lease, Math.max(renewal.getEarlierPinnedVersion(), header.getRetention().getVersion()));
    }
    if (renewal.getReservation().getDurationMs() > 0) {
      lease.setReservation(startReservation(renewal.getReservation()));
    } else if (renewal.hasReservation()) {
      lease.clearReservation();
    }
    if (renewal.getRewriteReservation().getDurationMs() > 0) {
      lease.setRewriteReservation(startReservation(renewal.getRewriteReservation()));
    } else if (renewal.hasRewriteReservation()) {
      lease.clearRewriteReservation();
    }
    putLease(lease);
  }

  private Reservation startReservation(Reservation requested) {
    return requested.toBuilder().setSequence(sequence).setStartTimestampMs(timestampMs).build();
  }

  private Lease.Builder renewLease(Lease lease) {
    return lease.toBuilder()
        .setRenewalCount(lease.getRenewalCount() + 1)
        .setRenewedSequence(sequence)
        .setRenewedTimestampMs(timestampMs)
        .clearMarkedSequence();
  }

  private void closeLease(long leaseId) {
    Lease lease = requireLease(leaseId);
    leases.removeLease(leaseId);
    if (lease.hasDeclaredPredicate() || lease.hasReservation() || lease.hasRewriteReservation()) {
      markErasable();
    }

    closedLeases.add(
        lease.toBuilder()
            .clearDeclaredPredicate()
            .clearReservation()
            .clearRewriteReservation()
            .clearEarlierPinnedVersion()
            .build());
    addToGarbageChain();
  }

  private void publishCheckpoint(PublishCheckpoint publication) {
    String key = publication.getCheckpoint().getManifest().getKey();
    Upload upload =
        Upload.parseKey(key)
            .orElseThrow(
                () -> new IllegalArgumentException("manifest key=" + key + " has no lease"));
    consumeUpload(
        ConsumedUpload.newBuilder().setLeaseId(upload.leaseId()).setNumber(upload.number()).build(),
        /* writerId= */ "");
    closeLease(upload.leaseId());
    if (header.hasErasure()
        && publication.getCheckpoint().getCompactedSequence()
            > header.getCheckpoint().getCompactedSequence()) {
      header.getErasureBuilder().setCompactionTimestampMs(timestampMs);
    }
    header.setCheckpoint(publication.getCheckpoint());
  }

  private void publishBaseline(Baseline baseline) {
    closeLease(baseline.getLeaseId());
    header.getErasureBuilder().setBaseline(baseline).setBaselineTimestampMs(timestampMs);
  }

  private void recordErasure(ErasureProgress reported) {
    ErasureProgress.Builder progress = header.getErasureBuilder().getProgressBuilder();
    progress
        .setSweptSequence(Math.max(progress.getSweptSequence(), reported.getSweptSequence()))
        .setCompactedSequence(
            Math.max(progress.getCompactedSequence(), reported.getCompactedSequence()))
        .setRedactedSequence(
            Math.max(progress.getRedactedSequence(), reported.getRedactedSequence()));
  }

  private void markErasable() {
    if (header.hasErasure()) {
      header.getErasureBuilder().setErasableSequence(sequence);
    }
  }

  private void recordCleanup(CleanupProgress reported) {
    CleanupProgress.Builder progress = header.getCleanupProgress().toBuilder();
    progress.setSweptSequence(Math.max(progress.getSweptSequence(), reported.getSweptSequence()));
    if (reported.getDeletedThrough().getVersion() > progress.getDeletedThrough().getVersion()) {
      progress.setDeletedThrough(reported.getDeletedThrough());
    }
    List<Long> restoreSequences =
        header.getRestoreSequencesList().stream()
            .filter(restore -> restore >= progress.getDeletedThrough().getSequence())
            .toList();
    header
        .setCleanupProgress(progress)
        .clearRestoreSequences()
        .addAllRestoreSequences(restoreSequences);
  }

  private void addToGarbageChain() {
    List<Long> chain = List.copyOf(header.getGarbageSequencesList());
    if (!chain.contains(sequence)) {
      header
          .clearGarbageSequences()
          .addGarbageSequences(sequence)
          .addAllGarbageSequences(Iterables.limit(chain, GARBAGE_CHAIN_LENGTH - 1));
    }
  }

  private Lease requireLease(long leaseId) {
    Lease lease = leases.findLease(leaseId);
    if (lease == null) {
      throw new IllegalArgumentException("leaseId=" + leaseId + " is not open");
    }
    return lease;
  }

  private void putLease(Lease.Builder lease) {
    leases.putLease(lease.build());
  }
}
