package io.tablelog.bench.load;

import io.tablelog.bench.driver.TableClient;
import io.tablelog.bench.history.FileQuery;
import io.tablelog.bench.history.ReadCall;
import io.tablelog.bench.workload.DashboardGroup;
import io.tablelog.bench.workload.KeyRange;
import io.tablelog.bench.workload.PartitionRange;
import io.tablelog.bench.workload.PlanKind;
import io.tablelog.bench.workload.Seconds;
import io.tablelog.core.runtime.Futures;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The scans of a dashboard group. A dashboard does not wait for its previous scan. */
final class DashboardJob {
  private static final int RANGE_SCAN_PARTITION_COUNT = 30;
  private static final long MIN_RETRY_DELAY_NANOS = Seconds.toNanos(0.1);

  private record Dashboard(String id, TableClient client, EventLoop loop) {}

  private final GroupContext context;
  private final DashboardGroup group;
  private final PartitionRange range;
  private final PartitionSampler partitions;
  private final ReadCall.Consistency consistency;
  private final BooleanSupplier isStopped;

  /** Versions that the group read as the head, by the millisecond in which the scan was sent. */
  private final NavigableMap<Long, Long> recentVersions = new ConcurrentSkipListMap<>();

  DashboardJob(
      GroupContext context,
      DashboardGroup group,
      ReadCall.Consistency consistency,
      BooleanSupplier isStopped) {
    this.context = context;
    this.group = group;
    this.range = group.getPartitions(context.table().group().partitionCount());
    this.partitions = new PartitionSampler(range, group.settings().partitionSkew());
    this.consistency = consistency;
    this.isStopped = isStopped;
  }

  void scheduleScans(
      String dashboardId, TableClient client, EventLoop loop, SplittableRandom random) {
    Dashboard dashboard = new Dashboard(dashboardId, client, loop);
    CallSchedule schedule =
        CallSchedule.drawSchedule(group, context.workload().durationS(), random);
    schedule.scheduleCalls(
        loop,
        0,
        callIndex -> {
          PlanKind kind = drawKind(random);
          CallSample sample =
              context
                  .measurements()
                  .startCall(
                      context.groupIndex(),
                      kind == PlanKind.PARTITION
                          ? CallSample.Kind.PARTITION_PLAN
                          : CallSample.Kind.OTHER_PLAN,
                      schedule.getCallNanos(callIndex));
          planScan(
              dashboard,
              drawQuery(kind, random),
              kind == PlanKind.TIME_TRAVEL ? random.nextDouble() : null,
              sample);
        });
  }

  /**
   * @param ageFraction for time travel, the version's age as a fraction of half the retention
   */
  private void planScan(
      Dashboard dashboard, FileQuery query, @Nullable Double ageFraction, CallSample sample) {
    EventLoop loop = dashboard.loop();
    long sentNanos = loop.getNanos();
    OptionalLong version =
        ageFraction == null ? OptionalLong.empty() : findRecentVersion(sentNanos, ageFraction);
    var unused =
        Futures.callOperation(() -> dashboard.client().planScan(query, version))
            .whenComplete(
                (answer, failure) -> {
                  long answeredNanos = loop.getNanos();
                  if (isStopped.getAsBoolean()) {
                    return;
                  }
                  if (failure != null) {
                    context.measurements().recordError("plan", failure);
                    long delayNanos =
                        Math.max(MIN_RETRY_DELAY_NANOS, (answeredNanos - sample.dueNanos) / 4);
                    loop.scheduleAt(
                        answeredNanos + delayNanos,
                        () -> planScan(dashboard, query, ageFraction, sample));
                    return;
                  }
                  ReadCall.Consistency mode =
                      version.isPresent() ? ReadCall.Consistency.TIME_TRAVEL : consistency;
                  // A queue of small answers would cost more than their digests.
                  Executor digester =
                      sample.kind == CallSample.Kind.PARTITION_PLAN
                          ? Runnable::run
                          : context.digesters();
                  digester.execute(
                      () ->
                          recordScan(
                              new ReadCall(
                                  dashboard.id(),
                                  mode,
                                  query,
                                  sentNanos,
                                  answeredNanos,
                                  version.orElse(answer.version()),
                                  answer.digestSupplier().get()),
                              sample));
                });
  }

  private void recordScan(ReadCall scan, CallSample sample) {
    context.table().history().recordRead(scan);
    if (scan.files() != null) {
      sample.finishedNanos = scan.answeredNanos();
    }
    if (scan.consistency() != ReadCall.Consistency.TIME_TRAVEL
        && group.predicateMix().containsKey(PlanKind.TIME_TRAVEL)) {
      recentVersions.put(scan.sentNanos() / 1_000_000, scan.version());
    }
  }

  /** Returns empty, which reads the head, if the group has seen no version recently enough. */
  private OptionalLong findRecentVersion(long nowNanos, double ageFraction) {
    long ageNanos = Seconds.toNanos(ageFraction * context.workload().cleanup().retentionS() / 2);
    Map.Entry<Long, Long> seen = recentVersions.ceilingEntry((nowNanos - ageNanos) / 1_000_000);
    return seen == null ? OptionalLong.empty() : OptionalLong.of(seen.getValue());
  }

  private PlanKind drawKind(SplittableRandom random) {
    double remainingWeight =
        random.nextDouble(
            group.predicateMix().values().stream().mapToDouble(Double::doubleValue).sum());
    PlanKind kind = PlanKind.PARTITION;
    for (Map.Entry<PlanKind, Double> weight : group.predicateMix().entrySet()) {
      if (remainingWeight >= 0 && weight.getValue() > 0) {
        kind = weight.getKey();
        remainingWeight -= weight.getValue();
      }
    }
    return kind;
  }

  private FileQuery drawQuery(PlanKind kind, SplittableRandom random) {
    int partition = partitions.drawPartition(random);
    return switch (kind) {
      case PARTITION, TIME_TRAVEL -> FileQuery.ofPartitions(partition, partition + 1);
      case RANGE_SCAN -> {
        int end = Math.min(range.end(), partition + RANGE_SCAN_PARTITION_COUNT);
        yield FileQuery.ofPartitions(
            Math.max(range.first(), end - RANGE_SCAN_PARTITION_COUNT), end);
      }
      case KEY_LOOKUP ->
          new FileQuery(
              List.of(range),
              KeyRange.ofKey(random.nextDouble(group.getKeys().first(), group.getKeys().end())));
      case FULL_SCAN -> FileQuery.ALL_FILES;
    };
  }
}
