package io.tablelog.client;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Comparators;
import com.google.common.util.concurrent.MoreExecutors;
import io.tablelog.client.internal.Internal;
import io.tablelog.client.internal.catalog.ReplacingRestore;
import io.tablelog.client.internal.commit.DefinitionChecks;
import io.tablelog.client.internal.commit.FilePresence;
import io.tablelog.client.internal.commit.FormatUpgrade;
import io.tablelog.client.internal.commit.KeyPromotion;
import io.tablelog.client.internal.commit.PendingCommit;
import io.tablelog.client.internal.commit.RestoreJob;
import io.tablelog.client.internal.commit.SequencerLease;
import io.tablelog.client.internal.session.BatchHistory;
import io.tablelog.client.internal.session.ChangeReader;
import io.tablelog.client.internal.session.EarlierIncarnations;
import io.tablelog.client.internal.session.RestoreHistory;
import io.tablelog.client.internal.session.TableSession;
import io.tablelog.client.internal.support.ExternalStores;
import io.tablelog.client.internal.support.Failures;
import io.tablelog.core.cleanup.ErasureSchedule;
import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.expression.Predicate;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.FileList;
import io.tablelog.core.file.StatisticsSelection;
import io.tablelog.core.file.Upload;
import io.tablelog.core.format.DataChange;
import io.tablelog.core.format.FileSet;
import io.tablelog.core.format.RenewLease;
import io.tablelog.core.index.FileSets;
import io.tablelog.core.lease.HeldLease;
import io.tablelog.core.lease.LeaseManager;
import io.tablelog.core.lease.LeaseTarget;
import io.tablelog.core.lease.RotatingLease;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.message.ReadRequest;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.schema.SchemaChange;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.TableDefinitionCodec;
import io.tablelog.core.service.CancellableContext;
import io.tablelog.storage.ObjectStore;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * The non-blocking form of {@link Table}, whose methods state the contracts. Futures fail with the
 * exceptions that those methods throw. A callback that blocks delays no other call.
 */
public final class AsyncTable {
  /** Longer lists are staged under a lease when {@link #commitFiles} commits them. */
  private static final int MAX_INLINE_BYTE_COUNT = 32 << 10;

  private static final int MAX_ALTER_ATTEMPT_COUNT = 20;
  private static final int MAX_STAGING_ATTEMPT_COUNT = 3;

  private final AsyncCatalog catalog;
  private final TableSession session;
  private final LeaseManager leases;

  private final RotatingLease appendLease;

  AsyncTable(
      AsyncCatalog catalog, TableSession session, LeaseManager leases, Duration leaseTimeout) {
    this.catalog = catalog;
    this.session = session;
    this.leases = leases;
    this.appendLease = new RotatingLease(leases, session.getLeaseTarget(), leaseTimeout);
  }

  public String getName() {
    return session.getName();
  }

  public String getDirectory() {
    return session.getDirectory();
  }

  public CompletableFuture<String> getId() {
    return TableIdentity.readIdentity(session).thenApply(TableIdentity::getId);
  }

  /** Returns a handle for reading the versions of an earlier {@code incarnation}. */
  @Internal
  public AsyncTable openIncarnation(long incarnation) {
    LeaseTarget target =
        new LeaseTarget(session.getScheduler(), session.getService(), getDirectory(), incarnation);
    // No definition has version 0, so the first read replaces this one.
    return new AsyncTable(
        catalog,
        catalog.createSession(getName(), target, incarnation, 0, getDefinition()),
        leases,
        getLeaseTimeout());
  }

  /** Returns the version that created this handle's table. */
  public long getIncarnation() {
    return session.getIncarnation();
  }

  public TableDefinition getDefinition() {
    return session.getDefinition();
  }

  public ObjectStore getObjectStore() {
    return session.getParts().getObjectStore();
  }

  public String getLocation() {
    return session.getLocation();
  }

  public String getLocation(DataFile file) {
    return resolvePath(file.getPath());
  }

  public String getPhysicalLocation(DataFile file) {
    return resolvePath(file.getPhysicalPath());
  }

  private String resolvePath(String path) {
    return path.startsWith(Upload.DATA_PREFIX) ? getObjectStore().getLocation(path) : path;
  }

  public CompletableFuture<Snapshot> getSnapshot(Duration maxStaleness) {
    return Futures.callOperation(() -> session.readSnapshot(session.selectHead(maxStaleness)));
  }

