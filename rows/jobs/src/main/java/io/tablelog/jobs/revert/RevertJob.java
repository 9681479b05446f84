package io.tablelog.jobs.revert;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import io.tablelog.client.BatchId;
import io.tablelog.client.Change;
import io.tablelog.client.CommitConflictException;
import io.tablelog.client.Committed;
import io.tablelog.client.DefinitionCheck;
import io.tablelog.client.HistoryEntry;
import io.tablelog.client.Snapshot;
import io.tablelog.client.Table;
import io.tablelog.client.Transaction;
import io.tablelog.client.internal.catalog.TablePredecessors;
import io.tablelog.core.driver.CommitPolicy;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.jobs.JobResult;
import io.tablelog.jobs.SchemaChangedException;
import io.tablelog.jobs.TableJob;
import io.tablelog.jobs.feed.ChangeFeed;
import io.tablelog.jobs.feed.ChangeSplit;
import io.tablelog.jobs.feed.ChangeSplitReader;
import io.tablelog.jobs.feed.ChangeType;
import io.tablelog.jobs.feed.FeedColumns;
import io.tablelog.jobs.rewrite.BlockingJob;
import io.tablelog.parquet.batch.RowBatch;
import io.tablelog.parquet.format.RowLineage;
import io.tablelog.parquet.read.TableReader;
import io.tablelog.parquet.store.FileStores;
import io.tablelog.parquet.store.Transfers;
import io.tablelog.parquet.write.TableWriter;
import io.tablelog.parquet.write.WriterOptions;
import io.tablelog.storage.ObjectNotFoundException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Commits the inverse of one commit's change feed. Rows that come back keep their ids and update
 * versions, so that the commit before can be reverted next.
 */
public final class RevertJob extends TableJob {
  /** The batch number is the reverted version, so no version is reverted twice. */
  static final String WRITER_ID = "tablelog.revert";

  private static final String OPERATION = "revert";

  private final FileStores stores;
  private final WriterOptions options;
  private final Change reverted;
  private final long version;
  private final boolean includesAllBatches;

  private RevertJob(
      Table table,
      FileStores stores,
      WriterOptions options,
      Change reverted,
      boolean includesAllBatches) {
    super(table, OPERATION);
    this.stores = stores;
    this.options = options.withLineage(true);
    this.reverted = reverted;
    this.version = reverted.entry().version();
    this.includesAllBatches = includesAllBatches;
  }

  public static RevertResult revertVersion(
      Table table,
      FileStores stores,
      WriterOptions options,
      long version,
      boolean includesAllBatches) {
    Snapshot head = table.getSnapshot();
    long headVersion = head.getVersion();
    checkArgument(
        1 < version && version <= headVersion,
        "version=%s must be from 2 to the newest version, %s",
        version,
        headVersion);
    Change reverted =
        Streams.stream(table.readChanges(version - 1, version, Predicates.alwaysTrue()))
            .filter(commit -> !RevertRules.isUndrop(commit.entry()))
            .findFirst()
            .orElseThrow(
                () -> new IllegalArgumentException("Version " + version + " is part of an undrop"));
    // The handle of a resumed reader also reads the versions before an undrop.
    checkArgument(
        version >= head.getIncarnation(),
        "Version %s precedes the undrop of table %s, and cannot be reverted",
        version,
        table.getName());
    // The feed shows a replacement as the insertion of its rows, and omits those that it dropped.
    checkArgument(
        !TablePredecessors.isReplacement(table, reverted.entry()),
        "Version %s replaced table %s, and cannot be reverted, because the former table's rows would not return",
        version,
        table.getName());
    JobResult result =
        new RevertJob(table, stores, options, reverted, includesAllBatches)
            .commitBatch(BatchId.of(WRITER_ID, version));
    return new RevertResult(
        result.version(),
        result.duplicate(),
        result.undone() || (result.duplicate() && isReverted(table, result.version())),
        RevertRules.listBatches(reverted.entry()));
  }

