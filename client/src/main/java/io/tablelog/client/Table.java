package io.tablelog.client;

import io.tablelog.client.internal.Internal;
import io.tablelog.client.internal.session.EarlierIncarnations;
import io.tablelog.client.internal.session.IncarnationChain;
import io.tablelog.client.internal.support.Blocking;
import io.tablelog.core.cleanup.CleanupOptions;
import io.tablelog.core.cleanup.CleanupResult;
import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.expression.Predicate;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.schema.SchemaChange;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.service.TableNames;
import io.tablelog.core.verify.Verification;
import io.tablelog.storage.ObjectStore;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;

/**
 * A thread-safe handle on one table. Reads of the head never return a version older than one that
 * the handle has read or committed. Handles are cheap, and need no closing.
 *
 * <p>Calls block, and retry until the catalog's request timeout. Reads then throw {@link
 * TableUnavailableException}; commits have the outcomes of {@link TableWrite#commitBatch}. Invalid
 * arguments throw {@link IllegalArgumentException}.
 */
public final class Table {
  private final AsyncTable table;
  private final Catalog catalog;
  private final IncarnationChain incarnations;

  @Internal
  public Table(AsyncTable table, Catalog catalog) {
    this(new IncarnationChain(table, List.of()), catalog);
  }

  private Table(IncarnationChain incarnations, Catalog catalog) {
    this.incarnations = incarnations;
    this.table = incarnations.table();
    this.catalog = catalog;
  }

  /** Returns the catalog that loaded or created this handle. */
  public Catalog getCatalog() {
    return catalog;
  }

  /** Returns the non-blocking view of this handle. */
  public AsyncTable getAsync() {
    return table;
  }

  public String getName() {
    return table.getName();
  }

  /** Returns the table's subdirectory of the warehouse, which a rename keeps. */
  public String getDirectory() {
    return table.getDirectory();
  }

  /** Returns {@code DIRECTORY/}, by which a {@link Catalog} finds this table after any rename. */
  public String getReference() {
    return TableNames.referToDirectory(getDirectory());
  }

  /**
   * Returns a text that identifies this table among all tables of all warehouses, including earlier
   * and later tables of the same name. Store it with any version or lease id that outlives the
   * process, and compare it before using those. A moved or copied table keeps its id. An undrop or
   * a promotion changes it; see {@link #getIdentity}. This reads one object from storage.
   */
  public String getId() {
    return Blocking.awaitResult(table.getId());
  }

  /** Returns the table's current and former ids, which check the stored state of a sink. */
  public TableIdentity getIdentity() {
    return Blocking.awaitResult(TableIdentity.readIdentity(table.getSession()));
  }

  /**
   * Returns the handle for a stream that has read up to {@code version} under {@code tableId}. Its
   * {@link #readHistory}, {@link #readChanges} and {@link #getSnapshotAt(long)} also reach the
   * versions before an undrop, and omit the entries of the drop and the undrop. The snapshot at any
   * of those three entries is that of the last one, which has the rows from before the drop.
   *
   * @throws ResumeRefusedException if the id is another table's, or a promotion has lost that
   *     version
   */
  public Table resumeReader(String tableId, long version) {
    TableIdentity identity = getIdentity();
    identity.checkReaderState(tableId, version);
    return new Table(new IncarnationChain(table, identity.listDroppedIdentities()), catalog);
  }

  /** Returns the newest definition that this handle has seen, without I/O. */
  public TableDefinition getDefinition() {
    return table.getDefinition();
  }

  /** Returns the catalog's timeout of the leases of transactions and appends. */
  public Duration getLeaseTimeout() {
    return table.getLeaseTimeout();
  }

  /** Returns the wall clock of this handle's scheduler. */
  public InstantSource getClock() {
    return table::getWallTime;
  }

  /** Returns the store whose keys are relative to the table's root. */
  public ObjectStore getObjectStore() {
    return table.getObjectStore();
  }

  /** Returns the absolute path or URI of the table's root, without a trailing slash. */
  public String getLocation() {
    return table.getLocation();
  }

