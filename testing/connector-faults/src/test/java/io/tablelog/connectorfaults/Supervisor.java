package io.tablelog.connectorfaults;

import io.tablelog.cli.framework.Processes;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Starts JVMs in the test's directory, which also has their logs, and kills them at the end. */
final class Supervisor implements AutoCloseable {
  /** Most of the test's processor time goes to starting JVMs. */
  static final List<String> JVM_OPTIONS =
      List.of(
          "-XX:TieredStopAtLevel=1",
          "-XX:ReservedCodeCacheSize=128m",
          "-XX:+UseSerialGC",
          "-XX:MetaspaceSize=256m",
          "-XX:+UnlockDiagnosticVMOptions",
          "-XX:-BytecodeVerificationRemote");

  private final Path directory;
  private final Map<String, String> environment;
  private final List<ChildProcess> processes = new ArrayList<>();
  private final Thread shutdownHook = new Thread(this::close);
  private boolean closed;

  Supervisor(Path directory, Map<String, String> environment) {
    this.directory = directory;
    this.environment = environment;
    Runtime.getRuntime().addShutdownHook(shutdownHook);
  }

  Path getDirectory() {
    return directory;
  }

  synchronized ChildProcess startProcess(JavaCommand command) throws IOException {
    if (closed) {
      throw new IOException("The test has ended");
    }
    String fileName = "%s-%02d".formatted(command.name(), processes.size());
    Path outputFile = directory.resolve(fileName + ".out");
    Path logFile = directory.resolve(fileName + ".log");
    ProcessBuilder builder =
        Processes.createBuilder(command.formatCommandLine(JVM_OPTIONS), environment)
            .directory(directory.toFile())
            .redirectOutput(outputFile.toFile())
            .redirectError(logFile.toFile());
    builder.environment().putAll(command.environment());
    ChildProcess process = new ChildProcess(builder.start(), outputFile, logFile);
    processes.add(process);
    return process;
  }

  @Override
  public synchronized void close() {
    closed = true;
    processes.forEach(ChildProcess::killProcessTree);
    Processes.removeShutdownHook(shutdownHook);
  }
}
