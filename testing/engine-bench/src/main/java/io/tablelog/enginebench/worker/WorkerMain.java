package io.tablelog.enginebench.worker;

import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** The other end of a {@link WorkerProcess}. */
public final class WorkerMain {
  /** How long calls may still finish after the last one was due. */
  private static final Duration GRACE_PERIOD = Duration.ofMinutes(2);

  private WorkerMain() {}

  public static void main(String[] arguments) {
    // An engine's threads would keep the process alive.
    try {
      runAssignment();
      Runtime.getRuntime().halt(0);
    } catch (Exception | LinkageError failure) {
      failure.printStackTrace();
      Runtime.getRuntime().halt(1);
    }
  }

  private static void runAssignment() throws Exception {
    ObjectOutputStream output = new ObjectOutputStream(System.out);
    output.flush();
    System.setOut(System.err);
    ObjectInputStream input = new ObjectInputStream(System.in);
    List<Consumer<Recorder>> tasks = ((Assignment) input.readObject()).prepareTasks();
    output.writeBoolean(true);
    output.flush();

    Instant start = (Instant) input.readObject();
    Duration duration = (Duration) input.readObject();
    Recorder recorder = new Recorder(start, duration);
    ExecutorService threads = Executors.newCachedThreadPool();
    tasks.forEach(task -> threads.execute(() -> task.accept(recorder)));
    threads.shutdown();
    threads.awaitTermination(duration.plus(GRACE_PERIOD).toMillis(), TimeUnit.MILLISECONDS);
    output.writeObject(recorder.listSamples().toArray(Sample[]::new));
    output.flush();
  }
}
