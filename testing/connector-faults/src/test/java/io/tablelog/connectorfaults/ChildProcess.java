package io.tablelog.connectorfaults;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** A process, with the files of its standard output and standard error. */
record ChildProcess(Process process, Path outputFile, Path logFile) {
  boolean isAlive() {
    return process.isAlive();
  }

  boolean hasSucceeded() {
    return !isAlive() && process.exitValue() == 0;
  }

  String readOutput() {
    try {
      return Files.readString(outputFile);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns how often the job in this process has reported work. */
  long countProgressReports() {
    return readOutput().lines().filter("progress"::equals).count();
  }

  /** Waits for exit code 0, and returns the standard output. */
  String awaitSuccess() throws InterruptedException {
    assertThat(process.waitFor()).as("the exit code of the process with log %s", logFile).isZero();
    return readOutput();
  }

  void killProcessTree() {
    // descendants() and onExit() go by process id, which an unrelated process may reuse after the
    // exit.
    if (isAlive()) {
      List<ProcessHandle> descendants = process.descendants().toList();
      process.destroyForcibly().onExit().join();
      descendants.forEach(ProcessHandle::destroyForcibly);
    }
  }
}
