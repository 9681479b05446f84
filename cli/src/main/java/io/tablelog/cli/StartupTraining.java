package io.tablelog.cli;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.tablelog.server.ServerSettings;
import io.tablelog.server.TableServer;
import java.io.IOException;
import java.io.StringWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/**
 * Runs the common commands on scratch data, so that {@code bin/tablelog} can record the classes
 * that they load in a class data sharing archive.
 */
public final class StartupTraining {
  private StartupTraining() {}

  public static void main(String[] arguments) throws IOException {
    Path directory = Files.createTempDirectory("tablelog-training-");
    String warehouse = directory.resolve("warehouse").toString();
    try (TableServer server =
        TableServer.startServer(
            ServerSettings.builder(warehouse)
                .setPort(0)
                .setHttpPort(0)
                .setWarmsUp(false)
                .build())) {
      runCommands(
          Map.of("TABLELOG_WAREHOUSE", warehouse, "TABLELOG_SERVERS", server.getAddress()),
          directory);
    } finally {
      MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  /**
   * Runs the commands on the warehouse of {@code environment}, with input files in {@code
   * directory}.
   */
  public static void runCommands(Map<String, String> environment, Path directory)
      throws IOException {
    String rowsFile = Files.writeString(directory.resolve("rows.csv"), "id,tag\n1,a\n").toString();
    List<List<String>> commandLines =
        List.of(
            List.of("--help"),
            List.of("create", "t", "--schema=id bigint, tag string", "--partition-by=tag"),
            List.of("append", "t", rowsFile, "--writer-id=training", "--batch=1", "--json"),
            List.of("merge", "t", rowsFile, "--on=id", "--no-batch-id"),
            List.of("checkpoint", "t"),
            List.of("append", "t", rowsFile, "--writer-id=training", "--batch=2"),
            List.of("files", "t", "--where=tag = 'a'", "--json"),
            List.of("query", "SELECT * FROM t WHERE id = 1"),
            List.of("history", "t"),
            List.of("describe", "t"),
            List.of("tables"));
    for (List<String> commandLine : commandLines) {
      StringWriter errorOutput = new StringWriter();
      if (Main.runCommandLine(commandLine, environment, Writer.nullWriter(), errorOutput) != 0) {
        throw new IllegalStateException(commandLine + " failed: " + errorOutput);
      }
    }
  }
}
