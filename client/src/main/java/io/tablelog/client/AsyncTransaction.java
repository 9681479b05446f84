package io.tablelog.client;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.primitives.Longs;
import io.tablelog.client.internal.Internal;
import io.tablelog.client.internal.commit.DefinitionChecks;
import io.tablelog.client.internal.commit.KeyPromotion;
import io.tablelog.client.internal.commit.PendingCommit;
import io.tablelog.client.internal.session.BatchHistory;
import io.tablelog.client.internal.session.ChangeReader;
import io.tablelog.client.internal.session.DefinitionCondition;
import io.tablelog.client.internal.session.StatisticsLoader;
import io.tablelog.client.internal.session.TableSession;
import io.tablelog.client.internal.support.Failures;
import io.tablelog.core.driver.PredicateLock;
import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.expression.DisjunctionIndex;
import io.tablelog.core.expression.PartitionPredicates;
import io.tablelog.core.expression.Predicate;
import io.tablelog.core.expression.PredicateCodec;
import io.tablelog.core.expression.PredicateWidening;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.DeletionVector;
import io.tablelog.core.file.FileList;
import io.tablelog.core.file.RowCounts;
import io.tablelog.core.file.StatisticsSelection;
import io.tablelog.core.format.AlterTable;
import io.tablelog.core.format.DataChange;
import io.tablelog.core.format.EntryPurpose;
import io.tablelog.core.format.RenewLease;
import io.tablelog.core.format.Reservation;
import io.tablelog.core.lease.HeldLease;
import io.tablelog.core.log.FormatFeature;
import io.tablelog.core.log.TableFormats;
import io.tablelog.core.message.ChangesResponse;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.message.CommitResponse;
import io.tablelog.core.message.LockResponse;
import io.tablelog.core.message.ReadRequest;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.schema.Schema;
import io.tablelog.core.schema.SchemaChange;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.TableDefinitionCodec;
import io.tablelog.core.schema.TableProperties;
import io.tablelog.core.service.RequestContext;
import io.tablelog.core.service.TableService;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The non-blocking form of {@link Transaction}, whose methods state the contracts. Callbacks of its
 * futures must not block.
 */
public final class AsyncTransaction {
  private static final int LOOKUP_CONCURRENCY = 8;

  private final TableSession session;
  private final HeldLease lease;
  private final PredicateLock lock;

  /** How long a conflict may make {@link #lock} exclusive, after {@link #requestHold}. */
  private volatile Duration maxHold = Duration.ZERO;

  private volatile @Nullable BoundPredicate lockPredicate;

  /** Its lock also guards the fields below, so no read is recorded while a request is built. */
  private final PendingCommit commit;

  /** The schemas of earlier read versions, with which files may have been written. */
  private final Set<Schema> earlierSchemas = new LinkedHashSet<>();

  /** The checks for files that may have been written with an alteration that was then replaced. */
  private final List<DefinitionCheck> replacedAlterationChecks = new ArrayList<>();

  private volatile boolean hasReturnedAllocator;

  private final Set<BoundPredicate> reads = new LinkedHashSet<>();
  private final Set<BoundPredicate> compactionScans = new LinkedHashSet<>();

  /** Removals keep these, because concurrent transactions tend to filter on the same columns. */
  private StatisticsSelection readStatistics = StatisticsSelection.NONE;

  private Snapshot snapshot;
  private long restoredVersion;
  private boolean dependsOnFileLayout;
  private @Nullable AlterTable alteration;
  private @Nullable PreviousBatch predecessor;
  private DefinitionCheck alteredFieldsCheck = DefinitionCheck.NONE;

  /** Schema changes that the read version's definition already reflects. */
  private List<SchemaChange> redundantChanges = List.of();

  private @Nullable DefinitionCheck definitionCheck;

  AsyncTransaction(TableSession session, HeldLease lease, Snapshot snapshot) {
    this.session = session;
    this.lease = lease;
    this.commit = new PendingCommit(session, lease, "write");
    this.snapshot = snapshot;
    this.lock = new PredicateLock(session.getLeaseTarget(), lease.getId());
    if (snapshot.getFormatVersion() >= 2) {
      commit.allowAmendments();
    }
    if (FormatFeature.ADDED_POSITIONS.isEnabledIn(snapshot.getFormat())) {
      commit.allowAddedPositions();
    }
  }

