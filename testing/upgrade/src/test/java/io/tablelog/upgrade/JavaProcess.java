package io.tablelog.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;

/** A child JVM whose stdout and stderr go to one file. */
record JavaProcess(Process process, Path outputFile) {
  static JavaProcess startProcess(
      Release release, Class<?> mainClass, List<String> arguments, Path directory)
      throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx512m",
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1",
                "-Djava.io.tmpdir=" + directory,
                "-cp",
                release.getClassPath(),
                mainClass.getName()));
    command.addAll(arguments);
    Path outputFile = Files.createTempFile(directory, "process", ".log");
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(outputFile.toFile());
    builder.environment().keySet().removeIf(name -> name.startsWith("TABLELOG_"));
    return new JavaProcess(builder.start(), outputFile);
  }

  /** Returns the output of a process that must succeed. */
  @CanIgnoreReturnValue
  String awaitSuccess() throws IOException, InterruptedException {
    assertThat(process.waitFor()).as(readOutput()).isZero();
    return readOutput();
  }

  /** Returns the output of a process that must fail. */
  String awaitFailure() throws IOException, InterruptedException {
    assertThat(process.waitFor()).as(readOutput()).isNotZero();
    return readOutput();
  }

  /** Waits for {@code condition}, and fails if the process exits first. */
  void waitUntil(Callable<Boolean> condition) throws Exception {
    while (!condition.call()) {
      assertThat(process.isAlive()).as(readOutput()).isTrue();
      Thread.sleep(50);
    }
  }

  /** Tells one of this module's programs to finish. */
  void closeInput() throws IOException {
    process.getOutputStream().close();
  }

  String readOutput() throws IOException {
    return Files.readString(outputFile);
  }
}
