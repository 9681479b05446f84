package io.tablelog.bench.worker;

import com.google.common.collect.Streams;
import com.google.common.primitives.Longs;
import io.tablelog.bench.load.LoadedTable;
import io.tablelog.bench.load.Measurements;
import io.tablelog.bench.load.RunClock;
import java.io.IOException;
import java.util.List;

/** The coordinator's side of the exchange with one {@link Worker}. */
record WorkerConnection(MessageChannel channel, Messages.Registration registration) {
  private static final int CLOCK_READING_COUNT = 20;

  /** Returns when the worker has connected its clients. */
  void assignClients(Messages.Assignment assignment) throws IOException {
    channel.sendMessage(assignment);
    channel.receiveMessage(Messages.ClockReading.class);
  }

  /** Starts the worker's clients, waits for their end, and merges what they recorded. */
  void runClients(RunClock clock, List<LoadedTable> tables, Measurements measurements)
      throws IOException {
    ClockOffset initialOffset = measureOffset(clock);
    long correctionNanos = initialOffset.getMidpointNanos();
    channel.sendMessage(new Messages.ClockRequest(correctionNanos));

    channel.receiveMessage(Messages.ClockReading.class);
    // Clocks drift at a steady rate, so the error is largest at one end of the run.
    long errorNanos =
        Math.max(
            initialOffset.getMaxErrorNanos(correctionNanos),
            measureOffset(clock).getMaxErrorNanos(0));
    channel.sendMessage(new Messages.ClockRequest(0L));

    Messages.Result result = channel.receiveMessage(Messages.Result.class);
    Streams.forEachPair(
        tables.stream(),
        result.tables().stream(),
        (table, calls) -> table.history().mergeCalls(calls.attempts(), calls.reads(), errorNanos));
    measurements.mergeCalls(result.samples(), result.errorCounts(), errorNanos);
    measurements.recordTimerLags(Longs.toArray(result.timerLagNanos()));
  }

  private ClockOffset measureOffset(RunClock clock) throws IOException {
    ClockOffset offset = ClockOffset.UNKNOWN;
    for (int index = 0; index < CLOCK_READING_COUNT; index++) {
      long sentNanos = clock.getNanos();
      channel.sendMessage(new Messages.ClockRequest(null));
      long readingNanos = channel.receiveMessage(Messages.ClockReading.class).nanos();
      offset = offset.addReading(sentNanos, readingNanos, clock.getNanos());
    }
    return offset;
  }
}