  public Snapshot getSnapshot() {
    synchronized (commit) {
      long version = snapshot.getVersion();
      return snapshot
          .withScanListener(predicate -> recordBoundRead(version, predicate))
          .withTotalsCheck(() -> checkReadsWholeTable(version));
    }
  }

  public CompletableFuture<List<DataFile>> scanFiles(Predicate predicate) {
    return getSnapshot().scanFilesAsync(predicate);
  }

  public void recordRead(Predicate predicate) {
    synchronized (commit) {
      recordBoundRead(snapshot.getVersion(), snapshot.bindPredicate(predicate));
    }
  }

  public void recordFileLayoutRead() {
    synchronized (commit) {
      commit.checkModifiable();
      dependsOnFileLayout = true;
    }
  }

  public CompletableFuture<List<DataFile>> scanFilesForCompaction(Predicate predicate) {
    return scanFilesForCompaction(predicate, StatisticsSelection.NONE);
  }

  /** Like the other form, but the files also have {@code statistics}. */
  public CompletableFuture<List<DataFile>> scanFilesForCompaction(
      Predicate predicate, StatisticsSelection statistics) {
    return Futures.callOperation(
        () ->
            getSnapshot()
                .withScanListener(this::recordCompactionScan)
                .withStatistics(statistics)
                .scanFilesAsync(predicate));
  }

  public TableDefinition getDefinition() {
    synchronized (commit) {
      return alteration == null
          ? snapshot.getDefinition()
          : TableDefinitionCodec.decodeDefinition(alteration.getDefinition());
    }
  }

  public void setSchemaChanges(List<SchemaChange> changes) {
    setSchemaChanges(changes, /* provesNotNull= */ false);
  }

  @Internal
  public void setSchemaChanges(List<SchemaChange> changes, boolean provesNotNull) {
    synchronized (commit) {
      commit.checkModifiable();
      TableDefinition altered =
          snapshot.getDefinition().applyChanges(changes.toArray(SchemaChange[]::new));
      checkArgument(
          provesNotNull
              || KeyPromotion.listPromotedColumns(snapshot.getDefinition(), altered).isEmpty(),
          "Only Table.alterTable can add a nullable column to a primary key");
      if (alteration != null && mayHaveFiles()) {
        replacedAlterationChecks.add(alteredFieldsCheck);
      }
      if (altered.equals(snapshot.getDefinition())) {
        alteration = null;
        redundantChanges = List.copyOf(changes);
        return;
      }
      TableFormats.requireVersion2(
          snapshot.getFormat(), session.getName(), "A write that changes the schema");
      redundantChanges = List.of();
      alteredFieldsCheck =
          DefinitionChecks.requireChangedFields(
              snapshot.getDefinition().getSchema(), altered.getSchema());
      alteration =
          AlterTable.newBuilder()
              .setBaseDefinitionVersion(snapshot.getDefinitionVersion())
              .setDefinition(TableDefinitionCodec.encodeDefinition(altered))
              .build();
    }
  }

  public FileAllocator getFileAllocator() {
    hasReturnedAllocator = true;
    return commit.getFileAllocator();
  }

  public void addFiles(Collection<DataFile> files) {
    commit.addFiles(files);
  }

  public void removeFiles(Collection<DataFile> files) {
    synchronized (commit) {
      commit.removeFiles(
          snapshot.getFormatVersion() < 2
              ? files
              : FileList.projectFiles(readStatistics, List.copyOf(files)));
    }
  }

  public void replaceVector(DataFile file, DeletionVector vector) {
    TableFormats.requireVersion2(getSnapshot().getFormat(), session.getName(), "A deletion vector");
    synchronized (commit) {
      checkState(
          file.findDeletionVector().isPresent()
              || !compactionScans.isEmpty()
              || TableProperties.allowsDeletionVectors(getDefinition()),
          "Table %s has the property deletion-vectors=false; rewrite the file instead",
          session.getName());
      commit.replaceVector(file, vector, readStatistics);
    }
  }

