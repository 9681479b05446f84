package io.tablelog.bench.load;

import io.tablelog.bench.workload.ClientGroup;
import io.tablelog.bench.workload.Seconds;
import java.util.SplittableRandom;
import java.util.function.IntConsumer;

/** The times of one client's calls. */
record CallSchedule(double firstS, double intervalS, double endS) {
  static CallSchedule drawSchedule(
      ClientGroup group, double runDurationS, SplittableRandom random) {
    return new CallSchedule(
        group.settings().startS() + random.nextDouble() * group.settings().phaseSpreadS(),
        group.getIntervalS(),
        group.getEndS(runDurationS));
  }

  boolean hasCall(int callIndex) {
    return getCallS(callIndex) < endS;
  }

  long getCallNanos(int callIndex) {
    return Seconds.toNanos(getCallS(callIndex));
  }

  /**
   * Passes each call's index to {@code action} on {@code loop}, {@code leadNanos} before it is due.
   */
  void scheduleCalls(EventLoop loop, long leadNanos, IntConsumer action) {
    scheduleFrom(0, loop, leadNanos, action);
  }

  private void scheduleFrom(int callIndex, EventLoop loop, long leadNanos, IntConsumer action) {
    if (hasCall(callIndex)) {
      loop.scheduleAt(
          getCallNanos(callIndex) - leadNanos,
          () -> {
            scheduleFrom(callIndex + 1, loop, leadNanos, action);
            action.accept(callIndex);
          });
    }
  }

  private double getCallS(int callIndex) {
    return callIndex == 0 ? firstS : firstS + callIndex * intervalS;
  }
}
