package io.tablelog.storage.s3;

import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.ObjectStoreContract;
import io.tablelog.testing.MinioServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Disabled;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs the contract against MinIO, with SSE-KMS. */
@EnabledIfEnvironmentVariable(named = MinioServer.EXECUTABLE_VARIABLE, matches = ".+")
class MinioObjectStoreTest extends ObjectStoreContract {
  private static MinioServer server;

  @BeforeAll
  static void startServer(@TempDir Path directory) throws IOException, InterruptedException {
    server = MinioServer.startServer(directory);
  }

  @AfterAll
  static void stopServer() {
    server.close();
  }

  @Test
  @Override
  @Disabled("MinIO 2025-01-20 ignores If-Match for an absent key (docs/reference/storage.md)")
  protected void doesNotRecreateDeletedObjectByConditionalReplace() {}

  @ParameterizedTest
  @CsvSource({
    "TABLELOG_S3_CHECKSUM,CRC32C",
    "TABLELOG_S3_CHECKSUM,sha256",
    "AWS_REQUEST_CHECKSUM_CALCULATION,when_required",
    "TABLELOG_S3_ENCRYPTION,SSE-S3"
  })
  void transfersAndDeletesObjectsWithSetting(String name, String value) throws IOException {
    Path source = Files.write(temporaryDirectory.resolve("source"), new byte[9 << 20]);
    try (ObjectStore configured = openStore(Map.of(name, value))) {
      configured.putObject("small", new byte[] {7}).join();
      configured.uploadFile("large", source).join();
      assertThat(configured.getObject("small").join().orElseThrow().bytes()).containsExactly(7);
      assertThat(configured.getObject("large").join().orElseThrow().bytes()).hasSize(9 << 20);
      configured.deleteObjects(List.of("small", "large")).join();
      assertThat(configured.listObjects("", "").join().objects()).isEmpty();
    }
  }

  @Override
  protected ObjectStore createStore() {
    return openStore(
        Map.of(Variables.ENCRYPTION, "SSE-KMS", Variables.KMS_KEY_ID, MinioServer.KMS_KEY_ID));
  }

  private static ObjectStore openStore(Map<String, String> variables) {
    Map<String, String> environment = server.createEnvironment();
    environment.putAll(variables);
    return ObjectStores.openStore(
        "s3://" + MinioServer.BUCKET + "/" + UUID.randomUUID(), environment);
  }
}
