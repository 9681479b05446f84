package io.tablelog.planner.task;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Ints;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tablelog.core.file.DataFile;
import io.tablelog.parquet.store.Transfers;
import io.tablelog.planner.engine.Action;
import io.tablelog.planner.engine.Prefetcher;
import io.tablelog.planner.engine.SerializableSupplier;
import io.tablelog.planner.engine.TargetFile;
import io.tablelog.planner.source.SourceLookup;
import io.tablelog.planner.source.SourceRows;
import io.tablelog.planner.source.TaskSource;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Brings a statement's actions on some target files up to date. A target row's action depends only
 * on that row and on the source, so the task evaluates the rows that appeared, and takes back what
 * it did for those that vanished. In the first round every row has appeared.
 */
public final class MatchTask implements AutoCloseable {
  private static final int MAX_BUFFERED_MATCH_COUNT = 1 << 20;

  /** Lets even a small driver read all files of a hold at once. */
  private static final int MIN_DRIVER_CORE_COUNT = 4;

  private final StatementPlan plan;
  private final TaskSource source;
  private final int prefetchCount;
  private final FileOpener opener;
  private final List<ExaminedFile> files;
  private final RowOutput output;

  /** The number of further matches whose source rows this task may remember. */
  private int remainingSourceCount;

  /**
   * What the examined rows mean for the statement's other outputs.
   *
   * @param retractions by path, the positions of updated rows whose originals have vanished
   */
  public record Effects(
      MatchCounts gained, MatchCounts lost, Map<String, RoaringBitmap> retractions)
      implements Serializable {}

  /**
   * The files of a task.
   *
   * @param actions by path, for each file that has any
   * @param replacements by path, what takes the place of each file that loses rows
   * @param outputs the files with the updated rows
   */
  public record Writes(
      Map<String, FileActions> actions,
      Map<String, List<DataFile>> replacements,
      List<DataFile> outputs)
      implements Serializable {}

  /** The results of both steps. */
  public record Result(Effects effects, Writes writes) implements Serializable {}

  /** Rows of a file whose source rows are in memory at the same time. */
  private record FilePortion(
      ExaminedFile file, RoaringBitmap positions, Supplier<SourceLookup> lookup, long weight) {}

  /** Appeared rows, after all reads that can run ahead of their evaluation. */
  private record PreparedRows(
      KeyMatches keyMatches,
      RoaringBitmap selected,
      RoaringBitmap deletedUnread,
      MovedRows.Arrivals arrivals,
      @Nullable OpenRows openRows) {}

  private record OpenRows(JoinCursor cursor, RowIdCursor rowIds) {}

  /**
   * Creates a task that reads ahead on up to {@code coreCount} cores, as one of {@code taskCount}.
   */
  private MatchTask(
      StatementPlan plan,
      TaskSource source,
      FileOpener opener,
      List<FileChange> changes,
      int coreCount,
      int taskCount) {
    this.plan = plan;
    this.source = source;
    this.prefetchCount = coreCount * Prefetcher.getCountPerCore(plan.engine().getTableStore());
    this.opener = opener;
    this.files = ExaminedFile.readVectors(opener.getReader(), changes);
    this.output = new RowOutput(plan, true);
    // A change of a source row's copies evaluates its matches again.
    remainingSourceCount =
        plan.hasSourceCondition() ? 0 : MatchedSources.MAX_ROUND_ROW_COUNT / taskCount;
  }

  public static MatchTask createInDriver(
      StatementPlan plan, SourceLookup lookup, FileOpener opener, List<FileChange> changes) {
    int coreCount = Math.max(MIN_DRIVER_CORE_COUNT, Runtime.getRuntime().availableProcessors());
    return new MatchTask(
        plan, TaskSource.ofLookup(lookup), opener, changes, coreCount, /* taskCount= */ 1);
  }

  /** Returns a task of the engine for each of {@code assignments}. */
  public static List<SerializableSupplier<Result>> createTasks(
      SerializableSupplier<StatementPlan> sharedPlan,
      List<SourceRows.Assignment<FileChange>> assignments) {
    List<SerializableSupplier<Result>> tasks = new ArrayList<>();
    int taskCount = assignments.size();
    for (SourceRows.Assignment<FileChange> assignment : assignments) {
      tasks.add(
          () -> {
            try (MatchTask task =
                new MatchTask(
                    sharedPlan.get(),
                    assignment.source().get(),
                    new FileOpener(sharedPlan.get()),
                    assignment.inputs(),
                    /* coreCount= */ 1,
                    taskCount)) {
              return task.runBothSteps();
            }
          });
    }
    return tasks;
  }