  /**
   * Returns the absolute path or URI of {@code file}.
   *
   * @throws IllegalStateException if the file has a deletion vector, as {@link DataFile#getPath}
   *     does
   */
  public String getLocation(DataFile file) {
    return table.getLocation(file);
  }

  /** Like {@link #getLocation(DataFile)}, for a caller that applies the file's deletion vector. */
  public String getPhysicalLocation(DataFile file) {
    return table.getPhysicalLocation(file);
  }

  /** Returns the head, which includes every commit acknowledged before this call. */
  public Snapshot getSnapshot() {
    return getSnapshot(Duration.ZERO);
  }

  /** Returns a version that was the head at most {@code maxStaleness} ago. */
  public Snapshot getSnapshot(Duration maxStaleness) {
    return Blocking.awaitResult(table.getSnapshot(maxStaleness));
  }

  /**
   * Returns a retained version. One from before a replacement has unrelated field ids, so read its
   * files with the snapshot's own definition.
   *
   * @throws VersionUnavailableException if {@code version} is not committed or not retained
   */
  public Snapshot getSnapshotAt(long version) {
    return Blocking.awaitResult(incarnations.getSnapshotAt(version));
  }

  /** Returns the newest version committed at or before {@code time}, if it is retained. */
  public Snapshot getSnapshotAt(Instant time) {
    return Blocking.awaitResult(table.getSnapshotAt(time));
  }

  /** Returns the head and its files that may match. One round trip, unless the plan is paged. */
  public ScanPlan planScan(Predicate predicate) {
    return planScan(predicate, Duration.ZERO);
  }

  /** Plans on a version that was the head at most {@code maxStaleness} ago. */
  public ScanPlan planScan(Predicate predicate, Duration maxStaleness) {
    return Blocking.awaitPlan(planScanAsync(predicate, maxStaleness));
  }

  /** The non-blocking form of {@link #planScan}. Zero {@code maxStaleness} is linearizable. */
  public CompletableFuture<ScanPlan> planScanAsync(Predicate predicate, Duration maxStaleness) {
    return table.planScan(predicate, maxStaleness);
  }

  /** Begins a blind append. Does no I/O while the handle's lease is open. */
  public Append beginAppend() {
    return Blocking.awaitResource(beginAppendAsync(), Append::close);
  }

  /** The non-blocking form of {@link #beginAppend}. */
  public CompletableFuture<Append> beginAppendAsync() {
    return table.beginAppend();
  }

  /** Begins a transaction that reads the head. */
  public Transaction beginTransaction() {
    return new Transaction(
        Blocking.awaitResource(table.beginTransaction(), AsyncTable::abandonTransaction));
  }

  /** Begins a transaction that reads the head, with another lease timeout than the catalog's. */
  public Transaction beginTransaction(Duration leaseTimeout) {
    return new Transaction(
        Blocking.awaitResource(
            table.beginTransaction(leaseTimeout), AsyncTable::abandonTransaction));
  }

  /**
   * Begins a transaction that reads {@code snapshot}. Unlike the head, an older version may expire
   * while the transaction runs.
   */
  public Transaction beginTransaction(Snapshot snapshot) {
    return new Transaction(
        Blocking.awaitResource(table.beginTransaction(snapshot), AsyncTable::abandonTransaction));
  }

  /** Applies {@code changes} in order to the newest definition, as one commit. */
  public Committed alterTable(SchemaChange... changes) {
    return Blocking.awaitCommit(table.alterTable(List.of(changes)));
  }

  /**
   * Commits a new version with the files of the retained {@code version}. The definition and the
   * committed batch ids stay. On a busy table, other writers are delayed briefly.
   *
   * <p>A version from before a replacement or an undrop comes back with its definition, in another
   * replacement. Load the table again afterwards, because this handle then fails as after a drop.
   */
  public Committed restoreVersion(long version, BatchId batch) {
    return Blocking.awaitCommit(table.restoreVersion(version, batch));
  }

  /** Restores {@code version} without a batch id. */
  public Committed restoreVersion(long version) {
    return restoreVersion(version, table.generateBatchId());
  }

  /** Looks up a writer id and batch number, whatever its source id and operation. */
  public Optional<CommittedBatch> findBatch(BatchId batch) {
    return Blocking.awaitResult(table.findBatch(batch));
  }

