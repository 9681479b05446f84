package io.tablelog.enginebench.worker;

import java.io.IOException;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** A JVM that runs one assignment. Messages are serialized objects on its standard streams. */
public final class WorkerProcess implements AutoCloseable {
  private final Path logFile;
  private final Process process;
  private final ObjectOutputStream requests;
  private final ObjectInputStream responses;

  /** Starts a JVM with this one's options, which keeps its files in {@code directory}. */
  public WorkerProcess(
      Assignment assignment, String classPath, Map<String, String> environment, Path directory)
      throws IOException {
    logFile = Files.createDirectories(directory).resolve("worker.log");
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
    command.add("-Xmx" + assignment.getHeapGibibytes() + "g");
    command.addAll(List.of("-Xlog:disable", "-Djava.io.tmpdir=" + directory));
    command.addAll(List.of("-cp", classPath, WorkerMain.class.getName()));
    ProcessBuilder builder =
        new ProcessBuilder(command).directory(directory.toFile()).redirectError(logFile.toFile());
    builder.environment().putAll(environment);
    process = builder.start();
    requests = new ObjectOutputStream(process.getOutputStream());
    requests.writeObject(assignment);
    requests.flush();
    responses = new ObjectInputStream(process.getInputStream());
  }

  /** Returns when the assignment's tasks are prepared. */
  public void waitUntilReady() throws IOException {
    try {
      responses.readBoolean();
    } catch (IOException failure) {
      throw new IOException("A worker did not start; see " + logFile, failure);
    }
  }

  public void startTasks(Instant start, Duration duration) throws IOException {
    requests.writeObject(start);
    requests.writeObject(duration);
    requests.flush();
  }

  /** Waits for the end of the run. */
  public List<Sample> readSamples() throws IOException {
    try {
      return List.of((Sample[]) responses.readObject());
    } catch (IOException | ClassNotFoundException failure) {
      throw new IOException("A worker reported no samples; see " + logFile, failure);
    }
  }

  /** Sends the signal with {@code name}, such as STOP or CONT. */
  public void sendSignal(String name) throws IOException, InterruptedException {
    String command = "kill -%s %d".formatted(name, process.pid());
    if (new ProcessBuilder("sh", "-c", command).inheritIO().start().waitFor() != 0) {
      throw new IOException("A worker did not receive signal=" + name + "; see " + logFile);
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
    process.destroyForcibly().onExit().join();
    children.forEach(ProcessHandle::destroyForcibly);
  }
}