  public void cancelAdditions(Collection<DataFile> files) {
    commit.cancelAdditions(files);
  }

  public void cancelRemovals(Collection<DataFile> files) {
    commit.cancelRemovals(files);
  }

  public void setDefinitionCheck(DefinitionCheck check) {
    synchronized (commit) {
      commit.checkModifiable();
      definitionCheck = check;
    }
  }

  public void setRowCounts(RowCounts counts) {
    commit.setRowCounts(counts);
  }

  @Internal
  public void setPurpose(EntryPurpose purpose) {
    commit.setPurpose(purpose);
  }

  public void setOperation(String operation) {
    commit.setOperation(operation);
  }

  public CompletableFuture<Optional<Committed>> findDuplicate(BatchId batch) {
    return Failures.callTranslated(
        () ->
            new BatchHistory(session)
                .findDuplicate(
                    TableSession.selectAtLeast(getSnapshot().getVersion()),
                    batch,
                    commit.getOperation()));
  }

  /**
   * Protects {@code version} and all later ones from cleanup until the transaction ends. An expired
   * version stays expired, so check the retention afterwards. Internal to Tablelog's modules.
   */
  public CompletableFuture<Void> pinEarlierVersion(long version) {
    return Failures.callTranslated(
        () -> lease.renewLease(RenewLease.newBuilder().setEarlierPinnedVersion(version)));
  }

  public CompletableFuture<Void> declareRewrite(Predicate predicate) {
    return Failures.callTranslated(
        () -> declareBoundRewrite(getSnapshot().bindPredicate(predicate)));
  }

  /** Like {@link #declareRewrite}, but may name lineage columns. Internal to Tablelog's modules. */
  public CompletableFuture<Void> declareBoundRewrite(BoundPredicate predicate) {
    return Failures.callTranslated(
        () ->
            lease.renewLease(
                RenewLease.newBuilder()
                    .setDeclaredPredicate(PredicateCodec.encodePredicate(predicate))));
  }

  public CompletableFuture<Void> reserveRows(Predicate predicate, Duration duration) {
    return Failures.callTranslated(
        () ->
            lease.renewLease(
                RenewLease.newBuilder().setReservation(createReservation(predicate, duration))));
  }

  public CompletableFuture<Void> reserveRewrites(Predicate predicate, Duration duration) {
    return getSnapshot().getFormatVersion() < 2
        ? completedFuture(null)
        : Failures.callTranslated(
            () ->
                lease.renewLease(
                    RenewLease.newBuilder()
                        .setRewriteReservation(createReservation(predicate, duration))));
  }

  public CompletableFuture<Void> stageFiles() {
    return Failures.callTranslated(() -> commit.stageLists(createRequest()));
  }

  public void requestHold(Duration maxDuration) {
    checkArgument(
        !maxDuration.isNegative() && maxDuration.compareTo(TableService.MAX_RESERVATION) <= 0,
        "maxDuration=%s must be from 0 to %s",
        maxDuration,
        TableService.MAX_RESERVATION);
    maxHold = maxDuration;
  }

  @Internal
  public List<DataFile> listNewFiles() {
    return commit.listNewFiles();
  }

  @Internal
  public PredicateLock getLock() {
    return lock;
  }

  /**
   * Makes the lock cover {@code predicate} instead of the reads, of which a compaction has none.
   */
  @Internal
  public void setLockPredicate(Predicate predicate) {
    lockPredicate = getSnapshot().bindPredicate(predicate);
  }

  /** Makes the lock's next request cover the reads so far. */
  @Internal
  public void updateLockPredicate() {
    BoundPredicate covered = lockPredicate;
    synchronized (commit) {
      covered = covered != null ? covered : BoundPredicate.coverPredicates(reads);
    }
    lock.setPredicate(covered);
  }

  public void setPreviewListener(Consumer<List<DataFile>> listener) {

    lock.setPreviewListener(listener);
  }

  public boolean isHolding() {
    return lock.isInLastRound();
  }

