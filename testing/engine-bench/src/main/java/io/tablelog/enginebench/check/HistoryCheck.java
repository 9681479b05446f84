package io.tablelog.enginebench.check;

import com.google.common.collect.Comparators;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import io.tablelog.enginebench.worker.Sample;
import io.tablelog.enginebench.workload.Job;
import java.util.ArrayList;
import java.util.Comparator;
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
          : !hasEachBatchOnceInOrder(calls, commits)) {
        violations.add("The history lacks, repeats or reorders a batch of job=" + name);
      }
      // A Flink job has one sample for all of its batches.
      long expectedCallCount = job.kind() == Job.Kind.FLINK_STREAM ? 1 : job.getBatchCount();
      if (calls.size() < expectedCallCount) {
        violations.add(
            "Only callCount=%d of %d calls have a sample in job=%s"
                .formatted(calls.size(), expectedCallCount, name));
      }
    }
    RowDigest expectedDigest = execution.getDigest();
    if (!digest.equals(expectedDigest)) {
      violations.add(
          "The table has %s; a serial execution has %s".formatted(digest, expectedDigest));
    }
    return violations;
  }

  private static boolean hasAcknowledgedRows(Job job, List<Sample> calls, List<Commit> commits) {
    long rowCount = commits.stream().mapToLong(Commit::addedRowCount).sum();
    long acknowledgedCount =
        calls.stream().allMatch(Sample::isSuccessful)
            ? job.getBatchCount()
            : calls.stream().filter(Sample::isSuccessful).count();
    // A Spark stream's source is unbounded, so it may commit further batches before it stops.
    return rowCount >= job.countAppendedRows(acknowledgedCount)
        && (job.kind() == Job.Kind.SPARK_STREAM
            || rowCount <= job.countAppendedRows(job.getBatchCount()));
  }

  private static boolean hasEachBatchOnceInOrder(List<Sample> calls, List<Commit> commits) {
    Set<Long> batchNumbers = Set.copyOf(commits.stream().map(Commit::batchNumber).toList());
    return Comparators.isInStrictOrder(commits, Comparator.comparingLong(Commit::batchNumber))
        && calls.stream()
            .filter(Sample::isSuccessful)
            .allMatch(call -> batchNumbers.contains(call.batchNumber()));
  }
}