  public Result runBothSteps() {
    return new Result(examineRows(), finishWrites(new RowRemover(plan)));
  }

  /** Evaluates the rows. Their files are complete only after {@link #finishWrites}. */
  public Effects examineRows() {
    MovedRows movedRows =
        new MovedRows(
            opener.getReader(),
            filterFiles(file -> file.change.moveVersion() != 0 && !file.vanished.isEmpty()));
    List<DataFile> selectableFiles =
        filterFiles(file -> !file.appeared.isEmpty()).stream()
            .map(file -> file.change.getFile())
            .filter(plan.selectable()::mayMatch)
            .toList();
    if (!selectableFiles.isEmpty()) {
      plan.engine().prepareSelection(selectableFiles);
    }
    MatchBuffer gained = new MatchBuffer();
    processFiles(
        file -> file.appeared,
        portion -> prepareRows(portion, movedRows),
        (file, rows) -> {
          if (plan.hasSourceCondition()) {
            file.addKeys(rows.keyMatches());
          }
          movedRows.moveActions(rows.arrivals(), file);
          evaluateRows(file, rows, gained);
        });
    return new Effects(gained.finishCounts(), countLostMatches(), findRetractions());
  }

  /** Stores the updated rows and the vectors or copies, concurrently. */
  public Writes finishWrites(RowRemover remover) {
    Map<ExaminedFile, Removal> removals = new LinkedHashMap<>();
    files.forEach(file -> file.findRemoval().ifPresent(removal -> removals.put(file, removal)));
    var removed =
        CompletableFuture.supplyAsync(
            () -> remover.removeRows(List.copyOf(removals.values())), plan.engine().getExecutor());
    List<DataFile> outputs = output.finishFiles();
    Map<String, List<DataFile>> replacements = Transfers.awaitResult(removed);
    Map<String, FileActions> actionsByPath = new HashMap<>();
    for (ExaminedFile file : files) {
      String path = file.change.getFile().getPhysicalPath();
      Removal removal = removals.get(file);
      FileActions actions =
          file.getLiveActions(
              removal == null
                  ? null
                  : remover.findReusablePart(removal, requireNonNull(replacements.get(path))));
      if (!actions.isEmpty()) {
        actionsByPath.put(path, actions);
      }
    }
    return new Writes(actionsByPath, replacements, outputs);
  }

  @Override
  public void close() {
    output.close();
  }

  private PreparedRows prepareRows(FilePortion portion, MovedRows movedRows) {
    ExaminedFile file = portion.file();
    RoaringBitmap positions = portion.positions();
    DataFile dataFile = file.change.getFile();

    TargetFile target = opener.openFile(dataFile);
    KeyMatches keyMatches = KeyMatches.findMatches(plan, portion.lookup().get(), target, positions);
    RoaringBitmap selected =
        plan.certainlySelected().mustMatch(dataFile) ? positions : selectRows(target, positions);
    RoaringBitmap candidates = keyMatches.toBitmap();
    RoaringBitmap affected = RoaringBitmap.or(candidates, selected);
    MovedRows.Arrivals arrivals =
        file.change.moveVersion() == 0
            ? MovedRows.Arrivals.createEmpty()
            : movedRows.findArrivals(target, affected);
    affected.andNot(arrivals.positions());
    RoaringBitmap evaluated =
        plan.deletesSelectedRows() ? RoaringBitmap.and(affected, candidates) : affected;
    return new PreparedRows(
        keyMatches,
        selected,
        RoaringBitmap.andNot(affected, evaluated),
        arrivals,
        evaluated.isEmpty()
            ? null
            : new OpenRows(
                new JoinCursor(plan, target, evaluated, keyMatches),
                new RowIdCursor(target, evaluated)));
  }

  private RoaringBitmap selectRows(TargetFile target, RoaringBitmap positions) {
    RoaringBitmap scanned = target.prunePositions(positions, plan.selectable());
    return scanned.isEmpty() ? scanned : plan.engine().selectRows(target, scanned);
  }

