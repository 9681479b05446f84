package io.tablelog.planner;

import com.google.common.primitives.ImmutableIntArray;
import io.tablelog.client.BatchId;
import io.tablelog.client.Change;
import io.tablelog.client.CommitConflictException;
import io.tablelog.client.Committed;
import io.tablelog.client.Snapshot;
import io.tablelog.client.Transaction;
import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.expression.Predicate;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.StatisticsSelection;
import io.tablelog.core.schema.Schema;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.TableProperties;
import io.tablelog.jobs.JobResult;
import io.tablelog.jobs.SchemaChangedException;
import io.tablelog.jobs.rewrite.ContendedCommit;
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
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One attempt at a statement. After each round it advances the read version over concurrent
 * commits, and examines them in the next round, until the log accepts the commit. The log checks it
 * like any other, so correctness does not depend on the delays that help it to finish.
 */
final class StatementRun {
  private static final Logger LOG = LoggerFactory.getLogger(StatementRun.class);

  private final Transaction transaction;
  private final ContendedCommit contention;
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
  private final WriterDelays delays;
  private boolean hasAdvanced;

  StatementRun(
      Transaction transaction,
      ContendedCommit contention,
      Statement statement,
      Execution execution,
      MaterializedSource source,
      TargetReads targetReads,
      RedoPolicy policy) {
    this.transaction = transaction;
    this.contention = contention;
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
    delays =
        new WriterDelays(
            transaction, contention, getAllReads(), policy, execution.getMaxDriverWeight());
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
    runFirstRound();
    if (batch == null
        && statement.skipsEmptyCommit()
        && edits.isEmpty()
        && transaction.getDefinition().equals(firstSnapshot.getDefinition())) {
      return edits.createResult(new Committed(firstSnapshot.getVersion(), false), 1);
    }
    for (int passCount = 1; ; passCount++) {
      int remainingPassCount = policy.maxRoundCount() - passCount;
      Optional<Committed> committed =
          tryCommit(batch, /* isLastPass= */ remainingPassCount <= 0)
              .or(() -> catchUp(batch, /* isLastRound= */ remainingPassCount == 1));
      if (committed.isPresent()) {
        return edits.createResult(committed.get(), result.getRoundCount());
      }
    }
  }

  private void runFirstRound() {
    result.setCopyCounts(targetReads.getCopyCounts());
    edits.addOutputs(statement.getAddedFiles());
    backlog.addFiles(
        firstSnapshot
            .withStatistics(StatisticsSelection.of(plan.getPruningFieldIds()))
            .scanFiles(readPredicate));
    try (RoundTimer timer = new RoundTimer()) {
      runRound(timer);
    }
  }

  /** Returns empty if the statement needs another round. */
  private Optional<Committed> tryCommit(@Nullable BatchId batch, boolean isLastPass) {
    boolean dependsOnFileLayout = statement.dependsOnFileLayout();
    if (dependsOnFileLayout && targetReads.hasOtherReads()) {
      transaction.recordFileLayoutRead();
    }
    // A server of an earlier release ignores that declaration.
    boolean mayMissCompaction = dependsOnFileLayout && !hasAdvanced;
    if (!isLastPass && (mayMissCompaction || delays.isStillConverging())) {
      return Optional.empty();
    }
    if (result.getRoundCount() > 1 && !transaction.isHolding()) {
      // Leaves room for the last round's files, so that no list is staged during a hold.
      transaction.stageFiles();
    }
    transaction.setRowCounts(edits.countRows());
    Supplier<Committed> attempt =
        () -> batch == null ? transaction.commitWithoutBatchId() : transaction.commitBatch(batch);
    if (isLastPass) {
      return Optional.of(attempt.get());
    }
    try {
      return Optional.of(contention.commitInTurn(attempt));
    } catch (CommitConflictException conflict) {
      delays.checkCanFinish(conflict);
      return Optional.empty();
    }
  }

  /** Runs the next round, unless it returns the commit of a concurrent run of {@code batch}. */
  private Optional<Committed> catchUp(@Nullable BatchId batch, boolean isLastRound) {
    if (isLastRound) {
      delays.reserveLastRound();
    }
    try (RoundTimer timer = new RoundTimer()) {
      return runNextRound(batch, timer);
    }
  }

  private Optional<Committed> runNextRound(@Nullable BatchId batch, RoundTimer timer) {
    collectBacklog();
    if (backlog.isEmpty() && !result.hasRecountedSourceRows()) {
      markers.updateMarkers();
      delays.recordRound(0, timer, /* ranInDriver= */ true);
      return Optional.empty();
    }
    // That commit changes the same rows, so this run would redo all of them.
    Optional<Committed> duplicate =
        batch == null || delays.fitsDriver(backlog)
            ? Optional.empty()
            : transaction.findDuplicate(batch);
    if (duplicate.isEmpty()) {
      runRound(timer);
    }
    return duplicate;
  }

  private void collectBacklog() {
    advanceReadVersion();
    if (delays.reserveIfStarved(backlog)) {
      advanceReadVersion();
    }
    if (!delays.fitsDriver(backlog)) {
      transaction.releaseHold();
    }
  }

  private void runRound(RoundTimer timer) {
    long weight = backlog.getWeight();
    boolean runsInDriver = delays.fitsDriver(backlog);
    result.runRound(runsInDriver, transaction.isHolding());
    markers.updateMarkers();
    delays.recordRound(weight, timer, runsInDriver);
    LOG.debug(
        "Round {} examined weight={} at version {} in {} ms, with isHolding={} and isQueued={}",
        result.getRoundCount(),
        weight,
        transaction.getSnapshot().getVersion(),
        timer.getDuration().toMillis(),
        transaction.isHolding(),
        contention.isQueued());
    statement.reportRound(result.getRoundCount());
  }

  private void advanceReadVersion() {
    List<Change> commits = transaction.advanceReadVersion();
    hasAdvanced = true;
    if (!isPlanValid(transaction.getSnapshot())) {
      edits.cancelEdits();
      throw new SchemaChangedException(transaction.getSnapshot().getVersion());
    }
    if (!targetReads.applyCommits(commits)) {
      edits.cancelEdits();
      throw new StaleSourceException(getAllReads(), commits);
    }
    commits.forEach(backlog::addCommit);
    commits.forEach(markers::addCommit);
    result.setCopyCounts(targetReads.getCopyCounts());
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
