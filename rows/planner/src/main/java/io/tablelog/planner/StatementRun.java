package io.tablelog.planner;

import com.google.common.base.Stopwatch;
import com.google.common.primitives.ImmutableIntArray;
import io.tablelog.client.BatchId;
import io.tablelog.client.Change;
import io.tablelog.client.CommitConflictException;
import io.tablelog.client.Committed;
import io.tablelog.client.Snapshot;
import io.tablelog.client.Transaction;
import io.tablelog.core.driver.CommitPolicy;
import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.expression.Predicate;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.StatisticsSelection;
import io.tablelog.core.log.FormatFeature;
import io.tablelog.core.schema.Schema;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.TableProperties;
import io.tablelog.jobs.JobResult;
import io.tablelog.jobs.SchemaChangedException;
import io.tablelog.jobs.rewrite.BlockingJob;
import io.tablelog.jobs.rewrite.RedoPolicy;
import io.tablelog.planner.engine.Execution;
import io.tablelog.planner.engine.RowEngine;
import io.tablelog.planner.engine.Selection;
import io.tablelog.planner.engine.Source;
import io.tablelog.planner.engine.Statement;
import io.tablelog.planner.source.MaterializedSource;
import io.tablelog.planner.task.StatementPlan;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One attempt at a statement. After each round it advances the read version over concurrent
 * commits, and examines them in the next round, until the log accepts the commit. The log checks it
 * like any other, so correctness does not depend on the delays that help it to finish.
 */
final class StatementRun extends BlockingJob<Committed> {
  private static final Logger LOG = LoggerFactory.getLogger(StatementRun.class);

  private final Transaction transaction;
  private final Statement statement;
  private final RedoPolicy policy;
  private final Snapshot firstSnapshot;
  private final Predicate readPredicate;
  private final TargetReads targetReads;
  private final StatementPlan plan;
  private final Backlog backlog;
  private final FileEdits edits;
  private final IncrementalResult result;
  private final StatementMarkers markers;
  private final RoundPlacement placement;
  private final Stopwatch retryTime = Stopwatch.createUnstarted();
  private @Nullable BatchId batch;
  private boolean hasAdvanced;

  StatementRun(
      Transaction transaction,
      Statement statement,
      Execution execution,
      MaterializedSource source,
      TargetReads targetReads,
      RedoPolicy policy) {
    super(transaction);
    this.transaction = transaction;
    this.statement = statement;
    this.policy = policy;
    firstSnapshot = transaction.getSnapshot();
    readPredicate = Predicates.or(source.keyPredicate(), statement.getSelection().superset());
    this.targetReads = targetReads;
    plan =
        createPlan(
            transaction,
            statement.getEngine(),
            source,
            statement.getSelection(),
            statement.findSource().filter(Source::insertsRows).isPresent()
                || statement.findSourceCondition().isPresent());
    targetReads.startTracking(transaction, execution, plan);
    edits = new FileEdits(transaction);
    boolean clearsTable =
        statement.findSource().isEmpty()
            && plan.deletesSelectedRows()
            && plan.certainlySelected().equals(BoundPredicate.ALWAYS_TRUE);
    backlog = new Backlog(plan, edits, /* clearsMarkers= */ clearsTable);
    markers =
        new StatementMarkers(
            transaction,
            execution,
            plan,
            backlog,
            edits,
            /* marksDeletedRows= */ !clearsTable && !statement.isOverwrite());
    result = new IncrementalResult(plan, execution, source, backlog, edits);
    placement = new RoundPlacement(execution.getMaxDriverWeight());
    transaction.setPreviewListener(
        files -> {
          targetReads.prefetchFiles(files);
          result.prefetchFiles(files);
        });
    transaction.setDefinitionCheck(
        current ->
            fitsDefinition(current)
                ? Optional.empty()
                : Optional.of("The statement was planned for an earlier definition"));
  }

  static StatementPlan createPlan(
      Transaction transaction,
      RowEngine engine,
      MaterializedSource source,
      Selection selection,
      boolean countsMatches) {
    TableDefinition definition = transaction.getDefinition();
    Schema schema = definition.getSchema();
    return new StatementPlan(
        engine,
        definition,
        transaction.getFileAllocator(),
        source.keyPredicate().bindToSchema(schema),
        selection.superset().bindToSchema(schema),
        selection.subset().bindToSchema(schema),
        selection.deletesRows(),
        countsMatches,
        hasLineage(transaction.getSnapshot()),
        copiesOnWrite(transaction.getSnapshot()),
        !copiesOnWrite(transaction.getSnapshot())
            && FormatFeature.ADDED_POSITIONS.isEnabledIn(transaction.getSnapshot().getFormat()),
        System.currentTimeMillis(),
        ImmutableIntArray.of(),
        /* isInHold= */ false);
  }

