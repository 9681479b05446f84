package io.tablelog.flink;

import java.util.Map;
import java.util.Properties;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.flink.metrics.Counter;
import org.apache.flink.metrics.Gauge;
import org.apache.flink.metrics.Metric;
import org.apache.flink.metrics.MetricConfig;
import org.apache.flink.metrics.MetricGroup;
import org.apache.flink.metrics.reporter.MetricReporter;
import org.apache.flink.metrics.reporter.MetricReporterFactory;

/** Gives tests the metrics of the running jobs of this process. */
public final class MetricCollector implements MetricReporter, MetricReporterFactory {
  private static final Map<Metric, String> NAMES = new ConcurrentHashMap<>();

  /** Returns the sum of the job's counters or gauges that have {@code name}. */
  static long sumValues(String jobId, String name) {
    return NAMES.entrySet().stream()
        .filter(entry -> entry.getValue().equals(jobId + "/" + name))
        .mapToLong(
            entry ->
                entry.getKey() instanceof Counter counter
                    ? counter.getCount()
                    : ((Number) ((Gauge<?>) entry.getKey()).getValue()).longValue())
        .sum();
  }

  @Override
  public MetricReporter createMetricReporter(Properties properties) {
    return this;
  }

  @Override
  public void notifyOfAddedMetric(Metric metric, String name, MetricGroup group) {
    NAMES.put(metric, group.getAllVariables().get("<job_id>") + "/" + name);
  }

  @Override
  public void notifyOfRemovedMetric(Metric metric, String name, MetricGroup group) {
    NAMES.remove(metric);
  }

  @Override
  public void open(MetricConfig configuration) {}

  @Override
  public void close() {}
}
