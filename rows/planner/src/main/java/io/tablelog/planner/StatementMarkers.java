package io.tablelog.planner;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import io.tablelog.client.Change;
import io.tablelog.client.HistoryEntry;
import io.tablelog.client.Transaction;
import io.tablelog.core.expression.Predicate;
import io.tablelog.core.expression.PredicateWidening;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.MarkerFiles;
import io.tablelog.core.schema.PrimaryKey;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.jobs.markers.MarkerWriter;
import io.tablelog.jobs.markers.ReplacedMarkers;
import io.tablelog.parquet.store.TaskUploads;
import io.tablelog.planner.engine.Execution;
import io.tablelog.planner.engine.SerializableSupplier;
import io.tablelog.planner.task.MarkerTask;
import io.tablelog.planner.task.MarkerTask.DeletedRows;
import io.tablelog.planner.task.StatementPlan;
import java.io.Serializable;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Keeps a statement's edits supplied with a delete marker for each row that it deletes, in place of
 * that key's higher markers.
 *
 * <p>A round writes markers only for newly deleted rows. If a concurrent upsert or compaction takes
 * such a row away, its marker stays: the key then has a row or a marker that is at least as high.
 * After any other commit that removes rows, or an append below such a marker, the markers of the
 * changed files are written again.
 */
final class StatementMarkers {
  private final Transaction transaction;
  private final Execution execution;
  private final StatementPlan plan;
  private final Backlog backlog;
  private final FileEdits edits;

  /** Whether the statement leaves markers if the table has a sequence column. */
  private final boolean marksDeletedRows;

  private final List<Output> outputs = new ArrayList<>();

  /** By path, the state of each file when its deleted rows last got their markers. */
  private final Map<String, Backlog.AffectedFile> examinedFiles = new HashMap<>();

  /** By path, the rows that have a marker. */
  private final Map<String, RoaringBitmap> markedPositions = new HashMap<>();

  private Map<DataFile, RoaringBitmap> replacedMarkers = Map.of();
  private @Nullable SerializableSupplier<StatementPlan> sharedPlan;
  private boolean hasMetRewrite;
  private boolean hasMetAppend;

  /** The markers of one task, with the states of the files that they were written for. */
  private static final class Output {
    final MarkerTask task;
    final MarkerTask.Result result;
    final List<Backlog.AffectedFile> sources;

    /** False once a search has shown that they replace no stored marker. */
    boolean mayReplaceMarkers = true;

    Output(MarkerTask task, MarkerTask.Result result, List<Backlog.AffectedFile> sources) {
      this.task = task;
      this.result = result;
      this.sources = sources;
    }
  }

  private interface Step<T extends Serializable> extends Serializable {
    T runStep(StatementPlan plan, MarkerTask task);
  }

  StatementMarkers(
      Transaction transaction,
      Execution execution,
      StatementPlan plan,
      Backlog backlog,
      FileEdits edits,
      boolean marksDeletedRows) {
    this.transaction = transaction;
    this.execution = execution;
    this.plan = plan;
    this.backlog = backlog;
    this.edits = edits;
    this.marksDeletedRows = marksDeletedRows;
  }

  /** Returns whether {@code current} needs the same markers as the statement's definition. */
  boolean fitsDefinition(TableDefinition current) {
    Optional<PrimaryKey> key = findSequencedKey(plan.definition());
    return !marksDeletedRows
        || findSequencedKey(current)
            .map(currentKey -> key.filter(currentKey::hasColumnsOf).isPresent())
            .orElse(key.isEmpty());
  }

  void addCommit(Change commit) {
    HistoryEntry entry = commit.entry();
    hasMetRewrite |=
        entry.members().isEmpty()
            && entry.kind() != HistoryEntry.Kind.COMPACTION
            && entry.removed().fileCount() > 0;
    hasMetAppend |=
        entry.kind() != HistoryEntry.Kind.COMPACTION
            && (entry.members().isEmpty()
                || entry.members().stream().anyMatch(member -> member.rowCounts().isEmpty()));
  }

