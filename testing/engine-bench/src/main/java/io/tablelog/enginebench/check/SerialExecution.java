package io.tablelog.enginebench.check;

import com.google.common.collect.Maps;
import io.tablelog.enginebench.workload.DayTotals;
import io.tablelog.enginebench.workload.Job;
import io.tablelog.enginebench.workload.Settings;
import io.tablelog.enginebench.workload.SourceRow;
import io.tablelog.enginebench.workload.StreamLoad;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Applies batches to the loaded table one at a time, in memory. */
public final class SerialExecution {
  private final List<DayRows> days;
  private final DayRows hotDay;
  private final Map<String, Long> appendedRowCounts = new HashMap<>();
  private final List<DayTotals> hotDayStates = new ArrayList<>();

  public SerialExecution(Settings settings) {
    days =
        IntStream.range(0, settings.dayCount())
            .parallel()
            .mapToObj(day -> new DayRows(settings, day))
            .toList();
    hotDay = days.get(StreamLoad.HOT_DAY);
    hotDayStates.add(hotDay.getTotals());
  }

  /**
   * Applies the commits of {@code jobs}, in the order of {@code history}. A writer's commit holds
   * its next rows, because a Flink checkpoint may end at any row.
   */
  public static SerialExecution executeHistory(List<Job> jobs, List<Commit> history) {
    SerialExecution execution = new SerialExecution(jobs.get(0).settings());
    Map<String, Job> jobsByName = Maps.uniqueIndex(jobs, Job::getName);
    for (Commit commit : history) {
      Job job = jobsByName.get(commit.writerId());
      if (job != null && job.kind().isAppend()) {
        execution.appendRows(job, commit.addedRowCount());
      } else if (job != null) {
        execution.applyStatement(job, commit.batchNumber());
      }
      execution.hotDayStates.add(execution.hotDay.getTotals());
    }
    return execution;
  }

  /** Applies a batch of a job that is not an append. */
  public void applyStatement(Job job, long batchNumber) {
    List<SourceRow> rows = job.listBatchRows(batchNumber);
    if (job.kind() == Job.Kind.INCREMENTAL_MERGE) {
      long oldRowCount = hotDay.findMaxRevision() / job.getEventTimeStep() + 1;
      rows = rows.stream().skip(oldRowCount).toList();
    }
    applyRows(job, rows);
  }

  /** Returns the digest that the table must have. */
  public RowDigest computeDigest() {
    return days.stream().map(DayRows::getDigest).reduce(RowDigest.EMPTY, RowDigest::addDigest);
  }

  /** Returns a list whose element {@code n} is the hot day's totals after {@code n} commits. */
  public List<DayTotals> getHotDayStates() {
    return hotDayStates;
  }

  private void appendRows(Job job, long rowCount) {
    long end = appendedRowCounts.merge(job.getName(), rowCount, Long::sum);
    applyRows(job, job.getAppendedRows(end - rowCount, end).listRows());
  }

  private void applyRows(Job job, List<SourceRow> rows) {
    rows.forEach(row -> days.get(row.day()).applyRow(job.kind(), row));
  }
}
