package io.tablelog.enginebench.worker;

import io.tablelog.enginebench.workload.Job;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Paces the calls of one process, and records their outcomes. Thread-safe. */
public final class Recorder {
  /** One batch of a job, or one plan. */
  public interface Call {
    void runCall(long batchNumber) throws Exception;
  }

  private record CallId(String jobName, long batchNumber) {}

  private static final Logger LOG = LoggerFactory.getLogger(Recorder.class);
  private static final Duration MAX_START_DELAY = Duration.ofSeconds(30);

  private final Instant start;
  private final Duration duration;
  private final Map<CallId, Sample> samples = new ConcurrentHashMap<>();

  Recorder(Instant start, Duration duration) {
    this.start = start;
    this.duration = duration;
  }

  /** Returns whether no more calls become due. */
  public boolean hasEnded() {
    return getElapsedTime().compareTo(duration) >= 0;
  }

  /** Returns whether a dashboard would have abandoned a call that was due at {@code dueOffset}. */
  boolean isOverdue(Duration dueOffset) {
    return getElapsedTime().minus(dueOffset).compareTo(MAX_START_DELAY) > 0;
  }

  /** Sleeps until {@code offset} after the start. */
  public void waitUntil(Duration offset) {
    while (getElapsedTime().compareTo(offset) < 0) {
      LockSupport.parkNanos(offset.minus(getElapsedTime()).toNanos());
    }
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
      Duration dueOffset = job.getDueOffset(batchNumber);
      if (!timeCall(job.kind().getLabel(), job.getName(), batchNumber, dueOffset, call)
          && job.kind().isAppend()) {
        return;
      }
    }
  }

  /** Replaces the outcome of a batch. */
  public void recordBatch(Job job, long batchNumber, double latencyMs, @Nullable String error) {
    long dueOffsetMs = job.getDueOffset(batchNumber).toMillis();
    recordSample(
        new Sample(
            job.kind().getLabel(), job.getName(), batchNumber, dueOffsetMs, latencyMs, error));
  }

  /** Records a call as unfinished, unless it has an outcome. */
  void declareCall(String group, String jobName, long batchNumber, Duration dueOffset) {
    samples.putIfAbsent(
        new CallId(jobName, batchNumber),
        new Sample(
            group, jobName, batchNumber, dueOffset.toMillis(), Double.POSITIVE_INFINITY, null));
  }

  private void recordSample(Sample sample) {
    samples.put(new CallId(sample.jobName(), sample.batchNumber()), sample);
  }

  /** Runs a call when it is due, times it from then, and returns whether it succeeded. */
  boolean timeCall(String group, String jobName, long batchNumber, Duration dueOffset, Call call) {
    waitUntil(dueOffset);
    try {
      call.runCall(batchNumber);
      double latencyMs = getElapsedTime().minus(dueOffset).toNanos() / 1e6;
      recordSample(new Sample(group, jobName, batchNumber, dueOffset.toMillis(), latencyMs, null));
      return true;
    } catch (Exception failure) {
      LOG.error("job={} failed in batchNumber={}", jobName, batchNumber, failure);
      recordSample(
          new Sample(
              group,
              jobName,
              batchNumber,
              dueOffset.toMillis(),
              Double.POSITIVE_INFINITY,
              failure.toString()));
      return false;
    }
  }

  List<Sample> listSamples() {
    return List.copyOf(samples.values());
  }

  private Duration getElapsedTime() {
    return Duration.between(start, Instant.now());
  }
}
