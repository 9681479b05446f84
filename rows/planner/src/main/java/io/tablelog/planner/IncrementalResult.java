package io.tablelog.planner;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Iterables;
import com.google.common.primitives.ImmutableIntArray;
import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.file.DataFile;
import io.tablelog.parquet.store.TaskUploads;
import io.tablelog.parquet.store.Transfers;
import io.tablelog.planner.engine.Execution;
import io.tablelog.planner.engine.Prefetcher;
import io.tablelog.planner.engine.SerializableSupplier;
import io.tablelog.planner.source.MaterializedSource;
import io.tablelog.planner.source.RowBlock;
import io.tablelog.planner.source.SourceIndex;
import io.tablelog.planner.source.SourceLookup;
import io.tablelog.planner.task.FileActions;
import io.tablelog.planner.task.FileChange;
import io.tablelog.planner.task.FileOpener;
import io.tablelog.planner.task.InsertTask;
import io.tablelog.planner.task.MatchCounts;
import io.tablelog.planner.task.MatchTask;
import io.tablelog.planner.task.OutputSegment;
import io.tablelog.planner.task.Removal;
import io.tablelog.planner.task.RowRemover;
import io.tablelog.planner.task.StatementPlan;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * The result of a statement on its transaction's read version. Each round examines the backlog, and
 * changes only the outputs that it affects.
 */
final class IncrementalResult {

  private final Execution execution;
  private final MaterializedSource source;
  private final Backlog backlog;
  private final FileEdits edits;
  private final FileOpener driverOpener;
  private final MatchCounts matchCounts = new MatchCounts();
  private final List<OutputSegment> insertedSegments = new ArrayList<>();

  /** The source rows whose number of copies has changed since the last round. */
  private final RoaringBitmap recountedSourceRows = new RoaringBitmap();

  private StatementPlan plan;
  private @Nullable SerializableSupplier<StatementPlan> broadcastPlan;
  private int roundCount;

  IncrementalResult(
      StatementPlan plan,
      Execution execution,
      MaterializedSource source,
      Backlog backlog,
      FileEdits edits) {
    this.plan = plan;
    this.execution = execution;
    this.source = source;
    this.backlog = backlog;
    this.edits = edits;
    this.driverOpener = new FileOpener(plan);
  }

  /** Outdates the inserts and the actions of the source rows whose count has changed. */
  void setCopyCounts(ImmutableIntArray counts) {
    ImmutableIntArray previous = plan.copyCounts();
    if (counts.equals(previous)) {
      return;
    }
    plan = plan.withCopyCounts(counts);
    broadcastPlan = null;
    RowBlock rows = source.rows().findRowsInMemory().orElseThrow();
    // Without a NOT MATCHED BY SOURCE clause, a row that loses all source rows need not be read.
    boolean selectsRows = !plan.selectable().equals(BoundPredicate.ALWAYS_FALSE);
    Map<Long, Boolean> needsEvaluationByHash = new HashMap<>();
    for (int index = 0; index < previous.length(); index++) {
      if (counts.get(index) != previous.get(index)) {
        recountedSourceRows.add(index);
        needsEvaluationByHash.put(rows.getKeyHash(index), selectsRows);
      }
    }
    for (int index = 0; index < previous.length(); index++) {
      if (counts.get(index) > 0) {
        needsEvaluationByHash.replace(rows.getKeyHash(index), true);
      }
    }
    backlog.outdateRows(needsEvaluationByHash);
  }

  /** Finds out which actions the positions that other commits have added take back. */
  void readAddedPositions() {
    if (!plan.copiesOnWrite()) {
      backlog.readAddedPositions(
          driverOpener.getReader().getVectorReader(), execution.getMaxDriverWeight());
    }
  }

  boolean hasRecountedSourceRows() {
    return !recountedSourceRows.isEmpty();
  }

  int getRoundCount() {
    return roundCount;
  }

  /** Starts to read files that the next round in the driver will probably examine. */
  void prefetchFiles(List<DataFile> files) {
    driverOpener.prefetchFiles(
        files.stream()
            .filter(file -> plan.mayDependOn(file) && !plan.deletesAllRows(file))
            .toList());
  }

  void runRound(boolean runsInDriver, boolean isInHold) {
    List<FileChange> changes = backlog.takeChanges();
    roundCount++;
    changes.forEach(change -> edits.cancelReplacement(change.getFile().getPhysicalPath()));
    if (runsInDriver) {
      runInDriver(isInHold ? plan.withHold() : plan, changes);
    } else {
      runOnExecutors(changes);
    }
  }

  /** Uploads updated rows, inserted rows and vectors at once, so that a round waits for one PUT. */
  private void runInDriver(StatementPlan roundPlan, List<FileChange> changes) {
    RowRemover remover = new RowRemover(roundPlan);
    SourceLookup lookup = changes.isEmpty() ? SourceIndex.EMPTY : source.rows().openDriverLookup();
    try (MatchTask task = MatchTask.createInDriver(roundPlan, lookup, driverOpener, changes)) {
      MatchTask.Effects effects = task.examineRows();
      var writes =
          CompletableFuture.supplyAsync(
              () -> task.finishWrites(remover), plan.engine().getExecutor());
      try {
        applyEffects(roundPlan, List.of(effects), remover);
      } finally {
        Prefetcher.awaitCompletion(writes);
      }
      applyWrites(changes, Transfers.awaitResult(writes));
    }
  }

