package io.tablelog.storage.s3;

import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.ObjectStoreContract;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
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

/** Starts the MinIO executable in {@code TABLELOG_TEST_MINIO}, and runs the contract against it. */
@EnabledIfEnvironmentVariable(named = "TABLELOG_TEST_MINIO", matches = ".+")
class MinioObjectStoreTest extends ObjectStoreContract {
  private static final String BUCKET = "bucket";
  private static final String ACCESS_KEY_ID = "test-user";
  private static final String SECRET_ACCESS_KEY = "test-password";

  private static Process server;
  private static S3Settings settings;

  @BeforeAll
  static void startServer(@TempDir Path directory) throws IOException {
    Path dataDirectory = directory.resolve("data");
    Files.createDirectories(dataDirectory.resolve(BUCKET));
    String address = "127.0.0.1:" + findFreePort();
    ProcessBuilder builder =
        new ProcessBuilder(
                System.getenv("TABLELOG_TEST_MINIO"),
                "server",
                "--address=" + address,
                "--certs-dir=" + directory.resolve("certificates"),
                dataDirectory.toString())
            .redirectErrorStream(true)
            .redirectOutput(Path.of("target", "minio.log").toFile());
    builder
        .environment()
        .putAll(
            Map.of(
                "MINIO_ROOT_USER",
                ACCESS_KEY_ID,
                "MINIO_ROOT_PASSWORD",
                SECRET_ACCESS_KEY,
                "MINIO_BROWSER",
                "off",
                "MINIO_UPDATE",
                "off"));
    server = builder.start();
    settings =
        S3Settings.forEndpoints(
            List.of(URI.create("http://" + address)), ACCESS_KEY_ID, SECRET_ACCESS_KEY);
    try (ObjectStore store = new S3ObjectStore(settings, BUCKET, "readiness")) {
      // A listing is retried until the server answers.
      assertThat(store.listObjects("", "").join().objects()).isEmpty();
    }
  }

  @AfterAll
  static void stopServer() {
    server.destroyForcibly().onExit().join();
  }

  @Test
  @Override
  @Disabled("MinIO 2025-01-20 ignores If-Match for an absent key (docs/storage.md)")
  protected void doesNotRecreateDeletedObjectByConditionalReplace() {}

  @Override
  protected ObjectStore createStore() {
    return new S3ObjectStore(settings, BUCKET, UUID.randomUUID().toString());
  }

  private static int findFreePort() throws IOException {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return socket.getLocalPort();
    }
  }
}
