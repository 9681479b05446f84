package io.tablelog.enginebench;

import io.tablelog.enginebench.check.Commit;
import io.tablelog.enginebench.workload.Job;
import io.tablelog.enginebench.workload.Settings;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What all processes together asked of the store, relative to the rows that the streams committed.
 *
 * @param putsPerSecond conditional ones included
 * @param writtenBytesOverRowBytes all uploaded bytes, over the rows' size in the loaded files; null
 *     if the simulator counts no bytes
 * @param logBytesOverRowBytes the same for only the log objects
 */
record StorageCost(
    double streamedRowsPerSecond,
    double putsPerSecond,
    @Nullable Double writtenBytesOverRowBytes,
    @Nullable Double logBytesOverRowBytes) {

  static StorageCost computeCost(Settings settings, Measurements run, List<Commit> history) {
    Map<String, Job.Kind> kinds =
        settings.listJobs().stream().collect(Collectors.toMap(Job::getName, Job::kind));
    long endMs = run.start().plus(settings.duration()).toEpochMilli();
    long rowCount = 0;
    for (Commit commit : history) {
      Job.Kind kind = kinds.get(commit.writerId());
      if (kind != null && !kind.isStatement() && commit.timestampMs() < endMs) {
        rowCount += kind.isAppend() ? commit.addedRowCount() : settings.streams().rowsPerUpsert();
      }
    }
    double rowRate = rowCount * 1000.0 / settings.duration().toMillis();
    double rowByteRate = rowRate * run.bytesPerRow();
    Map<String, Double> requestRates = run.usage().requestsPerSecond();
    Map<String, Double> byteRates = run.usage().uploadedBytesPerSecond();
    boolean hasBytes = !byteRates.isEmpty() && rowByteRate > 0;
    return new StorageCost(
        rowRate,
        requestRates.getOrDefault("PUT", 0.0) + requestRates.getOrDefault("CONDITIONAL_PUT", 0.0),
        hasBytes ? byteRates.values().stream().reduce(0.0, Double::sum) / rowByteRate : null,
        hasBytes ? byteRates.getOrDefault("log", 0.0) / rowByteRate : null);
  }

  /** Returns null if no row was committed. */
  @Nullable Double computeDollarsPerMillionRows(ResourceUsage usage) {
    return streamedRowsPerSecond == 0
        ? null
        : usage.computeMicrodollarsPerSecond() / streamedRowsPerSecond;
  }
}
