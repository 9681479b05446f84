package io.tablelog.verification;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** The single thread, virtual clock and random source of one simulation. */
final class EventLoop {
  private static final Instant START_TIME = Instant.parse("2030-01-01T00:00:00.5Z");
  private static final Duration AWAIT_TIMEOUT = Duration.ofMinutes(10);
  private static final long MAX_EVENT_COUNT = 20_000_000;
  private static final boolean TRACING = Boolean.getBoolean("simulation.trace");

  private record Event(long timeNanos, long number, Runnable task) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      int order = Long.compare(timeNanos, other.timeNanos);
      return order != 0 ? order : Long.compare(number, other.number);
    }
  }

  final SplittableRandom random;
  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private long nowNanos;
  private long eventCount;
  private long traceHash;
  private AssertionError violation;

  EventLoop(long seed) {
    random = new SplittableRandom(seed);
  }

  long getNanoTime() {
    return nowNanos;
  }

  Instant getTrueTime() {
    return START_TIME.plusNanos(nowNanos);
  }

  long getEventCount() {
    return eventCount;
  }

  /** Returns a hash of the time and order of all events so far. */
  long getTraceHash() {
    return traceHash;
  }

  boolean drawChance(double probability) {
    return probability > 0 && random.nextDouble() < probability;
  }

  Duration drawDuration(Duration limit) {
    return Duration.ofNanos(random.nextLong(limit.toNanos() + 1));
  }

  <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  void scheduleTask(Duration delay, Runnable task) {
    scheduleNanos(delay.toNanos(), task);
  }

  void scheduleNanos(long delayNanos, Runnable task) {
    events.add(new Event(nowNanos + Math.max(0, delayNanos), eventCount++, task));
  }

  /** Prints {@code message} when the system property {@code simulation.trace} is true. */
  void traceEvent(Supplier<String> message) {
    if (TRACING) {
      System.out.printf("%10.3f %s%n", nowNanos / 1e9, message.get());
    }
  }

  /** Ends the simulation after this event unless {@code holds}. A future cannot swallow this. */
  void checkInvariant(boolean holds, String invariant, Object... details) {
    if (!holds) {
      reportViolation(invariant + " " + List.of(details), null);
    }
  }

  void reportViolation(String message, Throwable cause) {
    if (violation == null) {
      violation = new AssertionError("%s (at %.3f s)".formatted(message, nowNanos / 1e9), cause);
    }
  }

  void advanceTime(Duration duration) {
    boolean[] elapsed = {false};
    scheduleTask(duration, () -> elapsed[0] = true);
    runUntil(() -> elapsed[0], duration);
  }

  /** Runs events until {@code future} completes, and joins it. */
  <T> T awaitResult(CompletableFuture<T> future) {
    runUntil(future::isDone, AWAIT_TIMEOUT);
    return future.join();
  }

  void runUntil(BooleanSupplier condition, Duration timeout) {
    long deadlineNanos = nowNanos + timeout.toNanos();
    while (violation == null && !condition.getAsBoolean()) {
      Event event = events.poll();
      if (event == null || event.timeNanos() > deadlineNanos || eventCount > MAX_EVENT_COUNT) {
        reportViolation("progress: not finished within " + timeout, null);
        break;
      }
      nowNanos = event.timeNanos();
      traceHash = traceHash * 31 + nowNanos + event.number();
      event.task().run();
    }
    if (violation != null) {
      throw violation;
    }
  }
}
