package io.tablelog.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Direct mode must not pay for gRPC or Protobuf descriptors, which start slowly. */
@Timeout(120)
class DirectModeStartTest {
  @TempDir private Path directory;

  @Test
  void runsWithoutSlowInitializers() throws Exception {
    List<String> entries = List.of(System.getProperty("java.class.path").split(File.pathSeparator));
    List<String> remaining =
        entries.stream()
            .filter(entry -> !Path.of(entry).getFileName().toString().startsWith("grpc-"))
            .toList();
    assertThat(remaining).hasSizeLessThan(entries.size());
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-verbose:class",
                "-cp",
                String.join(File.pathSeparator, remaining),
                DirectWriter.class.getName(),
                directory.toString())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
    assertThat(output.lines())
        .anyMatch(line -> line.contains("io.tablelog.core.commit.CommitLoop"))
        .noneMatch(line -> line.contains("com.google.protobuf.DescriptorProtos"));
    try (Catalog catalog = Catalog.openWarehouse(directory.toString())) {
      assertThat(TestFiles.listFiles(catalog.loadTable("tags"))).hasSize(1);
    }
  }

  /** Creates a table in the warehouse that its argument names, and appends a file. */
  static final class DirectWriter {
    private DirectWriter() {}

    public static void main(String[] arguments) {
      try (Catalog catalog = Catalog.openWarehouse(arguments[0])) {
        TestFiles.appendFiles(catalog.createTable("tags", TestFiles.DEFINITION), "a", 1);
      }
    }
  }
}