  /** Returns whether {@code version} has a revert that has not been undone itself. */
  public static boolean isReverted(Table table, long version) {
    return table
        .findDuplicate(BatchId.of(WRITER_ID, version), OPERATION)
        .filter(revert -> !revert.undone() && !isReverted(table, revert.version()))
        .isPresent();
  }

  @Override
  protected boolean redoesConflicts() {
    return true;
  }

  @Override
  protected JobResult runAttempt(@Nullable BatchId batch) {
    try (Transaction transaction = table.beginTransaction()) {
      transaction.setOperation(operation);
      List<ChangeSplit> splits = planSplits();
      checkArgument(
          !splits.isEmpty(),
          "Version %s (%s) changes no rows",
          version,
          reverted.entry().operation());
      TableDefinition definition = transaction.getDefinition();
      RevertRules.checkCommit(reverted, includesAllBatches);
      transaction.setDefinitionCheck(DefinitionCheck.requireDefinition(definition));
      TableReader reader = new TableReader(definition, table.getObjectStore(), stores);
      AddedRows addedRows =
          new AddedRows(reader, splits.stream().filter(split -> !split.isBefore()).toList());
      // Another run may have committed since the last lookup, and so removed the added rows.
      Optional<Committed> duplicate = transaction.findDuplicate(requireNonNull(batch));
      if (duplicate.isPresent()) {
        return describeDuplicate(duplicate.get());
      }
      // A refusal precedes the pin, which adds a format feature to the table.
      var unusedPositions = findRows(addedRows, version, transaction.getSnapshot().getVersion());
      writeRemovedRows(transaction, reader, splits.stream().filter(ChangeSplit::isBefore).toList());
      Committed commit = new Rounds(transaction, reader, addedRows, batch).runRounds();
      return JobResult.createResult(commit, List.of(), List.of(), 1);
    } catch (ObjectNotFoundException missing) {
      // This throws if the version expired before the pin, or after the lease had closed.
      var unusedSplits = planSplits();
      throw missing;
    }
  }

  private List<ChangeSplit> planSplits() {
    return Lists.newArrayList(ChangeFeed.planSplits(table, version - 1, version));
  }

  private void writeRemovedRows(
      Transaction transaction, TableReader reader, List<ChangeSplit> splits) {
    if (splits.isEmpty()) {
      return;
    }
    TableDefinition definition = reader.getDefinition();
    long previousVersion = RevertRules.findVersionBefore(table, reverted.entry());
    RevertRules.checkRemovedRows(
        reverted.entry(), table.getSnapshotAt(previousVersion).getDefinition(), definition);
    pinVersion(transaction, previousVersion);
    List<Field> columns =
        RowLineage.appendColumns(ChangeFeed.listDataColumns(definition.getSchema()));
    try (TableWriter writer =
        new TableWriter(
            definition,
            table.getObjectStore(),
            transaction.getFileAllocator()::allocatePath,
            options)) {
      for (ChangeSplit split : splits) {
        ChangeSplitReader rows =
            new ChangeSplitReader(reader, FeedColumns.withPreimages(columns), split);
        for (RowBatch batch = rows.readBatch(); batch != null; batch = rows.readBatch()) {
          if (definition.findPrimaryKey().isPresent() && hasDelete(rows, batch)) {
            throw RevertRules.createKeyError(version);
          }
          writer.writeBatch(batch);
        }
      }
      transaction.addFiles(writer.finishFiles());
    }
  }

  /** A purge then either has made the revert fail, or waits for it. */
  private void pinVersion(Transaction transaction, long previousVersion) {
    Transfers.awaitResult(transaction.getAsync().pinEarlierVersion(previousVersion));
    // This throws if the version expired before the pin.
    var unusedSplits = planSplits();
  }