  private void runOnExecutors(List<FileChange> changes) {
    var assignments = TaskAssignment.assignLookups(changes, plan, source, execution);
    List<MatchTask.Result> results =
        runWritingTasks(
            "Changing rows",
            MatchTask.createTasks(sharePlan(), assignments),
            result ->
                Iterables.concat(
                    result.writes().outputs(),
                    Iterables.concat(result.writes().replacements().values())));
    for (int index = 0; index < results.size(); index++) {
      applyWrites(assignments.get(index).inputs(), results.get(index).writes());
    }
    applyEffects(
        plan, results.stream().map(MatchTask.Result::effects).toList(), new RowRemover(plan));
  }

  private void applyWrites(List<FileChange> changes, MatchTask.Writes writes) {
    edits.addUpdatedRows(writes.outputs());
    for (FileChange change : changes) {
      DataFile file = change.after();
      if (file == null) {
        continue;
      }
      FileActions actions = writes.actions().get(file.getPhysicalPath());
      if (actions != null) {
        backlog.setActions(file, actions);
      }
      List<DataFile> replacements = writes.replacements().get(file.getPhysicalPath());
      if (replacements != null) {
        edits.replaceFile(file, replacements);
      }
    }
  }

  /** Inserts the source rows that have lost their last match, and retracts obsolete outputs. */
  private void applyEffects(
      StatementPlan roundPlan, List<MatchTask.Effects> effects, RowRemover remover) {
    RoaringBitmap recounted = recountedSourceRows.clone();
    for (MatchTask.Effects effect : effects) {
      recounted.or(effect.gained().getMatched());
      recounted.or(effect.lost().getMatched());
    }
    RoaringBitmap unmatchedBefore = matchCounts.filterUnmatched(recounted);
    if (roundCount == 1 && plan.insertsRows()) {
      recounted.add(0L, source.rowCount());
      unmatchedBefore.clear();
    }
    Map<String, RoaringBitmap> retractions = new TreeMap<>();
    Function<String, RoaringBitmap> getRetractions =
        path -> retractions.computeIfAbsent(path, unused -> new RoaringBitmap());
    for (MatchTask.Effects effect : effects) {
      matchCounts.addCounts(effect.gained());
      matchCounts.subtractCounts(effect.lost());
      effect.retractions().forEach((path, positions) -> getRetractions.apply(path).or(positions));
    }
    RoaringBitmap unmatchedAfter = matchCounts.filterUnmatched(recounted);
    RoaringBitmap keptInserts = RoaringBitmap.and(unmatchedBefore, unmatchedAfter);
    keptInserts.andNot(recountedSourceRows);
    recountedSourceRows.clear();
    OutputSegment.findOutputs(
        insertedSegments,
        RoaringBitmap.andNot(unmatchedBefore, keptInserts),
        (sourceIndex, path, position) -> getRetractions.apply(path).add(position));

    var replacements = retractOutputs(retractions, remover);
    try {
      insertRows(roundPlan, RoaringBitmap.andNot(unmatchedAfter, keptInserts));
    } finally {
      Prefetcher.awaitCompletion(replacements);
    }
    Transfers.awaitResult(replacements).forEach(files -> files.forEach(edits::setAddedFiles));
  }

  private CompletableFuture<List<ImmutableMap<String, List<DataFile>>>> retractOutputs(
      Map<String, RoaringBitmap> retractions, RowRemover remover) {
    List<Removal> removals = new ArrayList<>();
    retractions.forEach((path, positions) -> removals.add(edits.retractRows(path, positions)));
    if (removals.stream().mapToLong(remover::getWeight).sum() <= execution.getMaxDriverWeight()) {
      return CompletableFuture.supplyAsync(
          () -> List.of(remover.removeRows(removals)), plan.engine().getExecutor());
    }
    List<SerializableSupplier<ImmutableMap<String, List<DataFile>>>> tasks = new ArrayList<>();
    for (List<Removal> group : TaskAssignment.splitItems(removals, remover::getWeight, execution)) {
      tasks.add(() -> remover.removeRows(group));
    }
    return CompletableFuture.completedFuture(
        runWritingTasks("Retracting rows", tasks, files -> Iterables.concat(files.values())));
  }

  private void insertRows(StatementPlan roundPlan, RoaringBitmap sourceIndexes) {
    if (sourceIndexes.isEmpty()) {
      return;
    }
    List<SerializableSupplier<RowBlock>> blocks = source.rows().distributeInserts(sourceIndexes);
    if (blocks.size() == 1) {
      addInserts(InsertTask.insertRows(roundPlan, blocks.get(0).get()));
      return;
    }
    SerializableSupplier<StatementPlan> sharedPlan = sharePlan();
    List<SerializableSupplier<InsertTask.Result>> tasks = new ArrayList<>();
    blocks.forEach(block -> tasks.add(() -> InsertTask.insertRows(sharedPlan.get(), block.get())));
    runWritingTasks("Inserting rows", tasks, InsertTask.Result::files).forEach(this::addInserts);
  }

  private SerializableSupplier<StatementPlan> sharePlan() {
    if (broadcastPlan == null) {
      broadcastPlan = execution.broadcastValue(plan);
    }
    return broadcastPlan;
  }

  private void addInserts(InsertTask.Result result) {
    edits.addOutputs(result.files());
    insertedSegments.addAll(result.segments());
  }

  private <T extends Serializable> List<T> runWritingTasks(
      String description,
      List<SerializableSupplier<T>> tasks,
      Function<T, Iterable<DataFile>> listFiles) {
    List<T> results = execution.runTasks(description, tasks);
    if (execution.usesOtherProcesses()) {
      TaskUploads.checkUploads(
          plan.engine().getTableStore(),
          results.stream().map(listFiles).<List<DataFile>>map(ImmutableList::copyOf).toList());
    }
    return results;
  }
}
