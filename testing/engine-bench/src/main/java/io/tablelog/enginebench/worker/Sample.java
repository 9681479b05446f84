package io.tablelog.enginebench.worker;

import com.fasterxml.jackson.annotation.JsonIgnore;
import io.tablelog.enginebench.workload.DayTotals;
import java.io.Serializable;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One call that was due.
 *
 * @param group the figure that it counts toward
 * @param dueOffsetMs when the call was due, from the start of the run
 * @param latencyMs infinite for a call that failed, did not finish or never started
 * @param error the message of a failure
 * @param queryResult the result of a successful dashboard query
 */
public record Sample(
    String group,
    String jobName,
    long batchNumber,
    long dueOffsetMs,
    double latencyMs,
    @Nullable String error,
    @Nullable QueryResult queryResult,
    Details details)
    implements Serializable {
  /** Starts the groups of the dashboard queries that run beside the jobs. */
  public static final String QUERY_GROUP_PREFIX = "query_";

  /** Starts the groups of the same queries after the jobs have ended. */
  public static final String REST_GROUP_PREFIX = "at_rest_";

  /** Identifies a call within its process. */
  public record CallId(String jobName, long batchNumber) implements Serializable {}

  /** A query's answer, the data files that it read, and all of its storage requests. */
  public record QueryResult(DayTotals totals, long fileCount, long requestCount)
      implements Serializable {}

  /** The last version that a consumer has read, and the sum of all changes that it has read. */
  public record FeedPosition(long version, DayTotals change) implements Serializable {}

  /**
   * What some kinds of call observe besides their latency.
   *
   * @param stackTimesMs for a scheduled batch, the time of its thread by location
   * @param roundEndTimesMs for a statement, the Unix time at which each round ended
   * @param smallFileCount the files of the hot day that are below 32 MiB
   */
  public record Details(
      Map<String, Long> stackTimesMs,
      List<Long> roundEndTimesMs,
      @Nullable FeedPosition feedPosition,
      @Nullable Long smallFileCount)
      implements Serializable {
    public static final Details NONE = ofRounds(List.of());

    public static Details ofRounds(List<Long> endTimesMs) {
      return new Details(Map.of(), endTimesMs, null, null);
    }

    public static Details ofFeedPosition(FeedPosition position) {
      return new Details(Map.of(), List.of(), position, null);
    }

    public static Details ofSmallFileCount(long fileCount) {
      return new Details(Map.of(), List.of(), null, fileCount);
    }

    public Details withStackTimes(Map<String, Long> timesMs) {
      return new Details(timesMs, roundEndTimesMs, feedPosition, smallFileCount);
    }
  }

  /** Creates a sample without details. */
  public Sample(
      String group,
      String jobName,
      long batchNumber,
      long dueOffsetMs,
      double latencyMs,
      @Nullable String error,
      @Nullable QueryResult queryResult) {
    this(group, jobName, batchNumber, dueOffsetMs, latencyMs, error, queryResult, Details.NONE);
  }

  /** Returns the sample of a call that has failed, or is unfinished if {@code error} is null. */
  public static Sample ofFailure(
      String group, String jobName, long batchNumber, Duration dueOffset, @Nullable String error) {
    return new Sample(
        group, jobName, batchNumber, dueOffset.toMillis(), Double.POSITIVE_INFINITY, error, null);
  }

  @JsonIgnore
  public CallId getCallId() {
    return new CallId(jobName, batchNumber);
  }

  @JsonIgnore
  public double getEndOffsetMs() {
    return dueOffsetMs + latencyMs;
  }

  /** Returns whether the call was due and unfinished at some time between the two offsets. */
  public boolean overlapsInterval(long startOffsetMs, long endOffsetMs) {
    return dueOffsetMs <= endOffsetMs && getEndOffsetMs() >= startOffsetMs;
  }

  Sample withGroup(String newGroup) {
    return new Sample(
        newGroup, jobName, batchNumber, dueOffsetMs, latencyMs, error, queryResult, details);
  }

  @JsonIgnore
  public boolean isSuccessful() {
    return Double.isFinite(latencyMs);
  }
}
