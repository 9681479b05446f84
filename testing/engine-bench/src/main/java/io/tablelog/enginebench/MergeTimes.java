package io.tablelog.enginebench;

import io.tablelog.enginebench.worker.Sample;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The rounds of the large merges. Only merges that committed have rounds.
 *
 * @param firstRound from when a merge was due until its first round ended
 * @param afterFirstRound from then until its acknowledgement
 * @param lastFirstRoundToLastCommitMs the highest such time among the merges that were due together
 */
record MergeTimes(
    LatencySummary firstRound,
    LatencySummary afterFirstRound,
    @Nullable Long lastFirstRoundToLastCommitMs,
    List<Integer> roundCounts) {

  static MergeTimes summarizeMerges(List<Sample> merges, Instant start) {
    List<Sample> observed =
        merges.stream().filter(merge -> !merge.details().roundEndTimesMs().isEmpty()).toList();
    Map<Long, List<Sample>> simultaneous =
        observed.stream().collect(Collectors.groupingBy(Sample::dueOffsetMs));
    return new MergeTimes(
        LatencySummary.summarizeLatencies(
            observed.stream()
                .map(merge -> getFirstRoundOffsetMs(merge, start) - merge.dueOffsetMs())
                .toList()),
        LatencySummary.summarizeLatencies(
            observed.stream()
                .map(merge -> merge.getEndOffsetMs() - getFirstRoundOffsetMs(merge, start))
                .toList()),
        observed.size() < merges.size()
            ? null
            : simultaneous.values().stream()
                .map(group -> computeTailMs(group, start))
                .max(Long::compare)
                .orElse(null),
        observed.stream().map(merge -> merge.details().roundEndTimesMs().size()).sorted().toList());
  }

  private static long computeTailMs(List<Sample> merges, Instant start) {
    return Math.round(
        merges.stream().mapToDouble(Sample::getEndOffsetMs).max().orElseThrow()
            - merges.stream()
                .mapToDouble(merge -> getFirstRoundOffsetMs(merge, start))
                .max()
                .orElseThrow());
  }

  private static double getFirstRoundOffsetMs(Sample merge, Instant start) {
    return (double) (merge.details().roundEndTimesMs().get(0) - start.toEpochMilli());
  }
}
