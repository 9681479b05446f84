package io.tablelog.storage;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Shares a directory with processes that increment a counter by conditional replacement. */
@Timeout(300)
class LocalProcessesTest {
  private static final String KEY = "table/counter";

  private final List<Process> processes = new ArrayList<>();
  private ObjectStore store;

  /** Increments until its standard input has a byte, and then prints its number of increments. */
  static final class IncrementerMain {
    private IncrementerMain() {}

    public static void main(String[] arguments) throws IOException {
      try (ObjectStore store = new LocalObjectStore(Path.of(arguments[0]))) {
        long incrementCount = incrementCounter(store);
        System.out.println("started");
        while (System.in.available() == 0) {
          incrementCount += incrementCounter(store);
        }
        System.out.println(incrementCount);
      }
    }
  }

  @BeforeEach
  void startProcesses(@TempDir Path directory) throws IOException {
    store = new LocalObjectStore(directory);
    awaitResult(store.putObject(KEY, encodeNumber(0)));
    for (int index = 0; index < 2; index++) {
      Process process =
          new ProcessBuilder(
                  Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                  "-cp",
                  System.getProperty("java.class.path"),
                  IncrementerMain.class.getName(),
                  directory.toString())
              .redirectError(ProcessBuilder.Redirect.INHERIT)
              .start();
      processes.add(process);
      assertThat(process.inputReader(UTF_8).readLine()).isEqualTo("started");
    }
  }

  @AfterEach
  void stopProcesses() throws InterruptedException {
    for (Process process : processes) {
      process.destroyForcibly().waitFor();
    }
    store.close();
  }

  @Test
  void stoppedProcessesBlockNoOperationAndLoseNoUpdate() throws Exception {
    long expectedCount = 0;
    for (int round = 0; round < 200; round++) {
      sendSignal("STOP");
      awaitResult(store.putObject("table/data", encodeNumber(round)));
      assertThat(awaitResult(store.createIfAbsent("table/log/" + round, encodeNumber(round))))
          .isEqualTo(CreateResult.CREATED);
      awaitResult(store.deleteObjects(List.of("table/data")));
      expectedCount += incrementCounter(store);
      sendSignal("CONT");
    }
    assertThat(expectedCount).isPositive();
    for (Process process : processes) {
      process.getOutputStream().write(0);
      process.getOutputStream().flush();
      expectedCount += Long.parseLong(process.inputReader(UTF_8).readLine());
    }
    assertThat(readCounter()).hasValue(expectedCount);
  }

  @Test
  void conditionalReplacementsUndoNoOverwriteOrDeletion() {
    for (long round = 1; round <= 300; round++) {
      long value = round << Integer.SIZE;
      awaitResult(store.putObject(KEY, encodeNumber(value)));
      long incrementedValue;
      do {
        incrementedValue = readCounter().orElseThrow();
      } while (incrementedValue == value && processes.stream().allMatch(Process::isAlive));
      assertThat(incrementedValue).isGreaterThan(value);
      if (round % 2 == 0) {
        awaitResult(store.deleteObjects(List.of(KEY)));
        assertThat(readCounter()).isEmpty();
      }
    }
  }

  private void sendSignal(String signal) throws IOException, InterruptedException {
    for (Process process : processes) {
      String command = "kill -" + signal + " " + process.pid();
      assertThat(new ProcessBuilder("sh", "-c", command).start().waitFor()).isZero();
    }
  }

  private Optional<Long> readCounter() {
    return awaitResult(store.getObject(KEY)).map(LocalProcessesTest::decodeNumber);
  }

  /** Returns 1 if the counter was incremented, and 0 if it was absent or changed concurrently. */
  private static int incrementCounter(ObjectStore store) {
    Optional<StoredObject> counter = awaitResult(store.getObject(KEY));
    if (counter.isEmpty()) {
      return 0;
    }
    byte[] bytes = encodeNumber(decodeNumber(counter.get()) + 1);
    return awaitResult(store.replaceIfMatch(KEY, bytes, counter.get().etag())) ? 1 : 0;
  }

  private static <T> T awaitResult(CompletableFuture<T> operation) {
    return operation.orTimeout(30, TimeUnit.SECONDS).join();
  }

  private static byte[] encodeNumber(long number) {
    return Long.toString(number).getBytes(UTF_8);
  }

  private static long decodeNumber(StoredObject object) {
    return Long.parseLong(new String(object.bytes(), UTF_8));
  }
}