  public CompletableFuture<Snapshot> getSnapshotAt(long version) {
    return Futures.callOperation(() -> readSnapshot(selectVersion(version)));
  }

  public CompletableFuture<Snapshot> getSnapshotAt(Instant time) {
    return Futures.callOperation(
        () -> readSnapshot(ReadRequest.newBuilder().setTimestampMs(toSaturatedMillis(time))));
  }

  private CompletableFuture<Snapshot> readSnapshot(ReadRequest.Builder selector) {
    return new EarlierIncarnations(this)
        .readVersion(selector, handle -> handle.session.readSnapshot(selector.clone()));
  }

  private static long toSaturatedMillis(Instant time) {
    try {
      return time.toEpochMilli();
    } catch (ArithmeticException overflow) {
      return time.isBefore(Instant.EPOCH) ? Long.MIN_VALUE : Long.MAX_VALUE;
    }
  }

  public CompletableFuture<ScanPlan> planScan(Predicate predicate, Duration maxStaleness) {
    return startPlan(() -> session.selectHead(maxStaleness), predicate, StatisticsSelection.NONE);
  }

  /** Plans on a retained version, in one round trip unless the plan is paged. */
  public CompletableFuture<ScanPlan> planScanAt(Predicate predicate, long version) {
    return planScanAt(predicate, version, StatisticsSelection.NONE);
  }

  /** Like the other form, but the files also have {@code statistics}. */
  public CompletableFuture<ScanPlan> planScanAt(
      Predicate predicate, long version, StatisticsSelection statistics) {
    return version < getIncarnation()
        ? getSnapshotAt(version)
            .thenCompose(
                snapshot ->
                    snapshot
                        .withStatistics(statistics)
                        .scanFilesAsync(predicate)
                        .thenApply(files -> new ScanPlan(snapshot, files)))
        : startPlan(() -> selectVersion(version), predicate, statistics);
  }

  public CompletableFuture<Append> beginAppend() {
    return Futures.releaseIfAbandoned(
        beginBlindCommit("append").thenApply(commit -> new Append(session, commit)), Append::close);
  }

  public CompletableFuture<AsyncTransaction> beginTransaction() {
    return beginTransaction(getLeaseTimeout());
  }

  public CompletableFuture<AsyncTransaction> beginTransaction(Duration leaseTimeout) {
    return openTransaction(
        leaseTimeout,
        lease -> session.readSnapshot(TableSession.selectAtLeast(lease.getPinnedVersion())));
  }

  public CompletableFuture<AsyncTransaction> beginTransaction(Snapshot snapshot) {
    return Futures.callOperation(
        () -> {
          snapshot.checkOrigin(session, session.getIncarnation());
          return openTransaction(catalog.getLeaseTimeout(), lease -> completedFuture(snapshot));
        });
  }

  public CompletableFuture<Committed> alterTable(List<SchemaChange> changes) {
    return attemptAlter(changes.toArray(SchemaChange[]::new), 1);
  }

  public CompletableFuture<Committed> restoreVersion(long version, BatchId batch) {
    // A rerun gets the original version even after the restored version has expired.
    return findDuplicate(batch, RestoreJob.OPERATION)
        .thenCompose(
            duplicate ->
                duplicate.isPresent()
                    ? completedFuture(duplicate.get())
                    : getSnapshotAt(version).thenCompose(target -> restoreSnapshot(target, batch)));
  }

  public CompletableFuture<Optional<CommittedBatch>> findBatch(BatchId batch) {
    return new BatchHistory(session).findBatch(batch);
  }

  public CompletableFuture<Optional<Committed>> findDuplicate(BatchId batch, String operation) {
    return Failures.callTranslated(() -> new BatchHistory(session).findDuplicate(batch, operation));
  }

  public CompletableFuture<Optional<CommittedBatch>> findLastBatch(String writerId) {
    return Failures.callTranslated(() -> new BatchHistory(session).findLastBatch(writerId));
  }

  public CompletableFuture<Instant> readCommitTime(CommittedBatch commit) {
    return Failures.callTranslated(() -> new BatchHistory(session).readCommitTime(commit));
  }

  public CompletableFuture<List<String>> listWriterIds(String prefix) {
    return Failures.callTranslated(() -> new BatchHistory(session).listWriterIds(prefix));
  }

  public CompletableFuture<List<WriterInfo>> listWriters() {
    return Failures.callTranslated(() -> new BatchHistory(session).listWriters());
  }

