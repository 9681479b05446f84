package io.tablelog.enginebench.worker;

import io.tablelog.enginebench.workload.Settings;
import java.io.IOException;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The other end of a {@link WorkerProcess}. */
public final class WorkerMain {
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
    Settings settings = (Settings) input.readObject();
    Set<Sample.CallId> acknowledgedCalls = Set.of((Sample.CallId[]) input.readObject());
    Recorder recorder =
        new Recorder(
            start, settings.duration(), acknowledgedCalls, sample -> sendSample(output, sample));
    ExecutorService threads = Executors.newCachedThreadPool();
    tasks.forEach(task -> threads.execute(() -> task.accept(recorder)));
    threads.shutdown();
    new Thread(recorder::measureTimerLag).start();
    new Thread(recorder::sampleStacks).start();
    Duration timeout =
        settings.duration().plus(settings.gracePeriod()).minus(recorder.getElapsedTime());
    threads.awaitTermination(timeout.toMillis(), TimeUnit.MILLISECONDS);
    sendSample(output, null);
    // The parent reads this process's processor time before it ends the process.
    System.in.transferTo(OutputStream.nullOutputStream());
  }

  /** Sends a sample at once, so that a kill does not lose it. Null ends the samples. */
  private static synchronized void sendSample(ObjectOutputStream output, @Nullable Sample sample) {
    try {
      output.writeObject(sample);
      output.flush();
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
  }
}