  /**
   * Runs rounds until the statement commits.
   *
   * @param batch null to commit without a batch id
   * @throws CommitConflictException if the policy allows no further round
   * @throws SchemaChangedException if the statement must be prepared for another definition
   * @throws StaleSourceException if the statement must read its source again
   */
  JobResult runRounds(@Nullable BatchId batch) {
    this.batch = batch;
    runFirstRound();
    if (batch == null
        && statement.skipsEmptyCommit()
        && edits.isEmpty()
        && transaction.getDefinition().equals(firstSnapshot.getDefinition())) {
      return edits.createResult(new Committed(firstSnapshot.getVersion(), false), 1);
    }
    retryTime.start();
    Committed committed =
        commitWithRetries(
            CommitPolicy.createDefault(edits.classifyCommit())
                .withMaxExclusive(policy.reservation())
                .withMaxRoundCount(policy.maxRoundCount()));
    return edits.createResult(committed, result.getRoundCount());
  }

  private void runFirstRound() {
    result.setCopyCounts(targetReads.getCopyCounts());
    edits.addOutputs(statement.getAddedFiles());
    backlog.addFiles(
        firstSnapshot
            .withStatistics(StatisticsSelection.of(plan.getPruningFieldIds()))
            .scanFiles(readPredicate));
    examineBacklog();
  }

  @Override
  protected @Nullable Committed commitTransaction() {
    boolean dependsOnFileLayout = statement.dependsOnFileLayout();
    if (dependsOnFileLayout && targetReads.hasOtherReads()) {
      transaction.recordFileLayoutRead();
    }
    // A server of an earlier release ignores that declaration.
    if (dependsOnFileLayout && !hasAdvanced && policy.maxRoundCount() > 1) {
      return null;
    }
    transaction.setRowCounts(edits.countRows());
    return batch == null ? transaction.commitWithoutBatchId() : transaction.commitBatch(batch);
  }

  @Override
  protected RoundSize collectBacklog() {
    examineCommits();
    if (backlog.isEmpty() && !result.hasRecountedSourceRows()) {
      markers.updateMarkers();
      return RoundSize.EMPTY;
    }
    boolean fitsDriver = placement.fitsDriver(backlog);
    // That commit changes the same rows, so this run would redo all of them.
    if (batch != null && !fitsDriver) {
      transaction.findDuplicate(batch).ifPresent(this::finishJob);
    }
    return fitsDriver && !backlog.hasLargeCommit() ? RoundSize.SMALL : RoundSize.LARGE;
  }

  @Override
  protected void redoBacklog() {
    examineBacklog();
    if (!transaction.isHolding()) {
      // Leaves room for the last round's files, so that no list is staged while others wait.
      transaction.stageFiles();
    }
  }

  /** A rerun keeps the position of the lock. */
  @Override
  public boolean keepsLock(Throwable failure) {
    return failure instanceof StaleSourceException;
  }

  @Override
  protected String getSubject() {
    return "The statement";
  }

  @Override
  protected String describeRemedy() {
    return "Set a longer reservation, give it more cores, or narrow its condition to fewer partitions.";
  }

  private void examineBacklog() {
    Stopwatch stopwatch = Stopwatch.createStarted();
    long weight = backlog.getWeight();
    boolean runsInDriver = placement.fitsDriver(backlog);
    result.runRound(runsInDriver, transaction.isHolding());
    markers.updateMarkers();
    placement.recordRound(weight, runsInDriver);
    LOG.debug(
        "Round {} examined weight={} at version {} in {} ms, with isHolding={} and isQueued={}",
        result.getRoundCount(),
        weight,
        getReadVersion(),
        stopwatch.elapsed().toMillis(),
        transaction.isHolding(),
        transaction.getAsync().getLock().isQueued());
    statement.reportRound(result.getRoundCount());
  }

  private void examineCommits() {
    List<Change> commits = transaction.advanceReadVersion();
    hasAdvanced = true;
    if (!isPlanValid(transaction.getSnapshot())) {
      edits.cancelEdits();
      throw new SchemaChangedException(transaction.getSnapshot().getVersion());
    }
    if (!targetReads.applyCommits(commits)) {
      edits.cancelEdits();
      throw new StaleSourceException(getAllReads(), commits, retryTime.elapsed());
    }
    commits.forEach(backlog::addCommit);
    commits.forEach(markers::addCommit);
    result.setCopyCounts(targetReads.getCopyCounts());
    result.readAddedPositions();
  }

  private Predicate getAllReads() {
    return Predicates.or(readPredicate, targetReads.getPredicate());
  }

  /** A change of properties is harmless, unless the statement's own commit alters the table. */
  private boolean isPlanValid(Snapshot snapshot) {
    TableDefinition current = snapshot.getDefinition();
    return hasLineage(snapshot) == hasLineage(firstSnapshot)
        && fitsDefinition(current)
        && (snapshot.getDefinitionVersion() == firstSnapshot.getDefinitionVersion()
            || transaction.getDefinition().equals(current));
  }

  private boolean fitsDefinition(TableDefinition current) {
    TableDefinition first = firstSnapshot.getDefinition();
    return current.getSchema().equals(first.getSchema())
        && markers.fitsDefinition(current)
        && current.getPartitioning().specs().contains(first.getPartitionSpec())
        && (copiesOnWrite(firstSnapshot) || TableProperties.allowsDeletionVectors(current));
  }

  private static boolean hasLineage(Snapshot snapshot) {
    return snapshot.getFormatVersion() >= 2;
  }

  private static boolean copiesOnWrite(Snapshot snapshot) {
    return !hasLineage(snapshot)
        || !TableProperties.allowsDeletionVectors(snapshot.getDefinition());
  }
}
