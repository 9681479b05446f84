package io.tablelog.server.metrics;

import com.google.common.base.Ascii;
import io.prometheus.metrics.core.metrics.Counter;
import io.prometheus.metrics.core.metrics.CounterWithCallback;
import io.prometheus.metrics.core.metrics.GaugeWithCallback;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.instrumentation.jvm.JvmGarbageCollectorMetrics;
import io.prometheus.metrics.instrumentation.jvm.JvmMemoryMetrics;
import io.prometheus.metrics.model.registry.PrometheusRegistry;
import io.prometheus.metrics.model.snapshots.CounterSnapshot;
import io.prometheus.metrics.model.snapshots.DataPointSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.tablelog.core.format.Entry;
import io.tablelog.core.lock.LockListener;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.message.CommitResponse;
import io.tablelog.core.message.Refusal;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.core.service.Caller;
import io.tablelog.core.service.ServiceException;
import io.tablelog.protocol.BatchRequest;
import io.tablelog.protocol.BatchResponse;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.DoubleSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One server's metrics. Only tables that exist become label values. Thread-safe. */
public final class ServerMetrics implements LockListener {
  private static final Logger LOG = LoggerFactory.getLogger(ServerMetrics.class);
  private static final String TABLE_LABEL = "table";

  private final Scheduler scheduler;
  private final PrometheusRegistry registry = new PrometheusRegistry();
  private final PrometheusTextFormatWriter writer = PrometheusTextFormatWriter.create();
  private final Map<String, TableStatistics> tables = new ConcurrentHashMap<>();
  private final Counter commits =
      Counter.builder()
          .name("tablelog_commits_total")
          .help("Answers to requests that commit an entry.")
          .labelNames(TABLE_LABEL, "outcome")
          .withoutExemplars()
          .register(registry);
  private final Counter batches =
      Counter.builder()
          .name("tablelog_sequencer_batches_total")
          .help("Answers to batches for the sequencer.")
          .labelNames("outcome")
          .withoutExemplars()
          .register(registry);
  private final Counter failures =
      Counter.builder()
          .name("tablelog_request_failures_total")
          .help("Requests that failed.")
          .labelNames("method", "code")
          .withoutExemplars()
          .register(registry);
  private final Counter cleanups =
      Counter.builder()
          .name("tablelog_cleanup_passes_total")
          .help("Cleanup passes that this server ran.")
          .labelNames("outcome")
          .withoutExemplars()
          .register(registry);
  private final Counter deletions =
      Counter.builder()
          .name("tablelog_cleanup_deleted_objects_total")
          .help("Objects that cleanup deleted.")
          .withoutExemplars()
          .register(registry);
  private final Histogram durations =
      Histogram.builder()
          .name("tablelog_request_duration_seconds")
          .help("The time to answer a request.")
          .labelNames("method")
          .withoutExemplars()
          .classicOnly()
          .classicUpperBounds(0.001, 0.005, 0.025, 0.05, 0.1, 0.15, 0.25, 0.5, 1, 2.5, 10)
          .register(registry);
  private final Histogram holdDurations =
      Histogram.builder()
          .name("tablelog_hold_duration_seconds")
          .help("The time for which a lock was exclusive.")
          .labelNames("outcome")
          .withoutExemplars()
          .classicOnly()
          .classicLinearUpperBounds(0.025, 0.025, 24)
          .register(registry);
  private final Histogram lockWaits =
      Histogram.builder()
          .name("tablelog_lock_wait_seconds")
          .help("The time for which a lock waited for a phase, or a commit for a lock.")
          .labelNames("kind")
          .withoutExemplars()
          .classicOnly()
          .classicUpperBounds(0.001, 0.05, 0.1, 0.25, 0.5, 1, 2.5, 10, 30, 120)
          .register(registry);
  private final RecentRefusals refusals;

  public ServerMetrics(Scheduler scheduler) {
    this.scheduler = scheduler;
    this.refusals = new RecentRefusals(scheduler::getWallTime);
    JvmMemoryMetrics.builder().register(registry);
    JvmGarbageCollectorMetrics.builder().register(registry);
  }

  public void addGauge(String name, String help, DoubleSupplier value) {
    GaugeWithCallback.builder()
        .name(name)
        .help(help)
        .callback(callback -> callback.call(value.getAsDouble()))
        .register(registry);
  }

  /** Adds a gauge whose {@code values} are keyed by table name. */
  public void addTableGauge(
      String name, String help, Supplier<Map<String, ? extends Number>> values) {
    GaugeWithCallback.builder()
        .name(name)
        .help(help)
        .labelNames(TABLE_LABEL)
        .callback(
            callback ->
                values.get().forEach((table, value) -> callback.call(value.doubleValue(), table)))
        .register(registry);
  }

  /** Like {@link #addTableGauge}, for values that only grow, or restart from 0. */
  public void addTableCounter(
      String name, String help, Supplier<Map<String, ? extends Number>> values) {
    CounterWithCallback.builder()
        .name(name)
        .help(help)
        .labelNames(TABLE_LABEL)
        .callback(
            callback ->
                values.get().forEach((table, value) -> callback.call(value.doubleValue(), table)))
        .register(registry);
  }

  public void recordAnswer(String method, long latencyNanos) {
    durations.labelValues(method).observe(latencyNanos / 1e9);
  }

  public void recordFailure(String method, ServiceException.Code code) {
    failures.labelValues(method, Ascii.toLowerCase(code.name())).inc();
  }

