package io.tablelog.server.sequencing;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Comparators;
import io.tablelog.client.Catalog;
import io.tablelog.client.internal.sequencing.SequencerClient;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.core.service.ServiceException;
import io.tablelog.protocol.BatchRequest;
import io.tablelog.protocol.BatchResponse;
import io.tablelog.sequencer.SequencerService;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Passes batches to a sequencer, and tells their clients why one waits: for a reservation or a slow
 * sequencer, which extends its timeout, or for the store, which moves it to the next server. The
 * batch stays queued in either case, and a later copy joins it. Thread-safe.
 */
final class PendingBatches implements AutoCloseable {
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(1);
  private static final String OUTAGE = "The sequencer cannot reach the store";

  private final Catalog catalog;
  private final SequencerService service;
  private final Scheduler scheduler;
  private final StorageWatchdog storage;
  private final long maxByteCount;

  /** Unlike the listener's admission, this includes the batches whose calls have ended. */
  private final AtomicLong queuedByteCount = new AtomicLong();

  PendingBatches(
      Catalog catalog, SequencerService service, Scheduler scheduler, long maxByteCount) {
    this.catalog = catalog;
    this.service = service;
    this.scheduler = scheduler;
    this.maxByteCount = maxByteCount;
    this.storage = new StorageWatchdog(catalog.getObjectStore(), scheduler);
  }

  /** Throws a {@link ServiceException} if the queued batches take all of their memory. */
  CompletableFuture<BatchResponse> submitBatch(BatchRequest request) {
    boolean isNew = !service.isPending(request);
    if (isNew && storage.hasOutage()) {
      return completedFuture(BatchResponse.newBuilder().setUnavailable(OUTAGE).build());
    }
    if (isNew && queuedByteCount.get() > maxByteCount) {
      throw new ServiceException(
          ServiceException.Code.OVERLOADED,
          "The sequencer's queued batches exceed maxByteCount=" + maxByteCount);
    }
    long byteCount = isNew ? SequencerService.estimateHeapBytes(request) : 0;
    CompletableFuture<BatchResponse> outcome = service.submitBatch(request);
    queuedByteCount.addAndGet(byteCount);
    CompletableFuture<BatchResponse> answer =
        outcome
            .whenComplete(
                (response, failure) -> {
                  queuedByteCount.addAndGet(-byteCount);
                  if (response != null && response.hasResult()) {
                    storage.recordCommit();
                  }
                })
            .copy();
    scheduleCheck(
        new Call(
            request,
            Duration.ofMillis(Integer.toUnsignedLong(request.getDelayReportMs())),
            scheduler.getNanoTime(),
            answer));
    return answer;
  }

  @Override
  public void close() {
    storage.close();
  }

  /** {@code delayReportTime} is zero for a client that takes no report of a delay. */
  private record Call(
      BatchRequest request,
      Duration delayReportTime,
      long arrivalNanos,
      CompletableFuture<BatchResponse> answer) {}

  private void scheduleCheck(Call call) {
    scheduler.scheduleTask(
        call.delayReportTime().isZero()
            ? CHECK_INTERVAL
            : Comparators.min(
                CHECK_INTERVAL,
                Comparators.max(call.delayReportTime(), CHECK_INTERVAL.dividedBy(10))),
        () -> checkCall(call));
  }

  /** A batch that timed out here would be sent again, and its old copy would cost a round. */
  private boolean isProgressing(Call call) {
    // A step counts for a whole timeout, of which the time until the report is one half.
    return service.hasProgressSince(
            call.request(), call.arrivalNanos() - call.delayReportTime().toNanos())
        || SequencerClient.hasReservationDelaySince(
            catalog, call.request().getTable(), call.arrivalNanos());
  }

  private void checkCall(Call call) {
    if (call.answer().isDone()) {
      return;
    }
    if (storage.hasOutage()) {
      call.answer().complete(BatchResponse.newBuilder().setUndecided(OUTAGE).build());
    } else if (!call.delayReportTime().isZero()
        && scheduler.getNanoTime() - call.arrivalNanos() >= call.delayReportTime().toNanos()
        && isProgressing(call)) {
      call.answer().complete(BatchResponse.newBuilder().setDelayed(true).build());
    } else {
      storage.startProbing();
      scheduleCheck(call);
    }
  }
}