  /** Must follow each round, and each advance of the read version that needs no round. */
  void updateMarkers() {
    if (!marksDeletedRows || findSequencedKey(plan.definition()).isEmpty()) {
      return;
    }
    if (hasMetRewrite) {
      discardOutdatedOutputs();
      hasMetRewrite = false;
    }
    if (edits.countRows().deletedRowCount() > 0) {
      int earlierCount = outputs.size();
      writeMarkers(listUnmarkedRows());
      if (hasMetAppend && replacesOwnMarkers(earlierCount)) {
        discardOutdatedOutputs();
        writeMarkers(listUnmarkedRows());
      }
    }
    hasMetAppend = false;
    replaceStoredMarkers();
  }

  /** Returns whether one of the first outputs has a marker above a row of the later ones. */
  private boolean replacesOwnMarkers(int earlierCount) {
    List<DataFile> files =
        outputs.stream()
            .limit(earlierCount)
            .flatMap(output -> output.result.files().stream())
            .toList();
    List<MarkerTask> tasks =
        outputs.stream().skip(earlierCount).map(output -> output.task).toList();
    return !files.isEmpty()
        && !tasks.isEmpty()
        && findReplacedMarkers(tasks, files).stream().anyMatch(positions -> !positions.isEmpty());
  }

  private List<ImmutableMap<String, RoaringBitmap>> findReplacedMarkers(
      List<MarkerTask> tasks, List<DataFile> files) {
    return runTasks(
        "Finding replaced delete markers",
        tasks,
        (shared, task) -> task.findReplacedMarkers(shared, files));
  }

  private static Optional<PrimaryKey> findSequencedKey(TableDefinition definition) {
    return definition.findPrimaryKey().filter(key -> key.sequenceFieldId() != 0);
  }

  @SuppressWarnings("ReferenceEquality")
  private void discardOutdatedOutputs() {
    outputs.removeIf(
        output -> {
          if (output.sources.stream()
              .allMatch(source -> backlog.getAffectedFiles().get(source.getPath()) == source)) {
            return false;
          }
          output
              .result
              .files()
              .forEach(file -> edits.setAddedFiles(file.getPhysicalPath(), List.of()));
          for (Backlog.AffectedFile source : output.sources) {
            examinedFiles.remove(source.getPath());
            markedPositions.remove(source.getPath());
          }
          return true;
        });
  }

  @SuppressWarnings("ReferenceEquality")
  private List<DeletedRows> listUnmarkedRows() {
    List<DeletedRows> unmarked = new ArrayList<>();
    for (Backlog.AffectedFile affected : backlog.getAffectedFiles().values()) {
      if (examinedFiles.put(affected.getPath(), affected) == affected) {
        continue;
      }
      boolean isWholeFile = affected.actions().isEmpty();
      RoaringBitmap positions =
          isWholeFile
              ? RoaringBitmap.bitmapOfRange(0, affected.file().getPhysicalRowCount())
              : affected.actions().findDeletedPositions(edits::isRetracted);
      positions.andNot(markedPositions.getOrDefault(affected.getPath(), new RoaringBitmap()));
      if (!positions.isEmpty()) {
        markedPositions.merge(affected.getPath(), positions, (a, b) -> RoaringBitmap.or(a, b));
        unmarked.add(new DeletedRows(affected.file(), isWholeFile ? null : positions));
      }
    }
    unmarked.sort(Comparator.comparing(DeletedRows::file));
    return unmarked;
  }

  private void writeMarkers(List<DeletedRows> rows) {
    if (rows.isEmpty()) {
      return;
    }
    List<MarkerTask> tasks =
        fitsDriver(rows.stream().mapToLong(DeletedRows::getWeight).sum())
            ? List.of(new MarkerTask(rows))
            : TaskAssignment.splitItems(rows, DeletedRows::getWeight, execution).stream()
                .map(MarkerTask::new)
                .toList();
    List<MarkerTask.Result> results =
        runTasks("Writing delete markers", tasks, (shared, task) -> task.writeMarkers(shared));
    if (tasks.size() > 1 && execution.usesOtherProcesses()) {
      TaskUploads.checkUploads(
          plan.engine().getTableStore(), Lists.transform(results, MarkerTask.Result::files));
    }
    Streams.forEachPair(
        tasks.stream(),
        results.stream(),
        (task, result) -> {
          result
              .files()
              .forEach(file -> edits.setAddedFiles(file.getPhysicalPath(), List.of(file)));
          outputs.add(
              new Output(
                  task,
                  result,
                  task.inputs().stream()
                      .map(
                          input ->
                              requireNonNull(examinedFiles.get(input.file().getPhysicalPath())))
                      .toList()));
        });
  }

