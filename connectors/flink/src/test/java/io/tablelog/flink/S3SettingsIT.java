package io.tablelog.flink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.client.Catalog;
import io.tablelog.client.Table;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.testing.MinioServer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.table.api.TableEnvironment;
import org.apache.flink.table.api.bridge.java.StreamTableEnvironment;
import org.apache.flink.types.Row;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;

/** Connects the shaded jar to MinIO with nothing but the settings of Flink's S3 file system. */
@EnabledIfEnvironmentVariable(named = MinioServer.EXECUTABLE_VARIABLE, matches = ".+")
class S3SettingsIT extends FlinkFixture {
  private static final String WAREHOUSE = "s3a://" + MinioServer.BUCKET + "/warehouse";

  @Test
  void commitsWithTheClusterConfiguration() throws Exception {
    try (MinioServer minio = MinioServer.startServer(directory);
        Catalog remote =
            Catalog.builder()
                .setWarehouse(WAREHOUSE)
                .setEnvironment(minio.createEnvironment())
                .build()) {
      Table table = remote.createTable("t", TableDefinition.parseText("id bigint, p string", "p"));
      Configuration clusterConfiguration = createConfiguration();
      clusterConfiguration.setString("s3.access-key", MinioServer.ACCESS_KEY_ID);
      TableEnvironment tables =
          StreamTableEnvironment.create(
              StreamExecutionEnvironment.createLocalEnvironment(clusterConfiguration));
      tables
          .getConfig()
          .set("parallelism.default", "2")
          .set("fs.s3a.bucket." + MinioServer.BUCKET + ".endpoint", minio.getEndpoint().toString())
          .set("s3.endpoint.region", "us-east-1")
          .set("s3.secret-key", MinioServer.SECRET_ACCESS_KEY);
      tables.executeSql(
          "CREATE TABLE t (id BIGINT, p STRING) WITH ('connector' = 'tablelog', 'warehouse' = '%s')"
              .formatted(WAREHOUSE));
      tables.executeSql("INSERT INTO t VALUES (1, 'a')").await();
      assertThat(table.getSnapshot().getRowCount()).isEqualTo(1);
      Map<String, String> variables = new HashMap<>(minio.createEnvironment());
      Path keyFile =
          Files.writeString(
              directory.resolve("secret-key"), variables.remove("AWS_SECRET_ACCESS_KEY"));
      variables.put("AWS_SECRET_ACCESS_KEY_FILE", keyFile.toString());
      checkJobSettings(TablelogSink.builder(WAREHOUSE, "t").setEnvironment(variables));
      assertThat(table.getSnapshot().getRowCount()).isEqualTo(2);
    }
  }

  private static void checkJobSettings(TablelogSink.Builder sink) throws Exception {
    sink.setConfiguration(Configuration.fromMap(Map.of("s3.secret-key", "confidential")));
    assertThatThrownBy(() -> writeRow(createEnvironment(Map.of()), sink))
        .hasStackTraceContaining("would store the secrets [fs.s3a.secret.key]");

    Map<String, String> settings = Map.of("s3.sse.enabled", "true");
    assertThatThrownBy(() -> writeRow(createEnvironment(settings), sink))
        .hasStackTraceContaining("lacks the job's S3 settings [fs.s3a.encryption.algorithm]");
    StreamExecutionEnvironment environment = createEnvironment(settings);
    writeRow(environment, sink.setConfiguration(environment.getConfiguration()));
  }

  private static void writeRow(StreamExecutionEnvironment environment, TablelogSink.Builder sink)
      throws Exception {
    environment.fromData(Row.of(2L, "a")).sinkTo(sink.build()).uid("sink");
    environment.execute();
  }
}