  public int getLostHoldCount() {
    return lock.getLostCount();
  }

  public CompletableFuture<Void> releaseHold() {
    return isHolding() ? lock.endExclusivePhase() : completedFuture(null);
  }

  public CompletableFuture<Void> checkConflicts() {
    return Failures.callTranslated(
        () -> {
          CommitRequest.Builder request = createRequest();
          DefinitionCheck check = createCheck();
          return commit
              .stageRemovals()
              .thenCompose(
                  removed -> {
                    request
                        .getRecordBuilder()
                        .getEntryBuilder()
                        .getDataBuilder()
                        .setRemoved(removed);
                    return new DefinitionCondition(session, check, this::sendConflictCheck)
                        .sendRequest(
                            session.labelRequest(request, commit.generateBatchId(), "check"));
                  })
              .thenAccept(
                  response -> {
                    if (response.hasRefusal()) {
                      throw Failures.translateRefusal(response.getRefusal());
                    }
                  });
        });
  }

  public CompletableFuture<List<Change>> advanceReadVersion() {
    return Failures.callTranslated(
        () -> lock.takeHead().map(this::advanceUnderLock).orElseGet(this::advanceToHead));
  }

  /**
   * Forgets all reads, and moves to {@code minVersion}, the handle's last commit or any later
   * version, without confirming the head. The caller must read again whatever its files depend on.
   * Internal to Tablelog's modules.
   */
  public CompletableFuture<Void> restartReads(long minVersion) {
    long version = Longs.max(minVersion, session.getHighestVersion(), getSnapshot().getVersion());
    return Failures.callTranslated(
        () ->
            session
                .readSnapshot(TableSession.selectAtLeast(version))
                .thenAccept(
                    later -> {
                      synchronized (commit) {
                        finishAdvance(snapshot.getVersion(), reads.size(), later);
                        reads.clear();
                      }
                    }));
  }

  public CompletableFuture<Committed> commitBatch(BatchId batch) {
    return completeRemovals()
        .thenCompose(unused -> commit.sendRequest(batch, this::createRequest, this::createCheck))
        .exceptionallyCompose(failure -> resolveUnsentCommit(batch, failure))
        .exceptionallyCompose(this::holdAfterConflict)
        .thenApply(
            committed -> {
              lock.recordCommit(/* isLeaseOpen= */ false);
              return committed;
            });
  }

  /** Passes a commit's failure on, after any lock that {@link #requestHold} has asked for. */
  private CompletableFuture<Committed> holdAfterConflict(Throwable failure) {
    CompletableFuture<Void> held = completedFuture(null);
    if (Futures.unwrapFailure(failure) instanceof CommitConflictException) {
      lock.recordConflict();
      Duration maxDuration = maxHold;
      if (!maxDuration.isZero()) {
        updateLockPredicate();
        held = lock.tryAcquireExclusive(maxDuration, getSnapshot().getVersion());
      }
    }
    return held.thenCompose(unused -> CompletableFuture.failedFuture(failure));
  }

  public CompletableFuture<Committed> commitWithoutBatchId() {
    return commitBatch(commit.generateBatchId());
  }

  /**
   * Commits the transaction as the effect of all {@code members}, which get its version. Internal
   * to Tablelog's modules. After a {@link GroupRefusedException}, the transaction can be modified
   * and committed with other members. After an unknown outcome, only the same members can be sent.
   * A predecessor that committed after the read version is a {@link CommitConflictException}.
   */
  public CompletableFuture<Committed> commitGroup(List<GroupedBatch> members) {
    return commit.sendGroup(members, this::commitBatch);
  }

  /**
   * Makes {@link #commitBatch} fail with a {@link PredecessorException} unless its batch directly
   * follows {@code predecessor}, and conflict if that committed after the read version. Internal to
   * Tablelog's modules.
   */
  public void setPredecessor(PreviousBatch predecessor) {
    synchronized (commit) {
      commit.checkModifiable();
      this.predecessor = predecessor;
    }
  }

  /** Releases the lease. The future never fails. */
  public CompletableFuture<Void> close() {
    lock.forgetLock();
    return commit.close();
  }