  public CompletableFuture<OptionalLong> findUndoingRestore(long version) {
    return Failures.callTranslated(() -> RestoreHistory.findUndoingRestore(session, version));
  }

  /** Returns the first page of {@link Table#readHistory}. */
  public CompletableFuture<VersionPage<HistoryEntry>> readHistory(
      long afterVersion, long throughVersion) {
    return Failures.callTranslated(
        () ->
            new ChangeReader(session, /* acceptsRedacted= */ true)
                .readHistory(afterVersion, throughVersion));
  }

  /** Returns the first page of {@link Table#readChanges}. */
  public CompletableFuture<VersionPage<Change>> readChanges(
      long afterVersion, long throughVersion, Predicate predicate) {
    return bindFeedPredicate(predicate)
        .thenCompose(bound -> readBoundChanges(afterVersion, throughVersion, bound));
  }

  /**
   * Like {@link #readChanges}, but {@code predicate} has field ids instead of names, so that all
   * pages filter on the same columns whatever is renamed meanwhile.
   */
  public CompletableFuture<VersionPage<Change>> readBoundChanges(
      long afterVersion, long throughVersion, BoundPredicate predicate) {
    return Failures.callTranslated(
        () ->
            new ChangeReader(session, /* acceptsRedacted= */ true)
                .readChanges(afterVersion, throughVersion, predicate));
  }

  /** Binds to the head's schema, or to the last one that the handle saw of a dropped table. */
  CompletableFuture<BoundPredicate> bindFeedPredicate(Predicate predicate) {
    if (predicate.equals(Predicates.alwaysTrue())) {
      return completedFuture(BoundPredicate.ALWAYS_TRUE);
    }
    return Futures.recoverFailure(
        getSnapshot(Duration.ZERO).thenApply(head -> head.bindPredicate(predicate)),
        TableNotFoundException.class,
        dropped -> completedFuture(predicate.bindToSchema(getDefinition().getSchema())));
  }

  public CompletableFuture<Boolean> upgradeFormat() {
    return new FormatUpgrade(catalog, this, session).upgradeTable();
  }

  public CompletableFuture<List<LeaseInfo>> getLeases() {
    return session
        .sendRead(ReadRequest.newBuilder().setIncludesLeases(true))
        .thenApply(response -> response.getLeasesList().stream().map(LeaseInfo::of).toList());
  }

  public CompletableFuture<DurableLease> openLease(Duration timeout) {
    return Futures.releaseIfAbandoned(
        Failures.callTranslated(
                () -> leases.openLease(session.getLeaseTarget(), HeldLease.Kind.DURABLE, timeout))
            .thenApply(lease -> new DurableLease(lease, session.getScheduler())),
        DurableLease::close);
  }

  public CompletableFuture<Void> renewLease(long leaseId) {
    return Failures.callTranslated(
        () ->
            checkNotDropped()
                .thenCompose(
                    unused ->
                        session
                            .getLeaseTarget()
                            .renewLease(RenewLease.newBuilder().setLeaseId(leaseId).build())));
  }

  public CompletableFuture<Void> releaseLease(long leaseId) {
    return Failures.callTranslated(
        () ->
            checkNotDropped().thenCompose(unused -> session.getLeaseTarget().closeLease(leaseId)));
  }

  public CompletableFuture<Committed> commitFiles(Collection<DataFile> files, BatchId batch) {
    return commitFiles(files, batch, DefinitionChecks::findReusedName);
  }

  public CompletableFuture<Committed> commitFiles(
      Collection<DataFile> files, BatchId batch, DefinitionCheck check) {
    return Futures.callOperation(
        () -> {
          FileList list = FileList.of(PendingCommit.describeAsNew(files));
          return new FilePresence(session)
              .checkPaths(
                  list.stream().flatMap(file -> file.listObjectPaths().stream()).toList(), batch)
              .exceptionally(
                  failure -> {
                    throw Failures.translatePreparationFailure(failure);
                  })
              .thenCompose(
                  unused ->
                      commitExistingFiles(DataChange.newBuilder(), list, batch, "append", check));
        });
  }

  public CompletableFuture<Committed> importFiles(
      String location, Collection<DataFile> files, BatchId batch) {
    return importFiles(location, files, batch, DefinitionChecks::findReusedName);
  }

