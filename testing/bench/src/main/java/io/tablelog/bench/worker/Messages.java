package io.tablelog.bench.worker;

import io.tablelog.bench.history.CommitAttempt;
import io.tablelog.bench.history.ReadCall;
import io.tablelog.bench.load.CallSample;
import io.tablelog.bench.load.ClientShare;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The messages between a coordinator and a worker, in the order in which they are sent. They hold
 * no credentials, and a worker contacts only the warehouse and the servers of its own options.
 */
final class Messages {
  private Messages() {}

  /** From the worker: the kinds of client that it offers, and the system that they would use. */
  record Registration(Set<String> kinds, String warehouse, List<String> servers) {}

  /** To the worker. {@code tables} are in the order of the workload. */
  record Assignment(RunDescription run, List<AssignedTable> tables, ClientShare share) {}

  record AssignedTable(String name, long preloadVersion) {}

  /** From the worker: its clock. The first reading also means that its clients are connected. */
  record ClockReading(long nanos) {}

  /**
   * To the worker: a request for another {@link ClockReading}, or the end of the readings.
   *
   * @param offsetNanos null in a request; at the end, what the worker must add to its clock
   */
  record ClockRequest(@Nullable Long offsetNanos) {}

  /** From the worker, after the run and a second series of clock readings. */
  record Result(
      List<TableCalls> tables,
      Collection<CallSample> samples,
      Map<String, Long> errorCounts,
      List<Long> timerLagNanos) {}

  record TableCalls(Collection<CommitAttempt> attempts, Collection<ReadCall> reads) {}
}
