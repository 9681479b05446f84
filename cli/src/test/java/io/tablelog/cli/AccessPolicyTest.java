package io.tablelog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.cli.framework.Json;
import io.tablelog.core.log.LogFile;
import io.tablelog.server.ServerSettings;
import io.tablelog.server.TableServer;
import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.s3.ObjectStores;
import io.tablelog.testing.MinioServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;

/** Tries the manual's roles on MinIO. */
@EnabledIfEnvironmentVariable(named = MinioServer.EXECUTABLE_VARIABLE, matches = ".+")
@Tag("slow")
class AccessPolicyTest {
  @TempDir private static Path directory;
  private static MinioServer minio;
  private static String rowsFile;

  @BeforeAll
  static void startServer() throws IOException, InterruptedException {
    minio = MinioServer.startServer(directory);
    rowsFile = Files.writeString(directory.resolve("rows.csv"), "id\n1\n2\n").toString();
    createRunner("Server", "").runText("create", "other", "--schema=id bigint");
  }

  @AfterAll
  static void stopServer() {
    minio.close();
  }

  @Test
  void allowsEachRoleItsWorkAndNoMore() throws IOException {
    CommandRunner writer = createRunner("Direct writer", "direct");
    writer.runText("create", "direct", "--schema=id bigint");
    writer.runText("append", "direct", rowsFile, "--no-batch-id");
    writer.runText("delete", "direct", "--where=id = 1", "--no-batch-id");
    writer.runText("checkpoint", "direct");
    assertDenied(writer, "append", "other", rowsFile, "--no-batch-id");

    CommandRunner reader = createRunner("Reader", "direct");
    assertThat(reader.runJson("query", "SELECT id FROM direct")).hasToString("[{\"id\":2}]");
    assertDenied(reader, "append", "direct", rowsFile, "--no-batch-id");
    assertDenied(reader, "files", "other");

    writer.runText("overwrite", "direct", rowsFile, "--where=true", "--no-batch-id");
    assertDenied(writer, "cleanup", "direct", "--retention=0s");
    assertThat(
            createRunner("Server", "")
                .runJson("cleanup", "direct", "--retention=0s")
                .get("removed_file_count")
                .asInt())
        .isPositive();

    // Unlike Amazon S3, MinIO applies the encryption condition to the parts of an upload too.
    assertThat(writer.runCommand("doctor", "direct").output())
        .contains("PASS  create-if-absent", "WARN  delete");
    assertThat(reader.runText("doctor", "direct", "--read-only"))
        .contains("PASS  read")
        .doesNotContain("FAIL");
    assertThat(reader.runCommand("doctor", "direct").output())
        .contains("FAIL  write", "s3:PutObject");
  }

  @Test
  void allowsADirectWriterToDropAndCreateItsTableWithoutTheCatalog() throws IOException {
    CommandRunner administrator = createRunner("Server", "");
    CommandRunner writer = createRunner("Direct writer", "recreated");
    administrator.runText("create", "recreated", "--schema=id bigint");
    administrator.runText("drop", "recreated");

    writer.runText("create", "recreated", "--schema=id bigint");
    writer.runText("drop", "recreated");
    writer.runText("undrop", "recreated");

    // The role reads the catalog, which has all names.
    assertThat(writer.runText("tables").lines()).contains("other", "recreated");
    assertDenied(writer, "files", "other");
    assertThat(administrator.runText("tables").lines()).contains("other", "recreated");
  }

  @Test
  void allowsWriterWithoutAccessToTheLogToCommitOnlyThroughServers() throws IOException {
    CommandRunner administrator = createRunner("Server", "");
    administrator.runText("create", "served", "--schema=id bigint");
    Map<String, String> environment = administrator.environment();
    CommandRunner writer = createRunner("Writer through servers", "served");
    try (TableServer server =
        TableServer.startServer(
            ServerSettings.builder(environment.get("TABLELOG_WAREHOUSE"))
                .setEnvironment(environment)
                .setPort(0)
                .setHttpPort(0)
                .setWarmsUp(false)
                .build())) {
      String servers = "--servers=" + server.getAddress();
      writer.runText("append", "served", rowsFile, "--no-batch-id", servers);
      writer.runText("delete", "served", "--where=id = 1", "--no-batch-id", servers);
      assertThat(writer.runJson("query", "SELECT id FROM served", servers))
          .hasToString("[{\"id\":2}]");
    }
    assertDenied(writer, "append", "served", rowsFile, "--no-batch-id");
  }

  @Test
  void importsWithoutTheRightToReadOwnerMarkers() throws IOException {
    CommandRunner writer = createRunner("Direct writer", "imported");
    var policy = Json.MAPPER.readTree(writer.environment().get("TABLELOG_S3_ROLE_POLICY"));
    var resources =
        policy
            .withArrayProperty("Statement")
            .addObject()
            .put("Effect", "Allow")
            .put("Action", "s3:GetObject")
            .putArray("Resource");
    for (String key : List.of("raw/*/*", LogFile.getKey(1), "raw/" + LogFile.getKey(1))) {
      resources.add("arn:aws:s3:::bucket/" + key);
    }
    writer.environment().put("TABLELOG_S3_ROLE_POLICY", policy.toString());
    Path file = Path.of("../rows/data/src/test/resources/fixtures/import/proleptic-int96.parquet");
    try (ObjectStore store = ObjectStores.openStore("s3://bucket/raw", minio.createEnvironment())) {
      store.uploadFile("first/0.parquet", file).join();
      store.uploadFile("second/0.parquet", file).join();

      writer.runText("import", "imported", "s3://bucket/raw/first", "--create");
      assertThat(writer.runText("files", "imported")).contains("raw/first/0.parquet");

      store.putObject("_tablelog_owner", new byte[1]).join();
      assertThat(writer.runCommand("import", "imported", "s3://bucket/raw/second").errorOutput())
          .contains("has adopted");
    }
  }

  @Test
  void explainsMissingEncryptionHeadersAndWrongSecret() throws IOException {
    CommandRunner runner = createRunner("Server", "");
    runner
        .environment()
        .keySet()
        .removeAll(Set.of("TABLELOG_S3_ENCRYPTION", "TABLELOG_S3_KMS_KEY_ID"));
    assertDenied(runner, "append", "other", rowsFile, "--no-batch-id");
    assertThat(runner.runCommand("doctor").output())
        .contains("FAIL  write", "TABLELOG_S3_ENCRYPTION");

    runner.environment().put("AWS_SECRET_ACCESS_KEY", "wrong");
    assertThat(runner.runCommand("doctor").output()).contains("FAIL  credentials");
    runner.environment().remove("TABLELOG_S3_ROLE_ARN");
    assertThat(runner.runCommand("doctor").output())
        .contains("FAIL  read", "SignatureDoesNotMatch");
  }

  private static void assertDenied(CommandRunner runner, String... arguments) {
    CommandRunner.Result result = runner.runCommand(arguments);
    assertThat(result.exitCode()).isNotZero();
    assertThat(result.errorOutput()).containsAnyOf("AccessDenied", "HTTP 403");
  }

  private static CommandRunner createRunner(String role, String tableName) throws IOException {
    return new CommandRunner(ManualPolicies.createEnvironment(minio, role, tableName));
  }
}