  @Internal
  public void addRestoredFiles(Collection<DataFile> files) {
    commit.addRestoredFiles(files);
  }

  @Internal
  public void setRestoredVersion(long version) {
    synchronized (commit) {
      restoredVersion = version;
    }
  }

  private void recordBoundRead(long version, BoundPredicate predicate) {
    synchronized (commit) {
      commit.checkModifiable();
      checkState(
          version == snapshot.getVersion(),
          "The transaction has advanced from version %s to %s",
          version,
          snapshot.getVersion());
      checkState(compactionScans.isEmpty(), "A compaction cannot record reads");
      reads.add(predicate);
      readStatistics = readStatistics.withFields(predicate.getFieldIds());
    }
  }

  private void checkReadsWholeTable(long version) {
    synchronized (commit) {
      checkState(
          version == snapshot.getVersion() && reads.contains(BoundPredicate.ALWAYS_TRUE),
          "A total depends on all rows, which the transaction has not read at version %s. Call recordRead(Predicates.alwaysTrue()) first, or getUnrecordedTotals() if no write depends on it",
          version);
    }
  }

  @Internal
  public void recordCompactionScan(BoundPredicate predicate) {
    synchronized (commit) {
      commit.checkModifiable();
      checkState(
          reads.isEmpty(), "A transaction that has recorded reads cannot become a compaction");
      compactionScans.add(predicate);
    }
  }

  /** Looks up the lineage of removed files that are described as their writer added them. */
  private CompletableFuture<Void> completeRemovals() {
    Snapshot read = getSnapshot();
    Set<DataFile> files = read.getFormatVersion() < 2 ? Set.of() : commit.listUnnumberedRemovals();
    if (files.isEmpty()) {
      return completedFuture(null);
    }
    return session
        .scanFiles(
            read.getVersion(),
            PartitionPredicates.coverFiles(files),
            StatisticsSelection.NONE,
            RequestContext.NONE)
        .thenAccept(live -> commit.replaceRemovals(live.stream().filter(files::contains).toList()))
        .exceptionally(
            failure -> {
              throw Failures.translatePreparationFailure(failure);
            });
  }

  /**
   * Decides a commit whose request cannot be built, because its table or version is gone. Another
   * run may have committed the batch.
   */
  private CompletableFuture<Committed> resolveUnsentCommit(BatchId batch, Throwable wrapped) {
    Throwable failure = Futures.unwrapFailure(wrapped);
    if (!(failure instanceof TableNotFoundException
        || failure instanceof VersionUnavailableException)) {
      return CompletableFuture.failedFuture(wrapped);
    }
    String message = String.valueOf(failure.getMessage());
    CommitRefusedException refusal =
        failure instanceof TableNotFoundException
            ? new TableDroppedException(message)
            : new VersionExpiredException(message);
    ReadRequest lookup =
        ReadRequest.newBuilder()
            .setTable(session.getDirectory())
            .setBatch(batch.toKey(session.getIncarnation()))
            .build();
    return session
        .getService()
        .readSnapshot(lookup)
        .thenCompose(
            head ->
                BatchHistory.findDuplicate(
                    session.getService(),
                    session.getDirectory(),
                    head,
                    batch,
                    commit.getOperation()))
        .thenApply(duplicate -> duplicate.orElseThrow(() -> refusal))
        .exceptionally(
            cause -> {
              throw Failures.translateCommitFailure(cause);
            });
  }

  private CompletableFuture<CommitResponse> sendConflictCheck(CommitRequest request) {
    return session
        .getService()
        .checkConflicts(request)
        .thenApply(
            response ->
                response.hasRefusal()
                    ? CommitResponse.newBuilder().setRefusal(response.getRefusal()).build()
                    : CommitResponse.getDefaultInstance());
  }

