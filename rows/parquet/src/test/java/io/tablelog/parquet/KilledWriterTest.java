package io.tablelog.parquet;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.parquet.write.TableWriter;
import io.tablelog.parquet.write.WriterOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KilledWriterTest {
  @TempDir Path directory;

  @Test
  void nextWriterDeletesTheFilesOfAKilledProcessOnly() throws Exception {
    Process spilling = startWriter(500_000);
    try {
      List<Path> spilledFiles = listNonEmptyFiles();
      assertThat(spilledFiles).isNotEmpty();

      startWriter(1).destroyForcibly().waitFor();
      assertThat(listNonEmptyFiles()).isEqualTo(spilledFiles);
    } finally {
      spilling.destroyForcibly().waitFor();
    }

    startWriter(1).destroyForcibly().waitFor();
    assertThat(directory).isEmptyDirectory();
  }

  private Process startWriter(int rowCount) throws IOException {
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xlog:disable",
                "-cp",
                System.getProperty("java.class.path"),
                WriterProgram.class.getName(),
                directory.toString(),
                Integer.toString(rowCount))
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    assertThat(process.inputReader(UTF_8).readLine()).isEqualTo("written");
    return process;
  }

  private List<Path> listNonEmptyFiles() throws IOException {
    try (Stream<Path> files =
        Files.find(
            directory,
            Integer.MAX_VALUE,
            (path, attributes) -> attributes.isRegularFile() && attributes.size() > 0)) {
      return files.sorted().toList();
    }
  }

  /** Writes rows without finishing the file, and waits for the end of its standard input. */
  static final class WriterProgram {
    private WriterProgram() {}

    public static void main(String[] arguments) throws IOException {
      WriterOptions options =
          WriterOptions.DEFAULT
              .withTemporaryDirectory(Path.of(arguments[0]))
              .withMemoryByteCount(64 << 10);
      try (TableWriter writer = new TableFixture("id bigint").createWriter(options)) {
        for (long id = Long.parseLong(arguments[1]); id > 0; id--) {
          writer.writeRow(new Object[] {id});
        }
        System.out.println("written");
        System.in.readAllBytes();
      }
    }
  }
}