  /**
   * Returns the original commit if committing {@code batch} would be a retry, so that a rerun can
   * skip its work.
   *
   * @param operation as in {@link TableWrite#setOperation}
   * @throws BatchReusedException if the batch is committed with another operation or source id
   */
  public Optional<Committed> findDuplicate(BatchId batch, String operation) {
    return Blocking.awaitResult(table.findDuplicate(batch, operation));
  }

  /** Returns the committed batch of {@code writerId} that has the highest batch number. */
  public Optional<CommittedBatch> findLastBatch(String writerId) {
    return Blocking.awaitResult(table.findLastBatch(writerId));
  }

  /** Returns the timestamp of {@code commit}, even if the table has been replaced since. */
  public Instant readCommitTime(CommittedBatch commit) {
    return Blocking.awaitResult(table.readCommitTime(commit));
  }

  /**
   * Returns the ids with {@code prefix} that have committed a batch, in descending order, without
   * generated ones.
   */
  public List<String> listWriterIds(String prefix) {
    return Blocking.awaitResult(table.listWriterIds(prefix));
  }

  /** Returns the last batch of each writer id that is not generated, in ascending order of ids. */
  public List<WriterInfo> listWriters() {
    return Blocking.awaitResult(table.listWriters());
  }

  /**
   * Returns the version of the restore that undid the commit in {@code version}, unless a later
   * restore brought that commit back. The batch of an undone commit is still a duplicate. If {@code
   * version} has expired, this reads the log from there to the oldest retained version.
   */
  public OptionalLong findUndoingRestore(long version) {
    return Blocking.awaitResult(table.findUndoingRestore(version));
  }

  /**
   * Returns the commits in ({@code afterVersion}, {@code throughVersion}], a page at a time. The
   * range is limited to this handle's incarnation, as in {@link #readChanges}.
   */
  public Iterable<HistoryEntry> readHistory(long afterVersion, long throughVersion) {
    return iterateVersions(
        afterVersion,
        throughVersion,
        after -> incarnations.readPage(after, throughVersion, AsyncTable::readHistory));
  }

  /**
   * Like {@link #readHistory}, but also returns the commits before and of the table's replacements
   * and undrops, among which time travel and a restore can select.
   */
  public Iterable<HistoryEntry> readFullHistory(long afterVersion, long throughVersion) {
    long startVersion = Math.max(afterVersion, getSnapshot().getFirstIncarnation() - 1);
    return startVersion >= throughVersion
        ? List.of()
        : iterateVersions(
            startVersion,
            throughVersion,
            after -> new EarlierIncarnations(table).readHistory(after, throughVersion));
  }

  /**
   * Returns the commits in ({@code afterVersion}, {@code throughVersion}], a page at a time, with
   * their files that may match {@code predicate}. Unless the predicate is always true, data changes
   * without such a file are omitted. To resume, pass the last version processed.
   *
   * <p>The feed never crosses a drop: {@code afterVersion=0} starts at this handle's create entry.
   * Iteration throws {@link VersionUnavailableException} for a version of an earlier table of this
   * name, and {@link TableNotFoundException} on reaching the drop of this table.
   */
  public Iterable<Change> readChanges(long afterVersion, long throughVersion, Predicate predicate) {
    return () -> {
      CompletableFuture<BoundPredicate> bound = table.bindFeedPredicate(predicate);
      return iterateVersions(
              afterVersion,
              throughVersion,
              after ->
                  bound.thenCompose(
                      filter ->
                          incarnations.readPage(
                              after,
                              throughVersion,
                              (handle, start, end) -> handle.readBoundChanges(start, end, filter))))
          .iterator();
    };
  }

  /** Returns the open leases. */
  public List<LeaseInfo> getLeases() {
    return Blocking.awaitResult(table.getLeases());
  }

  /** Opens a lease that outlives this process by {@code timeout}. */
  public DurableLease openLease(Duration timeout) {
    return Blocking.awaitResource(table.openLease(timeout), DurableLease::close);
  }