  private DefinitionCheck createCheck() {
    synchronized (commit) {
      // A compaction and a restore identify fields by id, and delete no row of their own.
      boolean isWrite = restoredVersion == 0 && compactionScans.isEmpty();
      List<DefinitionCheck> checks = new ArrayList<>();
      if (definitionCheck != null) {
        checks.add(definitionCheck);
      } else if (isWrite && commit.hasAddedFiles()) {
        checks.add(DefinitionCheck.rejectReplacedFields(snapshot.getDefinition().getSchema()));
        earlierSchemas.forEach(schema -> checks.add(DefinitionCheck.rejectReplacedFields(schema)));
      }
      if (!redundantChanges.isEmpty()) {
        checks.add(DefinitionChecks.requireNoEffect(redundantChanges));
      }
      checks.add(createWideningCheck());
      TableDefinition altered = alteration == null ? null : getDefinition();
      if (commit.hasAddedFiles()) {
        replacedAlterationChecks.forEach(
            check ->
                checks.add(current -> check.findConflict(altered == null ? current : altered)));
      }
      DefinitionCheck vectorCheck = commit.createVectorCheck();
      if (isWrite && !vectorCheck.equals(DefinitionCheck.NONE)) {
        checks.add(current -> vectorCheck.findConflict(altered == null ? current : altered));
      }
      return DefinitionChecks.combineChecks(checks);
    }
  }

  private DefinitionCheck createWideningCheck() {
    return reads.isEmpty()
        ? DefinitionCheck.NONE
        : DefinitionChecks.rejectWidenedFloats(
            snapshot.getDefinition().getSchema(),
            new BoundPredicate.Or(List.copyOf(reads)).getFieldIds());
  }

  private CommitRequest.Builder createRequest() {
    synchronized (commit) {
      CommitRequest.Builder request =
          CommitRequest.newBuilder()
              .setReadVersion(snapshot.getVersion())
              .setDependsOnFileLayout(dependsOnFileLayout);
      reads.forEach(
          predicate -> request.addReadPredicates(PredicateCodec.encodePredicate(predicate)));
      if (lock.isEnqueued() || !maxHold.isZero()) {
        request.setLockLeaseId(lease.getId());
      }
      if (alteration != null) {
        request.setAlteration(alteration);
      }
      if (predecessor != null) {
        request.getRecordBuilder().getEntryBuilder().setPredecessor(predecessor.toProto());
      }
      DataChange.Kind kind =
          restoredVersion != 0
              ? DataChange.Kind.RESTORE
              : compactionScans.isEmpty() ? DataChange.Kind.WRITE : DataChange.Kind.COMPACTION;
      request
          .getRecordBuilder()
          .getEntryBuilder()
          .getDataBuilder()
          .setKind(kind)
          .setRestoredVersion(restoredVersion)
          .setTransactionLeaseId(lease.getId());
      return request;
    }
  }

  private Reservation createReservation(Predicate predicate, Duration duration) {
    checkArgument(!duration.isNegative(), "duration=%s must not be negative", duration);
    return Reservation.newBuilder()
        .setPredicate(PredicateWidening.encodeCover(getSnapshot().bindPredicate(predicate)))
        .setDurationMs(duration.toMillis())
        .build();
  }

  /** The committer has just named its head, so no request to the store need confirm it. */
  private CompletableFuture<List<Change>> advanceUnderLock(LockResponse grant) {
    if (!grant.hasHead()) {
      long minVersion =
          Longs.max(
              grant.getHeadVersion(), session.getHighestVersion(), getSnapshot().getVersion());
      return session
          .readSnapshot(TableSession.selectAtLeast(minVersion))
          .thenCompose(head -> advanceTo(head, ChangesResponse.getDefaultInstance()));
    }
    Snapshot granted = session.acceptHead(grant.getHead());
    CompletableFuture<Snapshot> target =
        granted.getVersion() >= session.getHighestVersion()
            ? completedFuture(granted)
            : session.readSnapshot(TableSession.selectAtLeast(session.getHighestVersion()));
    return target.thenCompose(head -> advanceTo(head, grant.getChanges()));
  }

  private CompletableFuture<List<Change>> advanceToHead() {
    return session
        .readSnapshot(session.selectHead(Duration.ZERO))
        .thenCompose(head -> advanceTo(head, ChangesResponse.getDefaultInstance()));
  }

