package io.tablelog.client;

import io.tablelog.client.internal.support.Blocking;
import io.tablelog.core.expression.Predicate;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.DeletionVector;
import io.tablelog.core.file.RowCounts;
import io.tablelog.core.schema.SchemaChange;
import io.tablelog.core.schema.TableDefinition;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * A serializable transaction. It reads one version, which its lease protects from cleanup, and
 * records every scan. The commit is refused if a later version changed a file that may match one of
 * those scans, or removed a file that the transaction removes.
 *
 * <p>After a {@link CommitConflictException} the transaction is still open: {@link
 * #advanceReadVersion} it, redo what changed, and commit again.
 */
public final class Transaction implements TableWrite {
  private final AsyncTransaction transaction;

  Transaction(AsyncTransaction transaction) {
    this.transaction = transaction;
  }

  /** Returns the non-blocking view of this transaction. */
  public AsyncTransaction getAsync() {
    return transaction;
  }

  /**
   * Returns the read version. Scans through it are recorded, and fail after {@link
   * #advanceReadVersion}. Its totals, such as {@link Snapshot#getRowCount}, need a recorded read of
   * the whole table; see {@link Snapshot#getUnrecordedTotals}.
   */
  public Snapshot getSnapshot() {
    return transaction.getSnapshot();
  }

  /** Returns the files that may match {@code predicate}, and records the read. */
  public List<DataFile> scanFiles(Predicate predicate) {
    return getSnapshot().scanFiles(predicate);
  }

  /** Records a read of the read version that was planned outside this transaction. */
  public void recordRead(Predicate predicate) {
    transaction.recordRead(predicate);
  }

  /**
   * Makes all reads conflict with a compaction too, for a result that depends on the files or
   * positions of rows.
   */
  public void recordFileLayoutRead() {
    transaction.recordFileLayoutRead();
  }

  /**
   * Returns the files that may match, records no read, and makes this transaction a compaction: the
   * added files must hold exactly the rows of the removed files. It cannot be mixed with recorded
   * reads.
   */
  public List<DataFile> scanFilesForCompaction(Predicate predicate) {
    return Blocking.awaitResult(transaction.scanFilesForCompaction(predicate));
  }

  /**
   * Makes the commit also apply {@code changes} to the read version's definition, atomically, and
   * replaces those of an earlier call. New files follow the result, {@link #getDefinition}. The
   * commit conflicts with any other change of the definition.
   */
  public void setSchemaChanges(SchemaChange... changes) {
    transaction.setSchemaChanges(List.of(changes));
  }

  /**
   * Removes files that a scan returned, and supersedes any earlier {@link #replaceVector} for them.
   */
  public void removeFiles(Collection<DataFile> files) {
    transaction.removeFiles(files);
  }

  /**
   * Deletes rows of a file without rewriting it, and supersedes any earlier call for its path. A
   * scanned file is removed, and added again with {@code vector}; cancel both to undo that.
   *
   * @param file as the read version has it, or as this transaction added it
   * @param vector all deleted rows of the file, including those of its current vector, in an object
   *     at a path from {@link FileAllocator#allocateVectorPath}
   */
  public void replaceVector(DataFile file, DeletionVector vector) {
    transaction.replaceVector(file, vector);
  }

  /** Undoes {@link #addFiles} for {@code files}, whose inputs have changed. */
  public void cancelAdditions(Collection<DataFile> files) {
    transaction.cancelAdditions(files);
  }

  /** Undoes {@link #removeFiles} for {@code files}. */
  public void cancelRemovals(Collection<DataFile> files) {
    transaction.cancelRemovals(files);
  }

  /** Announces the rows that this transaction will rewrite, so that compaction avoids them. */
  public void declareRewrite(Predicate predicate) {
    Blocking.awaitResult(transaction.declareRewrite(predicate));
  }

  /**
   * Checks the definition, reads and removals so far against the head. Writes nothing.
   *
   * @throws CommitConflictException if a commit would be refused
   */
  public void checkConflicts() {
    Blocking.awaitResult(transaction.checkConflicts());
  }

  /**
   * Moves the read version to the head. Recorded reads, additions and removals stay, so the caller
   * must redo all work that the result affects.
   *
   * @return in version order: definition changes, and data changes (compactions included) reduced
   *     to the files that may match a recorded read or that this transaction removes
   */
  public List<Change> advanceReadVersion() {
    return Blocking.awaitResult(transaction.advanceReadVersion());
  }

  /**
   * Delays other writers' commits that touch {@code predicate}, until this transaction ends or for
   * {@code duration}, which the table bounds. Call {@link #advanceReadVersion} next. A reservation
   * helps a commit to succeed; conflict checks are unchanged.
   */
  public void reserveRows(Predicate predicate, Duration duration) {
    Blocking.awaitResult(transaction.reserveRows(predicate, duration));
  }

  /**
   * Like {@link #reserveRows}, but delays only commits that remove files, and never an append. The
   * oldest of several overlapping ones has priority, after those of {@link #reserveRows}. Does
   * nothing in format version 1.
   */
  public void reserveRewrites(Predicate predicate, Duration duration) {
    Blocking.awaitResult(transaction.reserveRewrites(predicate, duration));
  }

  /**
   * Like {@link Table#findDuplicate} for this transaction's operation, but without a round trip to
   * the store. It may miss a commit after the read version.
   */
  public Optional<Committed> findDuplicate(BatchId batch) {
    return Blocking.awaitResult(transaction.findDuplicate(batch));
  }

  /**
   * Uploads long lists of added and removed files now. Later commits reuse those lists, and send
   * only what has changed since.
   */
  public void stageFiles() {
    Blocking.awaitResult(transaction.stageFiles());
  }

  /**
   * Makes each commit that is refused for a conflict wait for a <em>hold</em>: the exclusive phase
   * of a lock, which delays the commits that touch this transaction's reads until it commits. The
   * hold ends earlier if this process stops.
   *
   * @param maxDuration limits each hold, and the wait for it; zero asks for none
   */
  public void requestHold(Duration maxDuration) {
    transaction.requestHold(maxDuration);
  }

  /**
   * Reports, during a commit that may be granted a hold, the files that the next advance will
   * probably return, so that they can be read before the hold starts. Some are not committed yet,
   * and may never be. The {@code listener} must neither block nor throw.
   */
  public void setPreviewListener(Consumer<List<DataFile>> listener) {
    transaction.setPreviewListener(listener);
  }

  /**
   * Returns whether the last refusal granted a hold that has not ended. If so, {@link
   * #advanceReadVersion} moves to the version at which the hold began, usually without I/O.
   */
  public boolean isHolding() {
    return transaction.isHolding();
  }

  /** Returns how many holds were followed by another refusal. */
  public int getLostHoldCount() {
    return transaction.getLostHoldCount();
  }

  /** Ends the current hold, if any. Call it before work that would outlast the hold. */
  public void releaseHold() {
    Blocking.awaitResult(transaction.releaseHold());
  }

  @Override
  public TableDefinition getDefinition() {
    return transaction.getDefinition();
  }

  @Override
  public FileAllocator getFileAllocator() {
    return transaction.getFileAllocator();
  }

  @Override
  public void addFiles(Collection<DataFile> files) {
    transaction.addFiles(files);
  }

  @Override
  public void setDefinitionCheck(DefinitionCheck check) {
    transaction.setDefinitionCheck(check);
  }

  /** Records the rows that the commit changes, which the history shows. */
  public void setRowCounts(RowCounts counts) {
    transaction.setRowCounts(counts);
  }

  @Override
  public void setOperation(String operation) {
    transaction.setOperation(operation);
  }

  @Override
  public CompletableFuture<Committed> commitBatchAsync(BatchId batch) {
    return transaction.commitBatch(batch);
  }

  @Override
  public CompletableFuture<Committed> commitWithoutBatchIdAsync() {
    return transaction.commitWithoutBatchId();
  }

  @Override
  public void close() {
    Blocking.awaitRelease(transaction.close());
  }
}
