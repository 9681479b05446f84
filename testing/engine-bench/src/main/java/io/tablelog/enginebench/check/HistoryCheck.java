package io.tablelog.enginebench.check;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import io.tablelog.enginebench.worker.Sample;
import io.tablelog.enginebench.workload.Job;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Checks what the jobs were told against the history, and the history against the final rows. */
public final class HistoryCheck {
  private HistoryCheck() {}

  /** Returns a message for each lost or doubled batch, and one if the rows are wrong. */
  public static List<String> findViolations(
      List<Job> jobs,
      List<Sample> samples,
      List<Commit> history,
      SerialExecution execution,
      RowDigest digest) {
    ListMultimap<String, Sample> callsByJob = Multimaps.index(samples, Sample::jobName);
    ListMultimap<String, Commit> commitsByJob = Multimaps.index(history, Commit::writerId);
    List<String> violations = new ArrayList<>();
    for (Job job : jobs) {
      String name = job.getName();
      List<Sample> calls = callsByJob.get(name);
      List<Commit> commits = commitsByJob.get(name);
      if (job.kind().isAppend()
          ? !hasAcknowledgedRows(job, calls, commits)
          : !hasEachBatchOnce(calls, commits)) {
        violations.add("The history lacks or repeats an acknowledged batch of job=" + name);
      }
    }
    RowDigest expectedDigest = execution.computeDigest();
    if (!digest.equals(expectedDigest)) {
      violations.add(
          "The table has %s; a serial execution has %s".formatted(digest, expectedDigest));
    }
    return violations;
  }

  /** A repeated append needs no check here, because the serial execution expects other rows. */
  private static boolean hasAcknowledgedRows(Job job, List<Sample> calls, List<Commit> commits) {
    long rowCount = commits.stream().mapToLong(Commit::addedRowCount).sum();
    long acknowledgedCount =
        calls.stream().allMatch(Sample::isSuccessful)
            ? job.getBatchCount()
            : calls.stream().filter(Sample::isSuccessful).count();
    return rowCount >= job.countAppendedRows(acknowledgedCount);
  }

  private static boolean hasEachBatchOnce(List<Sample> calls, List<Commit> commits) {
    Set<Long> batchNumbers = Set.copyOf(commits.stream().map(Commit::batchNumber).toList());
    return batchNumbers.size() == commits.size()
        && calls.stream()
            .filter(Sample::isSuccessful)
            .allMatch(call -> batchNumbers.contains(call.batchNumber()));
  }
}