  private static boolean hasDelete(ChangeSplitReader rows, RowBatch batch) {
    return IntStream.range(0, batch.getRowCount())
        .anyMatch(index -> rows.getChangeType(index) == ChangeType.DELETE);
  }

  /**
   * A commit that changes an added row replaces its file, and so conflicts. So does a restore of an
   * earlier version, if that must lack one of these rows. Otherwise only a read of the whole table
   * detects the restore, which may bring back the removed rows a second time.
   */
  private final class Rounds extends BlockingJob<Committed> {
    private final Transaction transaction;
    private final TableReader reader;
    private final AddedRows addedRows;
    private final BatchId batch;
    private final RowRemovals removals;
    private long examinedVersion;

    Rounds(Transaction transaction, TableReader reader, AddedRows addedRows, BatchId batch) {
      super(transaction);
      this.transaction = transaction;
      this.reader = reader;
      this.addedRows = addedRows;
      this.batch = batch;
      this.removals = new RowRemovals(table, transaction, reader, options);
      this.examinedVersion = getReadVersion();
    }

    Committed runRounds() {
      boolean readsWholeTable = !addedRows.hasUpdateVersion(version);
      if (readsWholeTable) {
        transaction.recordRead(Predicates.alwaysTrue());
      }
      transaction.getAsync().setLockPredicate(Predicates.alwaysTrue());
      redoBacklog();
      CommitPolicy.Size size =
          CommitPolicy.Size.classifyCommit(
              /* isCompaction= */ false, reverted.addedFiles().size(), reverted.removedFiles());
      return commitWithRetries(
          CommitPolicy.createDefault(size).withAdmittedAppends(!readsWholeTable));
    }

    @Override
    protected RoundSize collectBacklog() {
      List<Change> changes = transaction.advanceReadVersion();
      Optional<Committed> duplicate = transaction.findDuplicate(batch);
      if (duplicate.isPresent()) {
        finishJob(duplicate.get());
      } else if (!transaction.getDefinition().equals(reader.getDefinition())) {
        throw new SchemaChangedException(getReadVersion());
      }
      // A restore is not among the changes if it leaves the removed files alone.
      return getReadVersion() == examinedVersion
          ? RoundSize.EMPTY
          : changes.stream().anyMatch(BlockingJob::isLargeCommit)
              ? RoundSize.LARGE
              : RoundSize.SMALL;
    }

    @Override
    protected void redoBacklog() {
      removals.setPositions(findRows(addedRows, examinedVersion, getReadVersion()));
      examinedVersion = getReadVersion();
    }

    @Override
    protected Committed commitTransaction() {
      return transaction.commitBatch(batch);
    }

    @Override
    protected String getSubject() {
      return "The revert";
    }

    @Override
    protected String describeRemedy() {
      return "Stop them, or give the revert more cores.";
    }
  }

  private Map<DataFile, RoaringBitmap> findRows(
      AddedRows addedRows, long afterVersion, long readVersion) {
    for (Change commit : table.readChanges(afterVersion, readVersion, Predicates.alwaysTrue())) {
      if (commit.entry().kind() == HistoryEntry.Kind.RESTORE) {
        throw new CommitConflictException(
            "Version %d cannot be reverted after the restore in version %d"
                .formatted(version, commit.entry().version()),
            commit.entry().version(),
            List.of());
      }
      addedRows.applyCommit(commit);
    }
    Map<DataFile, RoaringBitmap> positions = addedRows.findPositions();
    long foundCount =
        positions.values().stream().mapToLong(RoaringBitmap::getLongCardinality).sum();
    if (foundCount != addedRows.getRowCount()) {
      throw new CommitConflictException(
          "Later commits have changed or deleted %d of the %d rows that version %d wrote; revert those commits first, newest first"
              .formatted(addedRows.getRowCount() - foundCount, addedRows.getRowCount(), version),
          0,
          List.of());
    }
    return positions;
  }
}