  private void evaluateRows(ExaminedFile file, PreparedRows rows, MatchBuffer gained) {
    file.changed.or(rows.deletedUnread());
    OpenRows openRows = rows.openRows();
    if (openRows == null) {
      return;
    }
    output.startOrigins(file.segments);
    for (JoinCursor cursor = openRows.cursor(); cursor.advanceRow(gained); ) {
      int position = cursor.getPosition();
      if (cursor.isMatched() && plan.insertsRows()) {
        file.matched.add(position);
        if (remainingSourceCount > 0 && cursor.getOnlySourceIndex() >= 0) {
          remainingSourceCount--;
          file.sources.acceptMatch(position, cursor.getOnlySourceIndex());
        }
      }
      Action action =
          cursor.hasSourceRows() || rows.selected().contains(position)
              ? cursor.evaluateClauses(output.getBatch())
              : Action.NONE;
      if (action != Action.NONE) {
        file.changed.add(position);
      }
      if (action == Action.UPDATE) {
        output.finishRow(position, openRows.rowIds().readRowId(position));
      }
    }
  }

  /** Joins those of the vanished rows again whose source rows the driver has not kept. */
  private MatchCounts countLostMatches() {
    MatchBuffer lost = new MatchBuffer();
    for (ExaminedFile file : files) {
      file.change
          .actions()
          .sources()
          .findMatches(file.vanished, (position, sourceIndex) -> lost.accept(sourceIndex));
    }
    processFiles(
        ExaminedFile::findLostMatches,
        portion -> {
          TargetFile target = opener.openFile(portion.file().change.getFile());
          RoaringBitmap positions = portion.positions();
          return new JoinCursor(
              plan,
              target,
              positions,
              KeyMatches.findMatches(plan, portion.lookup().get(), target, positions));
        },
        (file, cursor) -> {
          while (cursor.advanceRow(lost)) {
            checkState(
                cursor.isMatched(), "The ON condition gave different results for the same rows");
          }
        });
    return lost.finishCounts();
  }

  private Map<String, RoaringBitmap> findRetractions() {
    Map<String, RoaringBitmap> retractions = new HashMap<>();
    for (ExaminedFile file : files) {
      OutputSegment.OutputConsumer retract =
          (origin, path, position) ->
              retractions.computeIfAbsent(path, unused -> new RoaringBitmap()).add(position);
      OutputSegment.findOutputs(file.segments, file.vanished, retract);
      OutputSegment.findOutputs(file.change.actions().segments(), file.outdated, retract);
    }
    return retractions;
  }

  private List<ExaminedFile> filterFiles(java.util.function.Predicate<ExaminedFile> filter) {
    return files.stream().filter(filter).toList();
  }

  private <T> void processFiles(
      Function<ExaminedFile, RoaringBitmap> getPositions,
      Function<FilePortion, T> prepare,
      BiConsumer<ExaminedFile, T> consume) {
    List<FilePortion> inputs = new ArrayList<>();
    for (int index = 0; index < files.size(); index++) {
      ExaminedFile file = files.get(index);
      RoaringBitmap positions = getPositions.apply(file);
      List<TaskSource.Portion> portions =
          positions.isEmpty() ? List.of() : source.splitRows(index, positions);
      // Each portion of a split file loads a block of the source, so few may be prefetched.
      long weight = portions.size() > 1 ? Integer.MAX_VALUE : file.change.getWeight();
      portions.forEach(
          portion ->
              inputs.add(new FilePortion(file, portion.positions(), portion.lookup(), weight)));
    }
    try (var prefetcher =
        new Prefetcher<>(
            plan.engine().getExecutor(), inputs, prefetchCount, FilePortion::weight, prepare)) {
      inputs.forEach(input -> consume.accept(input.file(), prefetcher.takeNext()));
    }
  }

  /** Collects source indexes, because bitmaps are built much faster from sorted ones. */
  private final class MatchBuffer implements JoinCursor.MatchConsumer {
    private final MatchCounts counts = new MatchCounts();
    private int[] sourceIndexes = {};
    private int count;

    @Override
    public void accept(int sourceIndex) {
      if (plan.insertsRows()) {
        sourceIndexes = Ints.ensureCapacity(sourceIndexes, count + 1, count);
        sourceIndexes[count++] = sourceIndex;
        if (count == MAX_BUFFERED_MATCH_COUNT) {
          finishCounts();
        }
      }
    }

    @Override
    public void acceptMatches(RoaringBitmap indexes, int targetRowCount) {
      if (plan.insertsRows()) {
        counts.addMatches(indexes, targetRowCount);
      }
    }

    @CanIgnoreReturnValue
    MatchCounts finishCounts() {
      counts.addMatches(Arrays.copyOf(sourceIndexes, count));
      count = 0;
      return counts;
    }
  }
}
