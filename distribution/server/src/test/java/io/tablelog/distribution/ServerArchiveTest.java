package io.tablelog.distribution;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tablelog.cli.framework.Json;
import io.tablelog.cli.framework.Processes;
import io.tablelog.core.log.LogFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 5, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ServerArchiveTest {
  @TempDir static Path directory;

  @BeforeAll
  static void unpackArchive() throws Exception {
    runProcess(
        new ProcessBuilder("tar", "--strip-components=1", "-xf", System.getProperty("archive"))
            .directory(directory.toFile()));
  }

  @Test
  void omitsSimulatorAndBenchmarks() throws Exception {
    assertThat(directory.resolve("lib"))
        .isDirectoryContaining("glob:**/tablelog-server-*.jar")
        .isDirectoryNotContaining("glob:**/*{simulator,local-cluster,bench,rocksdb,test-support}*");
    assertThat(runProcess(createCommand("--help")))
        .contains("  server ", "  maintain ")
        .doesNotContain("  demo ", "  cluster ", "  storage-node ", "  bench ");
    assertThat(directory).isDirectoryContaining("glob:**/classes-*.jsa");
  }

  @Test
  void commitsThroughServer() throws Exception {
    Process server =
        createCommand("server", "--port=0", "--http-port=0", "--json")
            .redirectError(directory.resolve("server.log").toFile())
            .start();
    try {
      String address = Json.MAPPER.readTree(server.getInputStream()).required("address").asText();
      String servers = "--servers=" + address;
      Path rows = Files.writeString(directory.resolve("rows.csv"), "id\n40\n2\n");

      runProcess(createCommand("create", "t", "--schema=id int", servers));
      runProcess(createCommand("append", "t", rows.toString(), "--no-batch-id", servers));

      assertThat(runProcess(createCommand("query", "SELECT sum(id) FROM t", servers)))
          .contains("42");
      // A log object names the server that wrote it.
      assertThat(directory.resolve("warehouse/t").resolve(LogFile.getKey(2)))
          .content(ISO_8859_1)
          .contains(address);
    } finally {
      List<ProcessHandle> workers = server.descendants().toList();
      server.destroyForcibly().waitFor();
      workers.forEach(ProcessHandle::destroyForcibly);
    }
  }

  private static ProcessBuilder createCommand(String... arguments) {
    return Processes.createBuilder(
        Lists.asList(directory.resolve("bin/tablelog").toString(), arguments),
        Map.of(
            "JAVA_HOME", System.getProperty("java.home"),
            "TABLELOG_JAVA_OPTS", "-Xmx512m",
            "TABLELOG_WAREHOUSE", directory.resolve("warehouse").toString()));
  }

  /** Returns the stdout of a process that must succeed. */
  @CanIgnoreReturnValue
  private static String runProcess(ProcessBuilder builder) throws Exception {
    Path errorFile = directory.resolve("stderr.log");
    Process process = builder.redirectError(errorFile.toFile()).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor())
        .as("%s: %s", builder.command(), Files.readString(errorFile))
        .isZero();
    return output;
  }
}
