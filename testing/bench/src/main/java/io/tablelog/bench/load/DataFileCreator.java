package io.tablelog.bench.load;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/** Creates empty data files, combining concurrent requests into bulk calls. */
final class DataFileCreator {
  private static final int MAX_KEYS_PER_CALL = 20_000;
  private static final long CALL_INTERVAL_MS = 10;
  private static final int MAX_ATTEMPT_COUNT = 60;
  private static final Duration RETRY_DELAY = Duration.ofMillis(500);

  private record Request(List<String> keys, CompletableFuture<Void> created) {}

  private final BlockingQueue<Request> requests = new LinkedBlockingQueue<>();

  /** Without a limit, an outage would leave a hundred retrying calls for each of its seconds. */
  private final Semaphore callPermits = new Semaphore(4);

  private final Consumer<List<String>> createObjects;
  private final Executor executor;

  /**
   * @param createObjects creates the objects with the given warehouse keys, and blocks meanwhile
   */
  DataFileCreator(Consumer<List<String>> createObjects, Executor executor) {
    this.createObjects = createObjects;
    this.executor = executor;
    executor.execute(this::dispatchRequests);
  }

  CompletableFuture<Void> createFiles(List<String> keys) {
    Request request = new Request(keys, new CompletableFuture<>());
    requests.add(request);
    return request.created();
  }

  private void dispatchRequests() {
    try {
      while (true) {
        callPermits.acquire();
        List<Request> combined = new ArrayList<>();
        List<String> keys = new ArrayList<>();
        for (Request next = requests.take();
            next != null;
            next = keys.size() < MAX_KEYS_PER_CALL ? requests.poll() : null) {
          combined.add(next);
          keys.addAll(next.keys());
        }
        executor.execute(
            () -> {
              createCombined(keys, combined);
              callPermits.release();
            });
        Thread.sleep(CALL_INTERVAL_MS);
      }
    } catch (InterruptedException stopped) {
      Thread.currentThread().interrupt();
    }
  }

  /** Retries as an upload does, so that a short outage does not restart a whole merge. */
  private void createCombined(List<String> keys, List<Request> combined) {
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        createObjects.accept(keys);
        combined.forEach(request -> request.created().complete(null));
        return;
      } catch (RuntimeException failure) {
        if (attemptCount == MAX_ATTEMPT_COUNT) {
          combined.forEach(request -> request.created().completeExceptionally(failure));
          return;
        }
        LockSupport.parkNanos(RETRY_DELAY.toNanos());
      }
    }
  }
}
