package io.tablelog.bench.report;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.tablelog.bench.load.CallSample;
import io.tablelog.bench.workload.Fault;
import io.tablelog.bench.workload.Seconds;
import io.tablelog.bench.workload.Workload;
import java.util.List;

/** Divides a run into warm-up, the windows of its faults, and the steady state. */
final class RunPhases {
  /** A call that was due this shortly before a fault, and still pending, belongs to the fault. */
  private static final long IN_FLIGHT_NANOS = Seconds.toNanos(1);

  private final Workload workload;
  private final List<Fault> infrastructureFaults;
  private final RangeSet<Double> steadyTimes = TreeRangeSet.create();

  RunPhases(Workload workload) {
    this.workload = workload;
    infrastructureFaults = workload.faults().stream().filter(Fault::affectsInfrastructure).toList();
    steadyTimes.add(Range.closedOpen(workload.warmupS(), workload.durationS()));
    infrastructureFaults.forEach(fault -> steadyTimes.remove(getWindow(fault)));
  }

  boolean isSteady(CallSample call) {
    return steadyTimes.contains(call.dueNanos / 1e9)
        && infrastructureFaults.stream().noneMatch(fault -> isDuringFault(call, fault));
  }

  boolean isDuringFault(CallSample call, Fault fault) {
    long startNanos = Seconds.toNanos(fault.startS());
    return getWindow(fault).contains(call.dueNanos / 1e9)
        || (call.dueNanos < startNanos
            && call.dueNanos >= startNanos - IN_FLIGHT_NANOS
            && call.finishedNanos > startNanos);
  }

  /** Returns the length of the steady state between {@code startS} and {@code endS}. */
  double getSteadyDurationS(double startS, double endS) {
    return steadyTimes
        .subRangeSet(Range.closedOpen(startS, Math.max(startS, endS)))
        .asRanges()
        .stream()
        .mapToDouble(range -> range.upperEndpoint() - range.lowerEndpoint())
        .sum();
  }

  double getWindowDurationS(Fault fault) {
    return Math.min(getWindow(fault).upperEndpoint(), workload.durationS()) - fault.startS();
  }

  private static Range<Double> getWindow(Fault fault) {
    return Range.closedOpen(fault.startS(), fault.startS() + fault.durationS() + Workload.GRACE_S);
  }
}
