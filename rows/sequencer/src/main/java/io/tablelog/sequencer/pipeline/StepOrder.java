package io.tablelog.sequencer.pipeline;

import static com.google.common.collect.ImmutableSet.toImmutableSet;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import io.tablelog.client.Change;
import io.tablelog.client.Committed;
import io.tablelog.client.HistoryEntry;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.Partition;
import io.tablelog.core.log.FormatFeature;
import io.tablelog.sequencer.pipeline.Step.State;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The committed file list, and the steps that follow it. Decides which step is computed and sent
 * next, and what a followed entry invalidates. Does no I/O, and is confined to the loop.
 */
final class StepOrder {
  /** A committer checks a chain only if the file lists are inline. */
  private static final int MAX_CHAINED_FILE_COUNT = 1000;

  /** The steps whose entries {@link #files} lacks. */
  final List<Step> steps = new ArrayList<>();

  /** Null until the first read, and after the log could not be followed. */
  @Nullable LiveFiles files;

  private final ReservedRowIds rowIds;

  private final Consumer<Change> entryListener;

  StepOrder(ReservedRowIds rowIds, Consumer<Change> entryListener) {
    this.entryListener = entryListener;
    this.rowIds = rowIds;
  }

  /** Replaces the file list by one that has not followed from it. */
  void replaceFiles(@Nullable LiveFiles next) {
    files = next;
    invalidateSteps(0);
    steps.removeIf(
        step ->
            step.state == State.ANNOUNCED
                || (step.committed != null
                    && (next == null || step.committed.version() <= next.getVersion())));
  }

  /** Rolls back the steps from {@code index} on. */
  void invalidateSteps(int index) {
    steps.subList(index, steps.size()).forEach(Step::invalidateAttempt);
  }

  /** Removes a step that will not commit. Its successors are rolled back if they used its edits. */
  void removeStep(Step step) {
    int index = steps.indexOf(step);
    steps.remove(index);
    invalidateSteps(index);
  }

  /** Removes and returns the announced appends that precede any matching step. */
  List<Step> removeAppendsBefore(Predicate<Step> isSelected) {
    int endIndex = steps.size();
    while (endIndex > 0 && !isSelected.test(steps.get(endIndex - 1))) {
      endIndex--;
    }
    List<Step> appends =
        steps.subList(0, endIndex).stream().filter(step -> step.state == State.ANNOUNCED).toList();
    appends.forEach(this::removeStep);
    return appends;
  }

  /** Applies the next entry of the log. */
  void applyChange(Change change) {
    requireNonNull(files).applyChange(change);
    entryListener.accept(change);
    if (!steps.isEmpty() && isEntryOf(change, steps.get(0))) {
      Step step = steps.remove(0);
      step.committed = new Committed(change.entry().version(), /* duplicate= */ false);
      Attempt attempt = step.attempt;
      for (DataFile file : change.addedFiles()) {
        var positions =
            attempt == null ? null : attempt.storedIdPositions().get(file.getPhysicalPath());
        if (positions != null) {
          file.getAttributes().firstRowId().ifPresent(id -> rowIds.addIds(id, positions));
        }
      }

      return;
    }
    // An announced append may have bypassed its position.
    List.copyOf(steps).stream().filter(step -> isEntryOf(change, step)).forEach(this::removeStep);
    int index = Iterables.indexOf(steps, step -> isInvalidatedBy(step, change));
    if (index >= 0) {
      invalidateSteps(index);
    }
  }

  /** Returns the highest version that a step is known to have, or 0. */
  long findCommittedVersion() {
    return steps.stream()
        .mapToLong(step -> step.committed == null ? 0 : step.committed.version())
        .max()
        .orElse(0);
  }

  /**
   * Returns, by path, at least the files of the matching partitions after the valid steps that
   * precede {@code reader}, which may have no position yet.
   */
  Map<String, DataFile> selectFiles(Predicate<Partition> isSelected, @Nullable Step reader) {
    Map<String, DataFile> selected = requireNonNull(files).selectFiles(isSelected);
    for (Step step : steps) {
      if (step.equals(reader) || !step.hasValidEdits()) {
        break;
      }
      step.edits.removed().forEach(file -> selected.remove(file.getPhysicalPath()));
      for (DataFile file : step.edits.added()) {
        selected.put(file.getPhysicalPath(), copyLineage(file));
      }
    }
    return selected;
  }