  public void recordBatch(
      Caller caller, BatchRequest request, BatchResponse response, long latencyNanos) {
    String outcome =
        response.hasResult()
            ? (response.getResult().getDuplicate() ? "duplicate" : "committed")
            : Ascii.toLowerCase(response.getOutcomeCase().name());
    batches.labelValues(outcome).inc();
    if (response.hasResult()) {
      recordAnswer("batch", latencyNanos);
      getStatistics(request.getTable()).recordBatch(latencyNanos);
    }
    String message =
        switch (response.getOutcomeCase()) {
          case REFUSAL -> response.getRefusal().getMessage();
          case OPERATION_MISMATCH -> response.getOperationMismatch().getMessage();
          case INVALID -> response.getInvalid();
          case DENIED -> response.getDenied();
          case FAILURE -> response.getFailure();
          default -> "";
        };
    if (!message.isEmpty()) {
      refusals.recordRefusal(
          request.getTable(),
          caller.principal(),
          request.getMember().getWriterId(),
          response.hasRefusal()
              ? Ascii.toLowerCase(response.getRefusal().getReason().name())
              : outcome,
          message);
    }
  }

  public void recordCleanup(boolean succeeded, long deletedObjectCount) {
    cleanups.labelValues(succeeded ? "succeeded" : "failed").inc();
    deletions.inc(deletedObjectCount);
  }

  /** Records the answer to a request that commits any record. */
  public void recordCommit(CommitRequest request, CommitResponse response, long latencyNanos) {
    if (request.getRecord().hasEntry()) {
      recordEntry(request.getTable(), request.getRecord().getEntry(), response, latencyNanos);
    }
  }

  @Override
  public void recordWait(String table, WaitKind kind, Duration duration) {
    lockWaits.labelValues(Ascii.toLowerCase(kind.name())).observe(duration.toNanos() / 1e9);
  }

  @Override
  public void recordExclusivePhase(String table, long leaseId, Outcome outcome, Duration duration) {
    String label = Ascii.toLowerCase(outcome.name());
    holdDurations.labelValues(label).observe(duration.toNanos() / 1e9);
    LOG.atInfo()
        .addKeyValue(TABLE_LABEL, table)
        .addKeyValue("lease_id", leaseId)
        .addKeyValue("outcome", label)
        .addKeyValue("duration_ms", duration.toMillis())
        .log("A hold ended");
  }

  private void recordEntry(String table, Entry entry, CommitResponse response, long latencyNanos) {
    Refusal refusal = response.getRefusal();
    if (response.hasRefusal()) {
      refusals.recordRefusal(
          table,
          entry.getPrincipal(),
          entry.getBatch().getWriterId(),
          Ascii.toLowerCase(refusal.getReason().name()),
          refusal.getMessage());
    }
    if (refusal.getReason() == Refusal.Reason.TABLE_DROPPED) {
      return;
    }
    String outcome =
        switch (response.getOutcomeCase()) {
          case ACCEPTED -> response.getAccepted().getDuplicate() ? "duplicate" : "committed";
          case REFUSAL -> Ascii.toLowerCase(refusal.getReason().name());
          case RETRY_AFTER_MS, LOCK, MISSING_KEY, STORE_PROOF -> "delayed";
          case REDIRECT_ADDRESS, OUTCOME_NOT_SET -> "redirected";
        };
    commits.labelValues(table, outcome).inc();
    if (response.hasAccepted() && !response.getAccepted().getDuplicate()) {
      getStatistics(table).recordCommit(latencyNanos);
    } else if (response.hasRefusal()) {
      LOG.atInfo()
          .addKeyValue(TABLE_LABEL, table)
          .addKeyValue("principal", entry.getPrincipal())
          .addKeyValue("reason", outcome)
          .addKeyValue("version", refusal.getVersion())
          .log("Refused a commit");
    }
  }

  public RecentRefusals getRefusals() {
    return refusals;
  }

  /** Returns the values of the table gauge {@code name}, or none if this server lacks it. */
  public Map<String, Double> readTableGauge(String name) {
    return registry.scrape(name::equals).stream()
        .flatMap(snapshot -> ((GaugeSnapshot) snapshot).getDataPoints().stream())
        .collect(
            Collectors.toMap(
                series -> series.getLabels().get(TABLE_LABEL), series -> series.getValue()));
  }

  public TableStatistics getStatistics(String table) {
    return tables.computeIfAbsent(table, unused -> new TableStatistics(scheduler));
  }

  /** Drops the series and the statistics of all tables but {@code names}. */
  public void retainTables(Set<String> names) {
    tables.keySet().retainAll(names);
    commits.removeIf(labels -> !names.contains(labels.get(0)));
  }

  public String getContentType() {
    return writer.getContentType();
  }

  /** Returns the Prometheus text format, without the series of tables that are not visible. */
  public byte[] formatMetrics(java.util.function.Predicate<String> isVisible) throws IOException {
    ByteArrayOutputStream text = new ByteArrayOutputStream();
    List<MetricSnapshot> snapshots =
        registry.scrape().stream().map(snapshot -> filterSeries(snapshot, isVisible)).toList();
    writer.write(text, new MetricSnapshots(snapshots));
    return text.toByteArray();
  }

  private static MetricSnapshot filterSeries(
      MetricSnapshot snapshot, java.util.function.Predicate<String> isVisible) {
    java.util.function.Predicate<DataPointSnapshot> isKept =
        series -> {
          String table = series.getLabels().get(TABLE_LABEL);
          return table == null || isVisible.test(table);
        };
    if (snapshot instanceof CounterSnapshot counter) {
      return new CounterSnapshot(
          counter.getMetadata(), counter.getDataPoints().stream().filter(isKept).toList());
    }
    if (snapshot instanceof GaugeSnapshot gauge) {
      return new GaugeSnapshot(
          gauge.getMetadata(), gauge.getDataPoints().stream().filter(isKept).toList());
    }
    return snapshot;
  }
}
