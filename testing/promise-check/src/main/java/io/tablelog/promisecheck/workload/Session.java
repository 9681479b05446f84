package io.tablelog.promisecheck.workload;

import io.tablelog.client.Catalog;
import io.tablelog.client.Table;
import io.tablelog.data.DataEngine;
import io.tablelog.promisecheck.history.Batch;
import io.tablelog.promisecheck.history.Recorder;
import io.tablelog.promisecheck.history.Request;
import io.tablelog.promisecheck.history.Request.RunTask;
import io.tablelog.promisecheck.history.Request.Task;
import io.tablelog.promisecheck.history.Response;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/** The state that the threads of one client process share. */
final class Session {
  private static final long BATCH_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

  final Catalog catalog;
  final Table table;
  final DataEngine engine;
  private final Recorder recorder;
  private final String process;
  private final long originNanos;
  private final AtomicLong lastPrivateBatchNumber = new AtomicLong();
  private final AtomicLong highestVersion = new AtomicLong(1);
  private volatile boolean finishing;

  /** {@code originNanos} is the start of the run, and is the same in all processes. */
  Session(
      Catalog catalog,
      Table table,
      DataEngine engine,
      Recorder recorder,
      String process,
      long originNanos) {
    this.catalog = catalog;
    this.table = table;
    this.engine = engine;
    this.recorder = recorder;
    this.process = process;
    this.originNanos = originNanos;
  }

  Response recordCall(Request request, Supplier<Response> action) {
    Response response =
        recorder.recordCall(
            request,
            () -> {
              try {
                return action.get();
              } catch (RuntimeException e) {
                return Conversions.toResponse(e);
              }
            });
    highestVersion.accumulateAndGet(response.version(), Math::max);
    return response;
  }

  /** Records that a step outside a recorded call failed, in an operation that began earlier. */
  Response recordFailure(long startNanos, RuntimeException failure) {
    Response response = Conversions.toResponse(failure);
    recorder.recordEndedCall(new RunTask(Task.PREPARE), startNanos, response);
    return response;
  }

  /** Returns the highest version that a call of this process has returned. */
  long getHighestVersion() {
    return highestVersion.get();
  }

  /** Returns a committed version, usually a recent one. */
  long chooseVersion(Random random) {
    return Math.max(1, getHighestVersion() - random.nextLong(1L << random.nextInt(10)));
  }

  /** Returns a batch that no other call uses. */
  Batch createPrivateBatch() {
    return new Batch(process, lastPrivateBatchNumber.incrementAndGet(), "");
  }

  /**
   * Returns a batch of a writer that all processes share. Its number usually follows the clock,
   * with gaps, so that processes race for it. Otherwise it is older: a rerun or a late batch.
   */
  Batch chooseSharedBatch(Random random, String writerId) {
    if (finishing) {
      return createPrivateBatch();
    }
    long newestNumber = 2 * ((System.nanoTime() - originNanos) / BATCH_INTERVAL_NANOS);
    long number =
        switch (random.nextInt(8)) {
          case 0 -> random.nextLong(newestNumber + 1);
          case 1 -> Math.max(0, newestNumber - random.nextInt(100));
          default -> newestNumber;
        };
    return new Batch(writerId, number, "");
  }

  /** Returns a shared batch of a stream. One stream has source ids, and sometimes a wrong one. */
  Batch chooseStreamBatch(Random random) {
    int streamIndex = random.nextInt(3);
    Batch batch = chooseSharedBatch(random, "stream-" + streamIndex);
    String sourceId = (random.nextInt(5) == 0 ? "other offsets " : "offsets ") + batch.number();
    return streamIndex == 0 ? new Batch(batch.writerId(), batch.number(), sourceId) : batch;
  }

  void startFinishing() {
    finishing = true;
  }

  boolean isFinishing() {
    return finishing;
  }
}
