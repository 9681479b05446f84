package io.tablelog.enginebench.worker;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;

/**
 * Finds where the calls of one process spend their wall time. Reading a stack stops all threads, so
 * it reads that of only one running call in each interval. Thread-safe.
 */
final class StackSampler {
  private static final Duration INTERVAL = Duration.ofMillis(50);
  private static final int FRAME_COUNT = 3;

  private final Map<Thread, Map<String, Long>> timesByThread = new ConcurrentHashMap<>();

  /** Runs until the process ends. */
  void sampleStacks() {
    long previousNanos = System.nanoTime();
    while (true) {
      Uninterruptibles.sleepUninterruptibly(INTERVAL);
      long elapsedMs = Duration.ofNanos(System.nanoTime() - previousNanos).toMillis();
      previousNanos = System.nanoTime();
      List<Map.Entry<Thread, Map<String, Long>>> calls = List.copyOf(timesByThread.entrySet());
      if (!calls.isEmpty()) {
        Map.Entry<Thread, Map<String, Long>> call =
            calls.get(ThreadLocalRandom.current().nextInt(calls.size()));
        Thread thread = call.getKey();
        String location = formatLocation(thread.getState(), thread.getStackTrace());
        call.getValue().merge(location, elapsedMs * calls.size(), Long::sum);
      }
    }
  }

  void startCall() {
    timesByThread.put(Thread.currentThread(), new ConcurrentHashMap<>());
  }

  /** Returns the estimated milliseconds of this thread's call, by location. */
  Map<String, Long> finishCall() {
    Map<String, Long> timesMs = timesByThread.remove(Thread.currentThread());
    return timesMs == null ? Map.of() : Map.copyOf(timesMs);
  }

  /** Names the state, and the innermost methods of Tablelog that do more than await a future. */
  static String formatLocation(Thread.State state, StackTraceElement[] stack) {
    String methods =
        Arrays.stream(stack)
            .filter(frame -> frame.getClassName().startsWith("io.tablelog."))
            .filter(frame -> !frame.getClassName().startsWith("io.tablelog.enginebench."))
            .map(
                frame ->
                    frame.getClassName().replaceFirst(".*\\.", "") + "." + frame.getMethodName())
            .filter(method -> !method.contains("$") && !method.contains(".await"))
            .distinct()
            .limit(FRAME_COUNT)
            .collect(Collectors.joining(" < "));
    return (state == Thread.State.RUNNABLE ? "running in " : "waiting in ")
        + (methods.isEmpty() ? "the application" : methods);
  }
}