  /** {@code knownEntries} are the first entries after the read version, and may be none. */
  private CompletableFuture<List<Change>> advanceTo(Snapshot head, ChangesResponse knownEntries) {
    synchronized (commit) {
      commit.checkModifiable();
      if (createWideningCheck().findConflict(head.getDefinition()).isPresent()) {
        // The recorded literals were rounded to floats, so they no longer bound what was read.
        reads.add(BoundPredicate.ALWAYS_TRUE);
      }
      long readVersion = snapshot.getVersion();
      int readCount = reads.size();
      BoundPredicate readSet = BoundPredicate.or(reads);
      BoundPredicate scanned =
          BoundPredicate.coverPredicates(compactionScans.isEmpty() ? reads : compactionScans);

      BoundPredicate filter =
          commit.removesOnlyMatches(scanned) ? scanned : BoundPredicate.ALWAYS_TRUE;
      BoundPredicate indexedReads = DisjunctionIndex.indexPredicate(readSet);
      boolean readsAll = readSet.equals(BoundPredicate.ALWAYS_TRUE);
      java.util.function.Predicate<DataFile> isRelevant =
          file -> readsAll || commit.removesFile(file) || indexedReads.mayMatch(file);
      List<Change> changes = new ArrayList<>();
      Consumer<Change> addChange =
          change -> {
            Change reduced =
                new Change(
                    change.entry(),
                    change.addedFiles().stream().filter(isRelevant).toList(),
                    change.removedFiles().stream().filter(isRelevant).toList());
            if (ChangeReader.hasEffect(reduced)) {
              changes.add(reduced);
            }
          };
      ChangeReader reader = new ChangeReader(session);
      return reader
          .loadChanges(knownEntries, filter)
          .thenCompose(
              known -> {
                known.items().forEach(addChange);
                return reader.forEachChange(
                    Math.max(readVersion, known.throughVersion()),
                    head.getVersion(),
                    filter,
                    addChange);
              })
          .thenCompose(
              unused ->
                  filter.equals(readSet)
                      ? completedFuture(changes)
                      : Futures.mapConcurrently(
                          changes,
                          LOOKUP_CONCURRENCY,
                          change -> pruneRemovals(change, indexedReads)))
          .thenApply(
              pruned -> {
                finishAdvance(readVersion, readCount, head);
                return pruned.stream().filter(ChangeReader::hasEffect).toList();
              });
    }
  }

  /** Drops the removals that match {@code readSet} only because they omit statistics. */
  private CompletableFuture<Change> pruneRemovals(Change change, BoundPredicate readSet) {
    StatisticsSelection statistics = StatisticsSelection.of(readSet.getFieldIds());
    return new StatisticsLoader(session, statistics, change.entry().version() - 1)
        .loadStatistics(change.removedFiles(), statistics::isOmittedFrom)
        .thenApply(
            files -> {
              Map<Boolean, List<DataFile>> filesByRelevance =
                  files.stream()
                      .collect(
                          Collectors.partitioningBy(
                              file -> commit.removesFile(file) || readSet.mayMatch(file)));
              // A file with a new vector has the statistics of its removed description.
              Set<DataFile> irrelevantFiles = new TreeSet<>(DataFile::compareSortKeys);
              irrelevantFiles.addAll(requireNonNull(filesByRelevance.get(false)));
              return new Change(
                  change.entry(),
                  change.addedFiles().stream()
                      .filter(file -> !file.omitsStatistics() || !irrelevantFiles.contains(file))
                      .toList(),
                  requireNonNull(filesByRelevance.get(true)));
            });
  }

  private void finishAdvance(long readVersion, int readCount, Snapshot head) {
    synchronized (commit) {
      commit.checkModifiable();
      // A read recorded meanwhile would move to the new version without its changes being reported.
      checkState(
          snapshot.getVersion() == readVersion && reads.size() == readCount,
          "The transaction was used while advance() was running");
      if (mayHaveFiles()) {
        earlierSchemas.add(snapshot.getDefinition().getSchema());
      }
      snapshot = head;
    }
  }

  private boolean mayHaveFiles() {
    return hasReturnedAllocator || commit.hasAddedFiles();
  }
}
