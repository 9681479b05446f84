package io.tablelog.enginebench.worker;

import io.tablelog.enginebench.worker.Sample.CallId;
import io.tablelog.enginebench.worker.Sample.QueryResult;
import io.tablelog.enginebench.workload.Job;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Paces the calls of one process, and records their outcomes. The load is open loop: a call is
 * timed from when it was due, however late it starts. Thread-safe.
 */
public final class Recorder {
  /** One batch of a job, or one plan. */
  public interface Call {
    /** Runs shortly before a job's batch is due, and is timed only if it ends after that. */
    default void prepareCall(long batchNumber) {}

    void runCall(long batchNumber) throws Exception;

    /** Returns what the last call has observed, if it succeeded. */
    default Sample.Details getDetails() {
      return Sample.Details.NONE;
    }
  }

  private static final Logger LOG = LoggerFactory.getLogger(Recorder.class);
  private static final Duration MAX_START_DELAY = Duration.ofSeconds(30);
  private static final Duration PREPARATION_TIME = Duration.ofMillis(100);
  private static final Duration TIMER_INTERVAL = Duration.ofMillis(100);

  private final Instant start;
  private final Duration duration;
  private final Set<CallId> acknowledgedCalls;
  private final Consumer<Sample> sink;
  private final StackSampler stackSampler = new StackSampler();

  /**
   * Creates a recorder for a run of {@code duration} from {@code start}.
   *
   * @param acknowledgedCalls the batches that a killed predecessor of this process has finished
   * @param sink takes each sample, which replaces any earlier one of the same call
   */
  public Recorder(
      Instant start, Duration duration, Set<CallId> acknowledgedCalls, Consumer<Sample> sink) {
    this.start = start;
    this.duration = duration;
    this.acknowledgedCalls = acknowledgedCalls;
    this.sink = sink;
  }

  /** Returns whether no more calls become due. */
  public boolean hasEnded() {
    return getElapsedTime().compareTo(duration) >= 0;
  }

  /** Returns whether a dashboard would have abandoned a call that was due at {@code dueOffset}. */
  public boolean isOverdue(Duration dueOffset) {
    return getElapsedTime().minus(dueOffset).compareTo(MAX_START_DELAY) > 0;
  }

  /** Sleeps until {@code offset} after the start. */
  public void waitUntil(Duration offset) {
    while (getElapsedTime().compareTo(offset) < 0) {
      LockSupport.parkNanos(offset.minus(getElapsedTime()).toNanos());
    }
  }

  public Duration getElapsedTime() {
    return Duration.between(start, Instant.now());
  }

  public Duration getDuration() {
    return duration;
  }

  /** Records all batches of {@code job} as unfinished. */
  public void declareBatches(Job job) {
    for (long batchNumber = 0; batchNumber < job.getBatchCount(); batchNumber++) {
      declareCall(job.kind().getLabel(), job.getName(), batchNumber, job.getDueOffset(batchNumber));
    }
  }

  /** Runs the batches of {@code job} in order. A writer stops at its first failure. */
  public void runBatches(Job job, Call call) {
    declareBatches(job);
    for (long batchNumber = 0; batchNumber < job.getBatchCount(); batchNumber++) {
      if (acknowledgedCalls.contains(new CallId(job.getName(), batchNumber))) {
        continue;
      }
      Duration dueOffset = job.getDueOffset(batchNumber);
      waitUntil(dueOffset.minus(PREPARATION_TIME));
      call.prepareCall(batchNumber);
      if (!timeCall(
              job.kind().getLabel(),
              job.getName(),
              batchNumber,
              dueOffset,
              sampleCall(call, dueOffset))
          && job.kind().isAppend()) {
        return;
      }
    }
  }

  /** Returns {@code call} with the locations of its thread in its details. */
  private Call sampleCall(Call call, Duration dueOffset) {
    return new Call() {
      private final Map<String, Long> timesMs = new HashMap<>();

      @Override
      public void runCall(long batchNumber) throws Exception {
        timesMs.put("before its start", getElapsedTime().minus(dueOffset).toMillis());
        stackSampler.startCall();
        try {
          call.runCall(batchNumber);
        } finally {
          timesMs.putAll(stackSampler.finishCall());
        }
      }

      @Override
      public Sample.Details getDetails() {
        return call.getDetails().withStackTimes(timesMs);
      }
    };
  }

  /** Replaces the outcome of a batch. */
  public void recordBatch(Job job, long batchNumber, double latencyMs, @Nullable String error) {
    long dueOffsetMs = job.getDueOffset(batchNumber).toMillis();
    String group = job.kind().getLabel();
    sink.accept(new Sample(group, job.getName(), batchNumber, dueOffsetMs, latencyMs, error, null));
  }

  /** Records a call as unfinished. This must precede the call. */
  public void declareCall(String group, String jobName, long number, Duration dueOffset) {
    if (!acknowledgedCalls.contains(new CallId(jobName, number))) {
      sink.accept(Sample.ofFailure(group, jobName, number, dueOffset, null));
    }
  }

  /** Runs a call when it is due, times it from then, and returns whether it succeeded. */
  public boolean timeCall(
      String group, String jobName, long number, Duration dueOffset, Call call) {
    return recordOutcome(
        group,
        jobName,
        number,
        dueOffset,
        () -> {
          call.runCall(number);
          return null;
        },
        call::getDetails);
  }

  /** Like {@link #timeCall}, and also records the result. */
  public boolean timeQuery(
      String group,
      String jobName,
      long number,
      Duration dueOffset,
      Callable<@Nullable QueryResult> query) {
    return recordOutcome(group, jobName, number, dueOffset, query, () -> Sample.Details.NONE);
  }

  private boolean recordOutcome(
      String group,
      String jobName,
      long number,
      Duration dueOffset,
      Callable<@Nullable QueryResult> query,
      Supplier<Sample.Details> details) {
    waitUntil(dueOffset);
    try {
      QueryResult result = query.call();
      double latencyMs = getElapsedTime().minus(dueOffset).toNanos() / 1e6;
      sink.accept(
          new Sample(
              group,
              jobName,
              number,
              dueOffset.toMillis(),
              latencyMs,
              null,
              result,
              details.get()));
      return true;
    } catch (Exception failure) {
      LOG.error("job={} failed in batchNumber={}", jobName, number, failure);
      sink.accept(Sample.ofFailure(group, jobName, number, dueOffset, failure.toString()));
      return false;
    }
  }

  /** Finds where the batches of {@link #runBatches} spend their time, until the process ends. */
  void sampleStacks() {
    stackSampler.sampleStacks();
  }

  /** Records how late a timer fires, which shows a process that lacks processor time or memory. */
  void measureTimerLag() {
    String name = "timer_" + ProcessHandle.current().pid();
    waitUntil(Duration.ZERO);
    for (long number = 0; !hasEnded(); number++) {
      timeCall("generator_lag", name, number, getElapsedTime().plus(TIMER_INTERVAL), unused -> {});
    }
  }
}