  /** Returns the edits of {@code step}, with the lineage of the files that have since committed. */
  Edits resolveEdits(Step step) {
    return new Edits(
        step.edits.removed().stream().map(this::copyLineage).toList(),
        step.edits.added().stream().map(this::copyLineage).toList());
  }

  /**
   * Returns the step whose predecessors all have valid edits, unless a successor may still land.
   */
  @Nullable Step findStepToCompute() {
    int index = Iterables.indexOf(steps, step -> !step.hasValidEdits());
    if (index < 0
        || steps.subList(index, steps.size()).stream()
            .anyMatch(step -> step.state == State.SENT || step.state == State.COMPUTING)) {
      return null;
    }
    Step step = steps.get(index);
    boolean needsFirst = step.computesAsFirst || step.state == State.FAILED;
    return step.state == State.CONFIRMING || (needsFirst && index > 0) ? null : step;
  }

  /** Returns the uploaded step whose predecessors have all been sent. */
  @Nullable Step findStepToSend() {
    boolean isChainable = files != null && FormatFeature.ATTEMPT_CHAINS.isEnabledIn(files.format);
    for (Step step : steps) {
      isChainable &= step.edits.getFileCount() <= MAX_CHAINED_FILE_COUNT;
      if (!step.hasValidEdits()) {
        return null;
      }
      if (step.state == State.COMPUTED) {
        boolean mayFollow = step.equals(steps.get(0)) || (isChainable && !step.sendsAsFirst);
        var uploads = requireNonNull(step.attempt).uploads();
        return mayFollow && uploads.isDone() && !uploads.isCompletedExceptionally() ? step : null;
      }
    }
    return null;
  }

  List<Long> listPrecedingAttempts(Step step) {
    return steps.subList(0, steps.indexOf(step)).stream().map(other -> other.requestId).toList();
  }

  List<Long> listAdmittedAttempts(Step step) {
    return steps.subList(steps.indexOf(step) + 1, steps.size()).stream()
        .takeWhile(other -> other.state == State.ANNOUNCED)
        .map(other -> other.requestId)
        .toList();
  }

  /** Returns whether the last operation has yet to be sent, so that it can admit appends. */
  boolean canAdmitAppends() {
    return steps.stream()
        .filter(step -> step.state != State.ANNOUNCED)
        .reduce((earlier, later) -> later)
        .filter(step -> step.state != State.SENT)
        .isPresent();
  }

  private DataFile copyLineage(DataFile file) {
    DataFile committed = file.hasLineage() ? null : requireNonNull(files).findFile(file);
    return committed == null
        ? file
        : file.withAttributes(file.getAttributes().withLineageOf(committed.getAttributes()));
  }

  private static boolean isEntryOf(Change change, Step step) {
    return step.state == State.ANNOUNCED
        ? change.entry().kind() == HistoryEntry.Kind.WRITE
            && change.removedFiles().isEmpty()
            && listPaths(change.addedFiles()).equals(listPaths(step.edits.added()))
        : change.entry().batch().equals(step.sentBatch);
  }

  /** As in the log's check, another compaction matters only if it removes a file that is edited. */
  private static boolean isInvalidatedBy(Step step, Change change) {
    if (change.entry().definition().isPresent()) {
      return true;
    }
    if (change.entry().kind() == HistoryEntry.Kind.COMPACTION && step.attempt != null) {
      Set<String> editedPaths = listPaths(step.edits.removed());
      return change.removedFiles().stream()
          .anyMatch(file -> editedPaths.contains(file.getPhysicalPath()));
    }
    return change.removedFiles().stream().anyMatch(step.dependsOnFile)
        || change.addedFiles().stream().anyMatch(step.dependsOnFile);
  }

  private static Set<String> listPaths(List<DataFile> files) {
    return files.stream().map(DataFile::getPhysicalPath).collect(toImmutableSet());
  }
}
