package io.tablelog.enginebench.worker;

import io.tablelog.enginebench.worker.Sample.CallId;
import io.tablelog.enginebench.workload.Settings;
import java.io.IOException;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A JVM that runs one assignment. Messages are serialized objects on its standard streams. */
public final class WorkerProcess implements AutoCloseable {
  private record Outage(long startOffsetMs, long endOffsetMs) {}

  private final Assignment assignment;
  private final ProcessBuilder builder;
  private final Path logFile;
  private final Map<CallId, Sample> samples = new HashMap<>();
  private final List<Outage> outages = new ArrayList<>();
  private Process process;
  private ObjectOutputStream requests;
  private ObjectInputStream responses;
  private Thread sampleReader;
  private boolean hasFinished;

  /** Starts a JVM with this one's options, which keeps its files in {@code directory}. */
  public WorkerProcess(
      Assignment assignment, String classPath, Map<String, String> environment, Path directory)
      throws IOException {
    this.assignment = assignment;
    logFile = Files.createDirectories(directory).resolve("worker.log");
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
    command.add("-Xmx" + assignment.getHeapGibibytes() + "g");
    command.addAll(List.of("-Xlog:disable", "-Djava.io.tmpdir=" + directory));
    command.addAll(List.of("-cp", classPath, WorkerMain.class.getName()));
    builder =
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectError(ProcessBuilder.Redirect.appendTo(logFile.toFile()));
    builder.environment().putAll(environment);
    startProcess();
  }

  private void startProcess() throws IOException {
    process = builder.start();
    requests = new ObjectOutputStream(process.getOutputStream());
    requests.writeObject(assignment);
    requests.flush();
    responses = new ObjectInputStream(process.getInputStream());
    sampleReader = new Thread(this::collectSamples);
  }

  /** Returns when the assignment's tasks are prepared. */
  public void waitUntilReady() throws IOException {
    try {
      responses.readBoolean();
    } catch (IOException failure) {
      throw new IOException("A worker did not start; see " + logFile, failure);
    }
  }

  public void startTasks(Instant start, Settings settings) throws IOException {
    requests.writeObject(start);
    requests.writeObject(settings);
    requests.writeObject(
        samples.values().stream()
            .filter(Sample::isSuccessful)
            .map(Sample::getCallId)
            .toArray(CallId[]::new));
    requests.flush();
    sampleReader.start();
  }

  /** After {@link #close}, starts a new JVM, which reruns every unacknowledged batch. */
  public void restartTasks(Instant start, Settings settings)
      throws IOException, InterruptedException {
    sampleReader.join();
    startProcess();
    waitUntilReady();
    startTasks(start, settings);
  }

  /** Waits for the end of the run. An early exit of the process is a failed sample. */
  public List<Sample> readSamples() throws InterruptedException {
    sampleReader.join();
    List<Sample> result = new ArrayList<>(samples.values());
    result.replaceAll(
        sample -> overlapsOutage(sample) ? sample.withGroup("faulted_" + sample.group()) : sample);
    if (!hasFinished) {
      String error = "A worker exited early; see " + logFile;
      result.add(Sample.ofFailure("worker", "worker", 0, Duration.ZERO, error));
    }
    return result;
  }

  /** Moves the calls that waited for this process's own outage to separate groups. */
  public void recordOutage(long startOffsetMs, long endOffsetMs) {
    outages.add(new Outage(startOffsetMs, endOffsetMs));
  }

  private boolean overlapsOutage(Sample sample) {
    return outages.stream()
        .anyMatch(outage -> sample.overlapsInterval(outage.startOffsetMs(), outage.endOffsetMs()));
  }

  private void collectSamples() {
    try {
      while (responses.readObject() instanceof Sample sample) {
        samples.put(sample.getCallId(), sample);
      }
      hasFinished = true;
    } catch (IOException | ClassNotFoundException exit) {
      hasFinished = false;
    }
  }

  public ProcessHandle getHandle() {
    return process.toHandle();
  }

  /** Sends the signal with {@code name}, such as STOP or CONT. */
  public static void sendSignal(ProcessHandle target, String name)
      throws IOException, InterruptedException {
    String command = "kill -%s %d".formatted(name, target.pid());
    if (new ProcessBuilder("sh", "-c", command).inheritIO().start().waitFor() != 0) {
      throw new IOException("pid=%d did not receive signal=%s".formatted(target.pid(), name));
    }
  }

  /** Kills the processes that the worker has started, and returns their number. */
  public int killChildren() {
    List<ProcessHandle> children = process.children().toList();
    children.forEach(ProcessHandle::destroyForcibly);
    return children.size();
  }

  @Override
  public void close() {
    List<ProcessHandle> children = process.children().toList();
    // Process.destroyForcibly would discard the samples that are still in the pipe.
    getHandle().destroyForcibly();
    getHandle().onExit().join();
    children.forEach(ProcessHandle::destroyForcibly);
  }
}
