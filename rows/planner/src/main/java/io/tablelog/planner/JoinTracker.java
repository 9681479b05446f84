package io.tablelog.planner;

import com.google.common.collect.Streams;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tablelog.client.Change;
import io.tablelog.client.Transaction;
import io.tablelog.core.expression.Predicate;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.StatisticsSelection;
import io.tablelog.planner.engine.Execution;
import io.tablelog.planner.engine.RowEngine;
import io.tablelog.planner.engine.Selection;
import io.tablelog.planner.engine.SerializableSupplier;
import io.tablelog.planner.source.MaterializedSource;
import io.tablelog.planner.task.FileActions;
import io.tablelog.planner.task.FileChange;
import io.tablelog.planner.task.FileOpener;
import io.tablelog.planner.task.MatchCounts;
import io.tablelog.planner.task.MatchTask;
import io.tablelog.planner.task.StatementPlan;
import java.util.List;
import org.roaringbitmap.RoaringBitmap;

/** Counts the target rows that match each row of a source. It is a merge that changes nothing. */
final class JoinTracker implements ReadTracker, AutoCloseable {
  private final Transaction transaction;
  private final Execution execution;
  private final MaterializedSource source;
  private final StatementPlan plan;
  private final Backlog backlog;
  private final FileOpener driverOpener;
  private final MatchCounts matchCounts = new MatchCounts();

  /** Takes ownership of {@code source}. */
  JoinTracker(
      Transaction transaction, Execution execution, RowEngine engine, MaterializedSource source) {
    this.transaction = transaction;
    this.execution = execution;
    this.source = source;
    plan =
        StatementRun.createPlan(
            transaction, engine, source, Selection.NONE, /* countsMatches= */ true);
    backlog = new Backlog(plan, new FileEdits(transaction), /* clearsMarkers= */ false);
    driverOpener = new FileOpener(plan);
    backlog.addFiles(
        transaction
            .getSnapshot()
            .withStatistics(StatisticsSelection.of(plan.getPruningFieldIds()))
            .scanFiles(getPredicate()));
  }

  @Override
  public Predicate getPredicate() {
    return source.keyPredicate();
  }

  @Override
  public void addCommit(Change commit) {
    backlog.addCommit(commit);
  }

  @Override
  public void prefetchFiles(List<DataFile> files) {
    driverOpener.prefetchFiles(files.stream().filter(plan::mayDependOn).toList());
  }

  long getMatchCount(int sourceIndex) {
    return matchCounts.getCount(sourceIndex);
  }

  /** Examines the changed files, and returns the source rows that have gained or lost a match. */
  @CanIgnoreReturnValue
  RoaringBitmap updateCounts() {
    RoaringBitmap recounted = new RoaringBitmap();
    if (backlog.getDriverWeight() > execution.getMaxDriverWeight()) {
      transaction.releaseHold();
      SerializableSupplier<StatementPlan> sharedPlan = execution.broadcastValue(plan);
      var assignments =
          TaskAssignment.assignLookups(backlog.takeChanges(), plan, source, execution);
      Streams.forEachPair(
          assignments.stream(),
          execution
              .runTasks("Joining the target", MatchTask.createTasks(sharedPlan, assignments))
              .stream(),
          (assignment, result) -> recounted.or(applyResult(assignment.inputs(), result)));
    } else if (!backlog.isEmpty()) {
      List<FileChange> changes = backlog.takeChanges();
      try (MatchTask task =
          MatchTask.createInDriver(
              transaction.isHolding() ? plan.withHold() : plan,
              source.rows().openDriverLookup(),
              driverOpener,
              changes)) {
        recounted.or(applyResult(changes, task.runBothSteps()));
      }
    }
    return recounted;
  }

  @Override
  public void close() {
    source.close();
  }

  private RoaringBitmap applyResult(List<FileChange> changes, MatchTask.Result result) {
    for (FileChange change : changes) {
      FileActions actions = result.writes().actions().get(change.getFile().getPhysicalPath());
      if (change.after() != null && actions != null) {
        backlog.setActions(change.getFile(), actions);
      }
    }
    MatchTask.Effects effects = result.effects();
    matchCounts.addCounts(effects.gained());
    matchCounts.subtractCounts(effects.lost());
    return RoaringBitmap.or(effects.gained().getMatched(), effects.lost().getMatched());
  }
}
