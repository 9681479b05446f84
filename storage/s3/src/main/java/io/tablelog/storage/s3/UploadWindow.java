package io.tablelog.storage.s3;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/**
 * Limits the bytes being uploaded to what the link carries in half of an upload's timeout. Uploads
 * that share a slow link would otherwise time out together, and start again together. Others wait
 * in arrival order, before their timeouts start. Thread-safe.
 */
final class UploadWindow {
  private static final long MIN_BYTE_COUNT = 1 << 20;
  private static final long INITIAL_BYTE_COUNT = 8 << 20;
  private static final long MAX_BYTE_COUNT = 4L << 30;

  /** One request with a body. Its mutable fields are guarded by the window. */
  static final class Upload {
    /** Completes when the request may be sent. */
    final CompletableFuture<Void> admission = new CompletableFuture<>();

    private final int byteCount;
    private final Duration timeout;
    private long startNanos;
    private long deliveredByteCountAtStart;

    /** The most bytes that the link must carry until this upload ends, if shares are equal. */
    private long sharedByteCount;

    private Upload(int byteCount, Duration timeout) {
      this.byteCount = byteCount;
      this.timeout = timeout;
    }
  }

  private final LongSupplier nanoTime;
  private final Queue<Upload> waiting = new ArrayDeque<>();
  private final Set<Upload> running = new HashSet<>();
  private long runningByteCount;
  private long deliveredByteCount;
  private long maxByteCount = INITIAL_BYTE_COUNT;

  UploadWindow(LongSupplier nanoTime) {
    this.nanoTime = nanoTime;
  }

  /** Queues an upload. The caller waits for its admission, and then must finish it. */
  synchronized Upload enqueueUpload(int byteCount, Duration timeout) {
    Upload upload = new Upload(byteCount, timeout);
    waiting.add(upload);
    admitUploads();
    return upload;
  }

  synchronized void finishUpload(Upload upload, boolean hasSucceeded) {
    running.remove(upload);
    runningByteCount -= upload.byteCount;
    deliveredByteCount += hasSucceeded ? upload.byteCount : 0;
    maxByteCount =
        Math.max(MIN_BYTE_COUNT, Math.min(computeLimit(upload, hasSucceeded), MAX_BYTE_COUNT));
    admitUploads();
  }

  private long computeLimit(Upload upload, boolean hasSucceeded) {
    double allowedNanos = upload.timeout.toNanos() / 2.0;
    long elapsedNanos = Math.max(1, nanoTime.getAsLong() - upload.startNanos);
    // Only finished uploads prove the link's rate, because the others may have sent nothing.
    long provenByteCount =
        Math.min(upload.sharedByteCount, deliveredByteCount - upload.deliveredByteCountAtStart);
    long carriedByteCount = (long) (provenByteCount * allowedNanos / elapsedNanos);
    boolean wasSlow = elapsedNanos > allowedNanos;
    boolean hadMinimalLoad = upload.sharedByteCount <= Math.max(MIN_BYTE_COUNT, upload.byteCount);
    if (wasSlow && (hasSucceeded || !hadMinimalLoad)) {
      return Math.min(maxByteCount, carriedByteCount);
    }
    if (hasSucceeded) {
      return Math.max(maxByteCount, carriedByteCount);
    }
    // The load did not cause this failure. In an outage, uploads must not fail one at a time.
    return wasSlow ? MAX_BYTE_COUNT : maxByteCount + upload.byteCount;
  }

  private void admitUploads() {
    while (!waiting.isEmpty()
        && (running.isEmpty() || runningByteCount + waiting.element().byteCount <= maxByteCount)) {
      Upload next = waiting.remove();
      next.startNanos = nanoTime.getAsLong();
      next.deliveredByteCountAtStart = deliveredByteCount;
      running.add(next);
      runningByteCount += next.byteCount;
      next.admission.complete(null);
    }
    for (Upload upload : running) {
      long sharedByteCount = Math.min(runningByteCount, (long) upload.byteCount * running.size());
      upload.sharedByteCount = Math.max(upload.sharedByteCount, sharedByteCount);
    }
  }
}