  /**
   * Renews a lease once.
   *
   * @throws LeaseClosedException if it has closed
   */
  public void renewLease(long leaseId) {
    Blocking.awaitResult(table.renewLease(leaseId));
  }

  /** Closes a lease, unless it is closed. Its uncommitted files can no longer be committed. */
  public void releaseLease(long leaseId) {
    Blocking.awaitResult(table.releaseLease(leaseId));
  }

  /**
   * Appends files that were written under any open leases, such as {@link DurableLease}s.
   *
   * @throws CommitConflictException if the table has reused a field's name; pass a check then
   * @throws IllegalArgumentException if a file is not stored in this table
   */
  public Committed commitFiles(Collection<DataFile> files, BatchId batch) {
    return Blocking.awaitCommit(table.commitFiles(files, batch));
  }

  /** Like the other form, but commits only under a definition that {@code check} accepts. */
  public Committed commitFiles(Collection<DataFile> files, BatchId batch, DefinitionCheck check) {
    return Blocking.awaitCommit(table.commitFiles(files, batch, check));
  }

  /**
   * Adds existing files in place. Cleanup never deletes them.
   *
   * @param location the absolute directory, or the S3 or file URI, that contains the files, outside
   *     any table
   * @param files with absolute locations as paths
   * @throws CommitConflictException if the table has reused a field's name; pass a check then
   * @throws FilesAlreadyAddedException if {@code location} overlaps an earlier import
   */
  public Committed importFiles(String location, Collection<DataFile> files, BatchId batch) {
    return Blocking.awaitCommit(table.importFiles(location, files, batch));
  }

  /** Imports only under a definition that {@code check} accepts. */
  public Committed importFiles(
      String location, Collection<DataFile> files, BatchId batch, DefinitionCheck check) {
    return Blocking.awaitCommit(table.importFiles(location, files, batch, check));
  }

  /** Imports without a batch id, and only under a definition that {@code check} accepts. */
  public Committed importFiles(String location, Collection<DataFile> files, DefinitionCheck check) {
    return importFiles(location, files, table.generateBatchId(), check);
  }

  /** Imports without a batch id. */
  public Committed importFiles(String location, Collection<DataFile> files) {
    return importFiles(location, files, table.generateBatchId());
  }

  /**
   * Writes a checkpoint of the head from this process. Committers also do so by themselves.
   *
   * @return false if another writer published one first
   */
  public boolean writeCheckpoint() {
    checkNotDropped();
    return catalog.writeCheckpoint(getDirectory());
  }

  /**
   * Upgrades the table to format version 2, while jobs keep running. It gives the files row ids
   * without rewriting them, and cannot be undone. Afterwards, a release that implements only
   * version 1 can merely describe the table and append to it, and only through a newer server. The
   * table also gets the features of a new table, so the same holds for a release that lacks those.
   *
   * @return false if an earlier call had finished the upgrade
   */
  public boolean upgradeFormat() {
    return Blocking.awaitResult(table.upgradeFormat());
  }

  /** Runs one cleanup pass, as {@link Catalog#cleanupTable} does. */
  public CleanupResult runCleanup(CleanupOptions options) {
    checkNotDropped();
    return catalog.cleanupTable(getReference(), options);
  }

  /** Replays the whole log from storage, and checks the checkpoint and that all files exist. */
  public Verification verifyTable() {
    // Verification reports the damage that makes a head unreadable.
    Blocking.awaitResult(
        table
            .checkNotDropped()
            .exceptionally(
                failure -> {
                  if (Futures.unwrapFailure(failure) instanceof TableNotFoundException dropped) {
                    throw dropped;
                  }
                  return null;
                }));
    return catalog.verifyTable(getDirectory());
  }

  private void checkNotDropped() {
    Blocking.awaitResult(table.checkNotDropped());
  }

  private static <T> Iterable<T> iterateVersions(
      long afterVersion,
      long throughVersion,
      LongFunction<CompletableFuture<VersionPage<T>>> readPage) {
    return Blocking.iteratePages(
        () -> readPage.apply(afterVersion),
        page ->
            page.throughVersion() >= throughVersion ? null : readPage.apply(page.throughVersion()),
        VersionPage::items);
  }
}