  /**
   * The search records no read. A commit that adds a marker of one of the keys also removes its
   * row, and one that moves a replaced marker removes a file that this transaction removes.
   */
  private void replaceStoredMarkers() {
    List<Output> searching = outputs.stream().filter(output -> output.mayReplaceMarkers).toList();
    Map<String, DataFile> candidates = searching.isEmpty() ? Map.of() : findMarkerFiles(searching);
    List<DataFile> files = List.copyOf(candidates.values());
    Map<DataFile, RoaringBitmap> replaced = new HashMap<>();
    searching.forEach(output -> output.mayReplaceMarkers = false);
    if (!files.isEmpty()) {
      List<ImmutableMap<String, RoaringBitmap>> results =
          findReplacedMarkers(Lists.transform(searching, output -> output.task), files);
      for (int index = 0; index < results.size(); index++) {
        searching.get(index).mayReplaceMarkers = !results.get(index).isEmpty();
        results
            .get(index)
            .forEach(
                (path, positions) ->
                    replaced
                        .computeIfAbsent(
                            requireNonNull(candidates.get(path)), unused -> new RoaringBitmap())
                        .or(positions));
      }
    }
    if (!replaced.equals(replacedMarkers)) {
      replacedMarkers.keySet().forEach(file -> edits.cancelReplacement(file.getPhysicalPath()));
      replaced.forEach(
          (file, positions) ->
              edits.replaceFile(
                  file,
                  ReplacedMarkers.rewriteFile(
                      plan.definition(),
                      plan.engine().getTableStore(),
                      plan.allocator(),
                      file,
                      positions,
                      Instant.now())));
      replacedMarkers = replaced;
    }
  }

  /** Returns, by path, the stored files that may have a marker which {@code searching} replace. */
  private Map<String, DataFile> findMarkerFiles(List<Output> searching) {
    TableDefinition stored = transaction.getSnapshot().getDefinition();
    Optional<PrimaryKey> key = findSequencedKey(stored);
    if (key.isEmpty() || !fitsDefinition(stored)) {
      return Map.of();
    }
    Predicate predicate =
        Predicates.or(
            PredicateWidening.coverPredicate(
                Predicates.or(Lists.transform(searching, output -> output.result.replaceable())),
                stored.getSchema()),
            MarkerWriter.matchDigestFiles(stored));
    return Streams.stream(transaction.getSnapshot().withoutRecordedReads().iterateFiles(predicate))
        .filter(
            file -> MarkerFiles.holdsMarkersOf(file, key.get()) && !MarkerFiles.holdsBound(file))
        .map(file -> DataFile.fromBytes(file.toBytes()))
        .collect(ImmutableMap.toImmutableMap(DataFile::getPhysicalPath, file -> file));
  }

  private boolean fitsDriver(long weight) {
    return weight <= execution.getMaxDriverWeight();
  }

  private <T extends Serializable> List<T> runTasks(
      String description, List<MarkerTask> tasks, Step<T> step) {
    if (tasks.size() == 1) {
      return List.of(step.runStep(transaction.isHolding() ? plan.withHold() : plan, tasks.get(0)));
    }
    if (sharedPlan == null) {
      sharedPlan = execution.broadcastValue(plan);
    }
    SerializableSupplier<StatementPlan> shared = sharedPlan;
    List<SerializableSupplier<T>> suppliers = new ArrayList<>();
    for (MarkerTask task : tasks) {
      suppliers.add(() -> step.runStep(shared.get(), task));
    }
    return execution.runTasks(description, suppliers);
  }
}