  public CompletableFuture<Committed> importFiles(
      String location, Collection<DataFile> files, BatchId batch, DefinitionCheck check) {
    String normalized = ExternalStores.normalizeLocation(location);
    DataChange.Builder change =
        DataChange.newBuilder().setKind(DataChange.Kind.IMPORT).setImportLocation(normalized);
    FileList list = FileList.of(PendingCommit.describeAsNew(ExternalStores.normalizePaths(files)));
    return catalog
        .checkOutsideTables(normalized, list)
        .thenCompose(unused -> commitExistingFiles(change, list, batch, "import", check));
  }

  /** Precedes work by name or by lease id, which would otherwise reach a later table. */
  CompletableFuture<Void> checkNotDropped() {
    return getSnapshot(Duration.ZERO).thenAccept(head -> {});
  }

  @Internal
  public TableSession getSession() {
    return session;
  }

  @Internal
  public SequencerLease createSequencerLease() {
    Duration timeout = Comparators.min(getLeaseTimeout(), SequencerLease.MAX_TIMEOUT);
    return new SequencerLease(
        session,
        new RotatingLease(
            leases, session.getLeaseTarget(), HeldLease.Kind.SEQUENCER, timeout, /* label= */ ""));
  }

  @Internal
  public RotatingLease createRotatingLease(String label) {
    return new RotatingLease(leases, session.getLeaseTarget(), getLeaseTimeout(), label);
  }

  BatchId generateBatchId() {
    return BatchId.generateBatchId(session.getScheduler().createUniqueId(), 0);
  }

  Duration getLeaseTimeout() {
    return catalog.getLeaseTimeout();
  }

  Instant getWallTime() {
    return session.getScheduler().getWallTime();
  }

  private CompletableFuture<ScanPlan> startPlan(
      Supplier<ReadRequest.Builder> selector, Predicate predicate, StatisticsSelection statistics) {
    return CancellableContext.runCancellable(
        context ->
            Failures.callTranslated(
                () -> session.planScan(selector.get(), predicate, statistics, context)));
  }

  private static ReadRequest.Builder selectVersion(long version) {
    checkArgument(version >= 0, "version=%s must not be negative", version);
    return ReadRequest.newBuilder().setVersion(version);
  }

  private CompletableFuture<Committed> restoreSnapshot(Snapshot target, BatchId batch) {
    if (target.getIncarnation() != getIncarnation()) {
      return new ReplacingRestore(catalog, session, target).commitRestore(batch);
    }
    return beginTransaction()
        .thenCompose(
            transaction ->
                Failures.callTranslated(
                        () -> new RestoreJob(session, transaction, target, batch).commitRestore())
                    .whenComplete(
                        (committed, failure) -> {
                          var unused = transaction.close();
                        }));
  }

  private CompletableFuture<PendingCommit> beginBlindCommit(String operation) {
    CompletableFuture<HeldLease> acquired = Failures.callTranslated(appendLease::acquireLease);
    // Callers that wait for one lease would otherwise run their callbacks in one thread, in turn.
    Executor executor =
        acquired.isDone()
            ? MoreExecutors.directExecutor()
            : session.getScheduler().getCommitCallbackExecutor();
    return acquired
        .whenCompleteAsync((lease, failure) -> {}, executor)
        .thenApply(lease -> new PendingCommit(session, lease, operation));
  }

  private CompletableFuture<AsyncTransaction> openTransaction(
      Duration leaseTimeout, Function<HeldLease, CompletableFuture<Snapshot>> readSnapshot) {
    CompletableFuture<AsyncTransaction> opened =
        catalog
            .openTransactionLease(session.getLeaseTarget(), leaseTimeout)
            .thenCompose(
                lease ->
                    readSnapshot
                        .apply(lease)
                        .thenApply(snapshot -> new AsyncTransaction(session, lease, snapshot))
                        .whenComplete(
                            (transaction, failure) -> {
                              if (failure != null) {
                                var unused = lease.endLease();
                              }
                            }));
    return Futures.releaseIfAbandoned(opened, AsyncTable::abandonTransaction);
  }

  static void abandonTransaction(AsyncTransaction transaction) {
    var unused = transaction.close();
  }

  private CompletableFuture<Committed> commitExistingFiles(
      DataChange.Builder change,
      FileList files,
      BatchId batch,
      String operation,
      DefinitionCheck check) {
    CommitRequest.Builder template = CommitRequest.newBuilder();
    template.getRecordBuilder().getEntryBuilder().setData(change);
    return commitExistingFiles(template.build(), files, batch, operation, check);
  }

