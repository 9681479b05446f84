package io.tablelog.client;

import static com.google.common.base.Preconditions.checkArgument;

import io.tablelog.client.internal.Internal;
import io.tablelog.client.internal.session.PlanPage;
import io.tablelog.client.internal.session.TableSession;
import io.tablelog.client.internal.support.Blocking;
import io.tablelog.core.catalog.DirectoryHead;
import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.expression.Predicate;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.StatisticsSelection;
import io.tablelog.core.format.BatchScope;
import io.tablelog.core.format.MigrationSource;
import io.tablelog.core.format.TableFormat;
import io.tablelog.core.log.TableFormats;
import io.tablelog.core.message.ReadResponse;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.service.CancellableContext;
import io.tablelog.core.service.RequestContext;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * One committed version of a table. Immutable and thread-safe. Scans fail with {@link
 * VersionUnavailableException} once the version is no longer retained.
 */
public final class Snapshot {
  private final TableSession session;
  private final ReadResponse description;
  private final TableDefinition definition;
  private final StatisticsSelection statistics;
  private final Consumer<BoundPredicate> scanListener;

  /** Throws unless a total may decide a write. */
  private final Runnable totalsCheck;

  @Internal
  public Snapshot(
      TableSession session,
      ReadResponse description,
      TableDefinition definition,
      StatisticsSelection statistics,
      Consumer<BoundPredicate> scanListener) {
    this(session, description, definition, statistics, scanListener, () -> {});
  }

  private Snapshot(
      TableSession session,
      ReadResponse description,
      TableDefinition definition,
      StatisticsSelection statistics,
      Consumer<BoundPredicate> scanListener,
      Runnable totalsCheck) {
    this.session = session;
    this.description = description;
    this.definition = definition;
    this.statistics = statistics;
    this.scanListener = scanListener;
    this.totalsCheck = totalsCheck;
  }

  /** Returns the name that the table had when this snapshot was read. */
  public String getTableName() {
    return new DirectoryHead(session.getDirectory(), description).getName();
  }

  public long getVersion() {
    return description.getVersion();
  }

  /** Returns when this version was committed. */
  public Instant getTimestamp() {
    return Instant.ofEpochMilli(description.getTimestampMs());
  }

  public TableDefinition getDefinition() {
    return definition;
  }

  /** Returns the version that set the definition. */
  public long getDefinitionVersion() {
    return description.getDefinitionVersion();
  }

  /** Returns the version that created the table. */
  public long getIncarnation() {
    return description.getIncarnation();
  }

  /** Returns the version that created the table before all of its replacements and undrops. */
  public long getFirstIncarnation() {
    return description.hasBatchScope()
        ? description.getBatchScope().getFirstIncarnation()
        : getIncarnation();
  }

  /** Like {@link #getOldestRetainedVersion}, but may precede a replacement or an undrop. */
  public long getOldestReadableVersion() {
    BatchScope scope = description.getBatchScope();
    return scope.getFirstIncarnation() == scope.getLastIncarnation()
        ? getOldestRetainedVersion()
        : Math.max(description.getRetentionVersion(), scope.getFirstIncarnation());
  }

  /** Returns the oldest version of the incarnation that was readable when this was taken. */
  public long getOldestRetainedVersion() {
    return Math.max(description.getOldestRetainedVersion(), getIncarnation());
  }

  public long getFileCount() {
    totalsCheck.run();
    return description.getFileCount();
  }

  /** Returns the number of rows, without deleted ones. */
  public long getRowCount() {
    totalsCheck.run();
    return description.getRowCount();
  }

  /** Returns the number of rows that files still hold, and that their deletion vectors delete. */
  public long getDeletedRowCount() {
    totalsCheck.run();
    return description.getDeletedRowCount();
  }

  public long getByteCount() {
    totalsCheck.run();
    return description.getByteCount();
  }

