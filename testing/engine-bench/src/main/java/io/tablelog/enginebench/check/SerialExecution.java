package io.tablelog.enginebench.check;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Maps;
import io.tablelog.enginebench.workload.DayTotals;
import io.tablelog.enginebench.workload.Job;
import io.tablelog.enginebench.workload.RowRange;
import io.tablelog.enginebench.workload.Settings;
import io.tablelog.enginebench.workload.SourceRow;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Applies batches to the loaded table one at a time, in memory. No batch relates the keys of two
 * days, so the days are executed in parallel, and each is discarded once it has its digest.
 */
public final class SerialExecution {
  /** The rows of one batch whose keys belong to {@code day}. Index 0 is that of the load. */
  private record Step(int day, int stateIndex, Job job, List<SourceRow> rows) {}

  // Each element is the change of one commit, until all days have been executed.
  private final DayTotals[] tableStates;
  private final DayTotals[] hotDayStates;
  private final RowDigest digest;

  private SerialExecution(Settings settings, int commitCount, List<Step> steps) {
    tableStates = Collections.nCopies(commitCount + 1, DayTotals.EMPTY).toArray(DayTotals[]::new);
    hotDayStates = tableStates.clone();
    ListMultimap<Integer, Step> stepsByDay = ArrayListMultimap.create();
    steps.forEach(step -> stepsByDay.put(step.day(), step));
    digest =
        IntStream.range(0, settings.dayCount())
            .parallel()
            .mapToObj(day -> executeDay(new DayRows(settings, day), stepsByDay.get(day)))
            .reduce(RowDigest.EMPTY, RowDigest::addDigest);
    Arrays.parallelPrefix(tableStates, DayTotals::addTotals);
    Arrays.parallelPrefix(hotDayStates, DayTotals::addTotals);
  }

  /**
   * Applies the commits of {@code jobs}, in the order of {@code history}. A writer's commit holds
   * its next rows, because a Flink checkpoint may end at any row.
   */
  public static SerialExecution executeHistory(List<Job> jobs, List<Commit> history) {
    Map<String, Job> jobsByName = Maps.uniqueIndex(jobs, Job::getName);
    Map<String, Long> appendedRowCounts = new HashMap<>();
    List<Supplier<List<Step>>> batches = new ArrayList<>();
    for (int index = 0; index < history.size(); index++) {
      Commit commit = history.get(index);
      Job job = jobsByName.get(commit.writerId());
      int stateIndex = index + 1;
      if (job == null) {
        continue;
      }
      if (job.kind().isAppend()) {
        long end = appendedRowCounts.merge(job.getName(), commit.addedRowCount(), Long::sum);
        RowRange rows = job.getAppendedRows(end - commit.addedRowCount(), end);
        batches.add(() -> divideRange(stateIndex, job, rows));
      } else if (job.kind() == Job.Kind.UPSERT) {
        batches.add(() -> divideRows(stateIndex, job, job.listBatchRows(commit.batchNumber())));
      } else {
        batches.add(() -> divideRange(stateIndex, job, job.getBatchRows(commit.batchNumber())));
      }
    }
    List<Step> steps = batches.parallelStream().flatMap(batch -> batch.get().stream()).toList();
    return new SerialExecution(jobs.get(0).settings(), history.size(), steps);
  }

  /** Returns the digest that the table must have. */
  public RowDigest getDigest() {
    return digest;
  }

  /** Returns a list whose element {@code n} is the hot day's totals after {@code n} commits. */
  public List<DayTotals> getHotDayStates() {
    return Arrays.asList(hotDayStates);
  }

  /** Like {@link #getHotDayStates}, for all days together. */
  public List<DayTotals> getTableStates() {
    return Arrays.asList(tableStates);
  }

  private static List<Step> divideRange(int stateIndex, Job job, RowRange rows) {
    return IntStream.range(rows.firstDay(), rows.firstDay() + rows.dayCount())
        .mapToObj(day -> new Step(day, stateIndex, job, rows.listRowsOfDay(day)))
        .toList();
  }

  private static List<Step> divideRows(int stateIndex, Job job, List<SourceRow> rows) {
    return rows.stream().collect(Collectors.groupingBy(SourceRow::keyDay)).entrySet().stream()
        .map(day -> new Step(day.getKey(), stateIndex, job, day.getValue()))
        .toList();
  }

  private RowDigest executeDay(DayRows day, List<Step> steps) {
    recordChange(0, day);
    for (Step step : steps) {
      Job job = step.job();
      List<SourceRow> rows = step.rows();
      if (job.kind() == Job.Kind.INCREMENTAL_MERGE) {
        long oldRowCount = day.findMaxRevision() / job.getEventTimeStep() + 1;
        rows = rows.stream().skip(oldRowCount).toList();
      }
      rows.forEach(row -> day.applyRow(job.kind(), row));
      recordChange(step.stateIndex(), day);
    }
    return day.computeDigest();
  }

  private synchronized void recordChange(int stateIndex, DayRows day) {
    tableStates[stateIndex] = tableStates[stateIndex].addTotals(day.takeTableChange());
    hotDayStates[stateIndex] = hotDayStates[stateIndex].addTotals(day.takeHotDayChange());
  }
}
