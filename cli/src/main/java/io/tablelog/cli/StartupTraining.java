package io.tablelog.cli;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.tablelog.server.ServerSettings;
import io.tablelog.server.TableServer;
import io.tablelog.simulator.InProcessCluster;
import io.tablelog.simulator.fault.LatencyProfile;
import io.tablelog.storage.s3.S3Settings;
import java.io.IOException;
import java.io.StringWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Runs the common commands on scratch data, so that {@code bin/tablelog} can record the classes
 * that they load in a class data sharing archive.
 */
public final class StartupTraining {
  private static final String BUCKET = "training";

  private StartupTraining() {}

  public static void main(String[] arguments) throws IOException {
    Path directory = Files.createTempDirectory("tablelog-training-");
    try (InProcessCluster storage =
        InProcessCluster.startCluster(
            1, directory.resolve("storage"), LatencyProfile.NONE, BUCKET)) {
      String rowsFile =
          Files.writeString(directory.resolve("rows.csv"), "id,tag\n1,a\n").toString();
      Map<String, String> environment = new HashMap<>();
      environment.put("TABLELOG_WAREHOUSE", "s3://" + BUCKET);
      environment.put(S3Settings.ENDPOINTS_VARIABLE, storage.getEndpoints().get(0).toString());
      environment.put("AWS_ACCESS_KEY_ID", "training");
      environment.put("AWS_SECRET_ACCESS_KEY", "training");
      runCommands(environment, rowsFile);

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
            rowsFile);
      }
    } finally {
      MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  private static void runCommands(Map<String, String> environment, String rowsFile) {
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