  /**
   * Returns the totals for uses that decide no write, such as logging. In a transaction, the other
   * getters of totals throw {@link IllegalStateException} unless it has read the whole table.
   */
  public TableTotals getUnrecordedTotals() {
    return new TableTotals(
        description.getFileCount(),
        description.getRowCount(),
        description.getDeletedRowCount(),
        description.getByteCount());
  }

  /** Returns the format version that the table had when this snapshot was taken. */
  public int getFormatVersion() {
    return TableFormats.getVersion(description.getFormat());
  }

  /** Returns the newest log object that the responder had applied. */
  public long getLogSequence() {
    return description.getLogSequence();
  }

  /** Returns the last log object that the newest checkpoint summarizes, or 0. */
  public long getCheckpointSequence() {
    return description.getCheckpointSequence();
  }

  /** Returns this version with scans whose files also have the statistics of {@code selection}. */
  public Snapshot withStatistics(StatisticsSelection selection) {
    return new Snapshot(session, description, definition, selection, scanListener, totalsCheck);
  }

  /**
   * Returns every file that may hold a row which matches {@code predicate}. In format version 2,
   * the files have only the statistics of the predicate's columns; see {@link #withStatistics}.
   *
   * @throws IllegalArgumentException if {@code predicate} does not fit the schema
   */
  public List<DataFile> scanFiles(Predicate predicate) {
    return Blocking.awaitPlan(scanFilesAsync(predicate));
  }

  /** The non-blocking form of {@link #scanFiles}. Cancelling the future stops the scan. */
  public CompletableFuture<List<DataFile>> scanFilesAsync(Predicate predicate) {
    return CancellableContext.runCancellable(
        context ->
            Futures.callOperation(
                () -> session.scanFiles(getVersion(), beginScan(predicate), statistics, context)));
  }

  /** Returns the files of {@link #scanFiles}, fetching one page ahead of the iterator. */
  public Iterable<DataFile> iterateFiles(Predicate predicate) {
    BoundPredicate bound = beginScan(predicate);
    return Blocking.iteratePages(
        () ->
            session.readPage(
                TableSession.selectFiles(getVersion(), bound, statistics), RequestContext.NONE),
        page -> page.isLast() ? null : session.readPage(page.selectNextPage(), RequestContext.NONE),
        PlanPage::getFiles);
  }

  /** Returns the root of the Delta or Iceberg table that this one follows, until it is adopted. */
  public Optional<String> findFollowedSource() {
    return findSource()
        .filter(source -> source.getPhase() != MigrationSource.Phase.ADOPTED)
        .map(MigrationSource::getRoot);
  }

  @Internal
  public Optional<MigrationSource> findSource() {
    return description.hasSource() ? Optional.of(description.getSource()) : Optional.empty();
  }

  @Internal
  public TableSession getSession() {
    return session;
  }

  @Internal
  public TableFormat getFormat() {
    return description.getFormat();
  }

  /** Returns this version, with scans that its transaction does not record as reads. */
  @Internal
  public Snapshot withoutRecordedReads() {
    return withScanListener(predicate -> {});
  }

  Snapshot withScanListener(Consumer<BoundPredicate> listener) {
    return new Snapshot(session, description, definition, statistics, listener, totalsCheck);
  }

  Snapshot withTotalsCheck(Runnable check) {
    return new Snapshot(session, description, definition, statistics, scanListener, check);
  }

  @Internal
  public BoundPredicate bindPredicate(Predicate predicate) {
    return predicate.bindToSchema(definition.getSchema());
  }

  /** Throws unless this is a version of {@code incarnation} of the table of {@code other}. */
  void checkOrigin(TableSession other, long incarnation) {
    checkArgument(
        session.getLocation().equals(other.getLocation()) && getIncarnation() == incarnation,
        "The snapshot belongs to another table: it has location=%s and incarnation=%s, expected location=%s and incarnation=%s",
        session.getLocation(),
        getIncarnation(),
        other.getLocation(),
        incarnation);
  }

  private BoundPredicate beginScan(Predicate predicate) {
    BoundPredicate bound = bindPredicate(predicate);
    scanListener.accept(bound);
    return bound;
  }
}
