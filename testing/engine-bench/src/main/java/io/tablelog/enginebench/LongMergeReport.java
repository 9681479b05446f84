package io.tablelog.enginebench;

import io.tablelog.enginebench.check.Commit;
import io.tablelog.enginebench.check.HistoryCheck;
import io.tablelog.enginebench.check.RowDigest;
import io.tablelog.enginebench.check.SerialExecution;
import io.tablelog.enginebench.spark.LongMergeDriver.Outcome;
import io.tablelog.enginebench.worker.Sample;
import io.tablelog.enginebench.workload.Job;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The result of a {@link LongMergeScenario}.
 *
 * @param outcomes what each run of the merge reported
 * @param killedExecutorCounts the executor processes that each kill ended
 * @param precedingAppendCount the appends that committed before the merge did
 */
record LongMergeReport(
    boolean valid,
    List<String> violations,
    Map<String, Outcome> outcomes,
    List<Integer> killedExecutorCounts,
    long precedingAppendCount,
    LatencySummary append,
    long rowCount) {

  /** What the scenario ran, and what its processes reported. */
  record Observations(
      List<Job> writers,
      Job merge,
      List<Sample> samples,
      Map<String, Outcome> outcomes,
      List<Integer> killedExecutorCounts) {}

  static LongMergeReport createReport(Observations run, List<Commit> history, RowDigest digest) {
    String mergeName = run.merge().getName();
    String appendGroup = Job.Kind.JAVA_WRITER.getLabel();
    List<Job> jobs = Stream.concat(run.writers().stream(), Stream.of(run.merge())).toList();
    List<String> violations =
        new ArrayList<>(
            HistoryCheck.findViolations(
                jobs,
                run.samples(),
                history,
                SerialExecution.executeHistory(jobs, history),
                digest));
    run.samples().stream()
        .filter(sample -> !sample.isSuccessful())
        .findFirst()
        .ifPresent(sample -> violations.add("A call did not succeed: " + sample));
    if (!hasOneCommit(run.outcomes().values())) {
      violations.add("The merge's runs must report one version, and all but one a duplicate");
    }
    LatencySummary append =
        LatencySummary.summarizeLatencies(
            run.samples().stream()
                .filter(sample -> sample.group().equals(appendGroup))
                .map(Sample::latencyMs)
                .toList());
    long precedingAppendCount =
        history.stream()
            .takeWhile(commit -> !commit.writerId().equals(mergeName))
            .filter(commit -> commit.writerId().startsWith(appendGroup))
            .count();
    if (precedingAppendCount == append.count()) {
      violations.add("The merge did not commit while the appends ran");
    }
    return new LongMergeReport(
        violations.isEmpty(),
        violations,
        run.outcomes(),
        run.killedExecutorCounts(),
        precedingAppendCount,
        append,
        digest.rowCount());
  }

  private static boolean hasOneCommit(Collection<Outcome> outcomes) {
    return outcomes.stream().map(Outcome::version).distinct().count() == 1
        && outcomes.stream().filter(outcome -> !outcome.duplicate()).count() == 1;
  }
}
