package io.tablelog.simulator.linearizability;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tablelog.simulator.S3TestClient;
import io.tablelog.simulator.S3TestClient.Result;
import io.tablelog.simulator.object.ContentWriter;
import java.io.UncheckedIOException;
import java.net.ConnectException;
import java.net.URI;
import java.time.Duration;
import java.util.HexFormat;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Clients that race on a few keys and record every call. */
final class RecordingWorkload {
  private static final int ACTIVE_KEY_COUNT = 4;
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(2);

  // Keys are replaced at these limits, which bound the checker's search.
  private static final int MAX_CALLS_PER_KEY = 40;
  private static final int MAX_UNKNOWN_CALLS_PER_KEY = 3;

  private final Map<String, Queue<Call>> histories = new ConcurrentHashMap<>();
  private final AtomicLongArray generations = new AtomicLongArray(ACTIVE_KEY_COUNT);
  private final AtomicLong writeCount = new AtomicLong();
  private volatile boolean isStopped;

  Map<String, Queue<Call>> getHistories() {
    return histories;
  }

  /** Returns the number of acknowledged writes so far. */
  long getWriteCount() {
    return writeCount.get();
  }

  void stopClients() {
    isStopped = true;
  }

  /** A client stays with one node, so the clients of healthy nodes keep up the load in a fault. */
  void runClient(URI endpoint, Random random) {
    S3TestClient client = new S3TestClient(endpoint, CALL_TIMEOUT);
    while (!isStopped) {
      int slot = random.nextInt(ACTIVE_KEY_COUNT);
      long generation = getGeneration(slot);
      if (generation > 0 && random.nextInt(10) == 0) {
        recordRead(client, formatKey(slot, random.nextLong(generation)));
        continue;
      }
      String key = formatKey(slot, generation);
      switch (random.nextInt(11)) {
        case 0, 1, 2 -> recordPut(client, key, Call.ABSENT, random);
        case 3 -> recordPut(client, key, null, random);
        case 4 -> recordRead(client, key).ifPresent(value -> recordPut(client, key, value, random));
        case 5 -> recordWrite(key, Call.ABSENT, null, () -> client.deleteObject(key));
        case 7 -> recordWrite(key, Call.ABSENT, null, () -> deleteInBatch(client, key, random));
        case 6 -> recordListing(client, key);
        default -> recordRead(client, key);
      }
    }
  }

  /** Reads a key; returns nothing if the read fails, which constrains no history. */
  @CanIgnoreReturnValue
  Optional<String> recordRead(S3TestClient client, String key) {
    return recordQuery(
        key,
        () -> client.getObject(key),
        result -> result.status() == 404 ? Call.ABSENT : computeEtag(result.body()));
  }

  /**
   * Deletes a key with others that concurrent batches share, and reports any failed key as a 500.
   */
  private static Result deleteInBatch(S3TestClient client, String key, Random random) {
    Stream<String> otherKeys =
        random.ints(random.nextInt(24), 0, 5000).mapToObj(index -> "other-" + index);
    Result result = client.deleteObjects(Stream.concat(Stream.of(key), otherKeys).toList());
    return result.findElements("Code").isEmpty()
        ? result
        : new Result(500, result.headers(), result.body());
  }

  private void recordListing(S3TestClient client, String key) {
    var unused =
        recordQuery(
            key,
            () -> client.getObject("?list-type=2&prefix=" + key),
            result -> Iterables.getOnlyElement(result.findElements("ETag"), Call.ABSENT));
  }

  private Optional<String> recordQuery(
      String key, Supplier<Result> request, Function<Result, String> parser) {
    long startNanos = System.nanoTime();
    try {
      Result result = request.get();
      if (result.status() >= 500) {
        return Optional.empty();
      }
      assertThat(result.status()).isIn(200, 404);
      String value = parser.apply(result);
      getHistory(key).add(new Call(Call.Outcome.READ, value, null, startNanos, System.nanoTime()));
      return Optional.of(value);
    } catch (UncheckedIOException e) {
      return Optional.empty();
    }
  }

  private void recordPut(S3TestClient client, String key, String expectedValue, Random random) {
    byte[] content = new byte[random.nextInt(200) == 0 ? 300_000 : 16];
    random.nextBytes(content);
    String[] headers =
        expectedValue == null
            ? new String[0]
            : expectedValue.equals(Call.ABSENT)
                ? new String[] {"If-None-Match", "*"}
                : new String[] {"If-Match", expectedValue};
    recordWrite(
        key, computeEtag(content), expectedValue, () -> client.putBytes(key, content, headers));
  }

  private void recordWrite(
      String key, String value, String expectedValue, Supplier<Result> request) {
    long startNanos = System.nanoTime();
    int status = 500;
    try {
      status = request.get().status();
    } catch (UncheckedIOException e) {
      if (e.getCause() instanceof ConnectException) {
        Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(20));
        return;
      }
    }
    assertThat(status).isIn(200, 204, 404, 412, 500, 503);
    Call.Outcome outcome =
        status < 300
            ? Call.Outcome.WRITTEN
            : status < 500 ? Call.Outcome.REFUSED : Call.Outcome.UNKNOWN;
    long endNanos = outcome == Call.Outcome.UNKNOWN ? Long.MAX_VALUE : System.nanoTime();
    getHistory(key).add(new Call(outcome, value, expectedValue, startNanos, endNanos));
    if (outcome == Call.Outcome.WRITTEN) {
      writeCount.incrementAndGet();
    }
  }

  private long getGeneration(int slot) {
    long generation = generations.get(slot);
    Queue<Call> history = getHistory(formatKey(slot, generation));
    long unknownCount =
        history.stream().filter(call -> call.outcome() == Call.Outcome.UNKNOWN).count();
    if (history.size() >= MAX_CALLS_PER_KEY || unknownCount >= MAX_UNKNOWN_CALLS_PER_KEY) {
      generations.compareAndSet(slot, generation, generation + 1);
    }
    return generations.get(slot);
  }

  private Queue<Call> getHistory(String key) {
    return histories.computeIfAbsent(key, unused -> new ConcurrentLinkedQueue<>());
  }

  private static String formatKey(int slot, long generation) {
    return "key-" + slot + "-" + generation + ".";
  }

  private static String computeEtag(byte[] content) {
    return '"' + HexFormat.of().formatHex(ContentWriter.createMd5().digest(content)) + '"';
  }
}
