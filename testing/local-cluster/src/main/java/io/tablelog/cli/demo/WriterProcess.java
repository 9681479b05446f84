package io.tablelog.cli.demo;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tablelog.cli.framework.CommandFailedException;
import io.tablelog.cli.framework.Processes;
import io.tablelog.client.Committed;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** A running {@link StreamWriter}. The methods that read its events add them to the history. */
final class WriterProcess {
  private static final List<String> JVM_OPTIONS =
      List.of("-Xmx256m", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1");

  private final int writerIndex;
  private final DemoHistory history;
  private final Path logFile;
  private final Process process;
  private final BufferedReader events;

  WriterProcess(
      int writerIndex,
      int breakpointBatch,
      Map<String, String> environment,
      Path directory,
      DemoHistory history)
      throws IOException {
    this.writerIndex = writerIndex;
    this.history = history;
    this.logFile = Files.createTempFile(directory, "stream-" + writerIndex + "-", ".log");
    List<String> jvmOptions = new ArrayList<>(JVM_OPTIONS);
    // A killed job cannot delete its temporary files.
    jvmOptions.add("-Djava.io.tmpdir=" + Files.createDirectories(directory.resolve("tmp")));
    List<String> command =
        Processes.buildJavaCommand(
            jvmOptions,
            StreamWriter.class.getName(),
            List.of(Integer.toString(writerIndex), Integer.toString(breakpointBatch)));
    this.process =
        Processes.createBuilder(command, environment).redirectError(logFile.toFile()).start();
    this.events = process.inputReader(UTF_8);
  }

  /** Reads events until the job is about to commit its breakpoint batch. */
  void waitForBreakpoint() throws IOException {
    for (String line = readEvent();
        !line.equals(StreamWriter.BREAKPOINT_EVENT);
        line = readEvent()) {
      var unused = recordCommit(line);
    }
  }

  /** Reads events until {@code batchNumber} is acknowledged, and returns its result. */
  Committed waitForBatch(int batchNumber) throws IOException {
    DemoHistory.Acknowledgement acknowledgement;
    do {
      acknowledgement = recordCommit(readEvent());
    } while (acknowledgement.batch().batchNumber() < batchNumber);
    return acknowledgement.commit();
  }

  /** Reads the remaining events, and requires a successful exit. */
  void waitForCompletion() throws IOException, InterruptedException {
    var unused = waitForBatch(StreamWriter.BATCH_COUNT);
    if (process.waitFor() != 0) {
      throw createFailure();
    }
  }

  void pauseProcess() throws IOException, InterruptedException {
    Processes.sendSignal(process.toHandle(), "STOP");
  }

  /** Resumes the process, and lets it pass its breakpoint. */
  void resumeProcess() throws IOException, InterruptedException {
    process.getOutputStream().close();
    Processes.sendSignal(process.toHandle(), "CONT");
  }

  void killProcess() {
    // The handle sends SIGKILL without closing stdin first, which would release the breakpoint.
    process.toHandle().destroyForcibly();
    process.onExit().join();
  }

  private String readEvent() throws IOException {
    String line = events.readLine();
    if (line == null) {
      throw createFailure();
    }
    return line;
  }

  private DemoHistory.Acknowledgement recordCommit(String line) {
    String[] fields = line.split(" ");
    if (fields.length != 4 || !fields[0].equals(StreamWriter.COMMITTED_EVENT)) {
      throw new CommandFailedException(
          "stream-" + writerIndex + " printed an unexpected line: " + line);
    }
    DemoBatch batch = new DemoBatch(writerIndex, Integer.parseInt(fields[1]));
    Committed commit = new Committed(Long.parseLong(fields[2]), Boolean.parseBoolean(fields[3]));
    history.addAcknowledgement(batch, commit);
    return new DemoHistory.Acknowledgement(batch, commit);
  }

  private CommandFailedException createFailure() throws IOException {
    return new CommandFailedException(
        "stream-"
            + writerIndex
            + " failed: "
            + Files.readString(logFile).lines().filter(line -> !line.startsWith("\t")).toList()
            + "; see "
            + logFile);
  }
}