  @Internal
  public CompletableFuture<Committed> commitExistingFiles(
      CommitRequest template,
      FileList files,
      BatchId batch,
      String operation,
      DefinitionCheck check) {
    DefinitionCheck combinedCheck =
        files.stream().anyMatch(PendingCommit::hasVector)
            ? DefinitionChecks.combineChecks(
                List.of(check, DefinitionChecks.requireVectorsAllowed(() -> true)))
            : check;
    Function<FileSet, CompletableFuture<Committed>> commitSet =
        added -> {
          CommitRequest.Builder request = template.toBuilder();
          request.getRecordBuilder().getEntryBuilder().getDataBuilder().setAdded(added);
          return session.sendCommit(session.labelRequest(request, batch, operation), combinedCheck);
        };
    if (files.getEncodedByteCount() <= MAX_INLINE_BYTE_COUNT) {
      return commitSet.apply(FileSets.createInline(files));
    }
    return Futures.recoverFailure(
        stageAndCommit(files, operation, commitSet, 1)
            .exceptionally(
                failure -> {
                  throw Failures.translatePreparationFailure(failure);
                }),
        TableDroppedException.class,
        // Nothing can be staged or land after the drop, but the batch may be a duplicate.
        dropped -> commitSet.apply(FileSets.createInline(FileList.of(files.subList(0, 1)))));
  }

  /**
   * Stages {@code files} again if the commit is refused because the list's own lease has closed.
   */
  private CompletableFuture<Committed> stageAndCommit(
      FileList files,
      String operation,
      Function<FileSet, CompletableFuture<Committed>> commitSet,
      int attemptCount) {
    return beginBlindCommit(operation)
        .thenCompose(
            staging ->
                Futures.recoverFailure(
                        session
                            .getStorageCalls()
                            .callForCommit(
                                () -> FileSets.stageFiles(files, staging.createPartWriter()))
                            .exceptionally(
                                failure -> {
                                  throw Failures.translatePreparationFailure(failure);
                                })
                            .thenCompose(commitSet),
                        LeaseClosedException.class,
                        refusal ->
                            staging
                                .isLeaseOpen()
                                .thenCompose(
                                    isOpen -> {
                                      if (isOpen) {
                                        throw refusal;
                                      }
                                      if (attemptCount == MAX_STAGING_ATTEMPT_COUNT) {
                                        throw new TableUnavailableException(
                                            "The lease of the staged file list closed in each of %d attempts"
                                                .formatted(attemptCount),
                                            refusal);
                                      }
                                      return stageAndCommit(
                                          files, operation, commitSet, attemptCount + 1);
                                    }))
                    .whenComplete(
                        (committed, failure) -> {
                          var unused = staging.close();
                        }));
  }

  private CompletableFuture<Committed> attemptAlter(SchemaChange[] changes, int attemptCount) {
    CompletableFuture<Committed> attempt =
        getSnapshot(Duration.ZERO)
            .thenCompose(
                head -> {
                  TableDefinition definition = head.getDefinition().applyChanges(changes);
                  ErasureSchedule.checkMarkerLifetime(
                      head.getDefinition(), definition, List.of(changes));
                  return commitAlteration(head, definition, List.of(changes))
                      .thenApply(
                          committed -> {
                            session.recordDefinition(committed.version(), definition);
                            return committed;
                          });
                });
    return attemptCount == MAX_ALTER_ATTEMPT_COUNT
        ? attempt
        : Futures.recoverFailure(
            attempt,
            CommitConflictException.class,
            conflict -> attemptAlter(changes, attemptCount + 1));
  }

  private CompletableFuture<Committed> commitAlteration(
      Snapshot head, TableDefinition definition, List<SchemaChange> changes) {
    if (!KeyPromotion.listPromotedColumns(head.getDefinition(), definition).isEmpty()) {
      return beginTransaction(head)
          .thenCompose(
              transaction ->
                  Failures.callTranslated(() -> KeyPromotion.commitChanges(transaction, changes))
                      .whenComplete(
                          (committed, failure) -> {
                            var unused = transaction.close();
                          }));
    }
    CommitRequest.Builder request = CommitRequest.newBuilder();
    request
        .getRecordBuilder()
        .getEntryBuilder()
        .getAlterBuilder()
        .setBaseDefinitionVersion(head.getDefinitionVersion())
        .setDefinition(TableDefinitionCodec.encodeDefinition(definition));
    return session.sendCommit(session.labelRequest(request, generateBatchId(), "alter"));
  }
}
