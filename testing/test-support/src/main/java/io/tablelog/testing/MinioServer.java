package io.tablelog.testing;

import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * A MinIO process on the loopback interface, with one bucket and one KMS key. It checks signatures.
 */
public final class MinioServer implements AutoCloseable {
  /** The variable that names the executable. Tests that need MinIO are skipped without it. */
  public static final String EXECUTABLE_VARIABLE = "TABLELOG_TEST_MINIO";

  public static final String BUCKET = "bucket";
  public static final String ACCESS_KEY_ID = "test-user";
  public static final String SECRET_ACCESS_KEY = "test-password";
  public static final String KMS_KEY_ID = "test-key";

  private static final Duration START_TIMEOUT = Duration.ofMinutes(2);

  private final ProcessBuilder command;
  private final URI endpoint;
  private Process process;

  private MinioServer(ProcessBuilder command, URI endpoint)
      throws IOException, InterruptedException {
    this.command = command;
    this.endpoint = endpoint;
    process = startProcess();
  }

  /** Starts a server with its data and log under {@code directory}, and waits until it is ready. */
  public static MinioServer startServer(Path directory) throws IOException, InterruptedException {
    Path dataDirectory = directory.resolve("minio");
    Files.createDirectories(dataDirectory.resolve(BUCKET));
    String address = "127.0.0.1:" + findFreePort();
    ProcessBuilder command =
        new ProcessBuilder(
                System.getenv(EXECUTABLE_VARIABLE),
                "server",
                "--address=" + address,
                "--certs-dir=" + directory.resolve("certificates"),
                dataDirectory.toString())
            .redirectErrorStream(true)
            .redirectOutput(
                ProcessBuilder.Redirect.appendTo(directory.resolve("minio.log").toFile()));
    command
        .environment()
        .putAll(
            Map.of(
                "MINIO_ROOT_USER",
                ACCESS_KEY_ID,
                "MINIO_ROOT_PASSWORD",
                SECRET_ACCESS_KEY,
                "MINIO_KMS_SECRET_KEY",
                KMS_KEY_ID + ":" + Base64.getEncoder().encodeToString(new byte[32]),
                "MINIO_BROWSER",
                "off",
                "MINIO_UPDATE",
                "off"));
    return new MinioServer(command, URI.create("http://" + address));
  }

  public URI getEndpoint() {
    return endpoint;
  }

  /** Returns a new map with the variables of a client that has every permission. */
  public Map<String, String> createEnvironment() {
    return new HashMap<>(
        Map.of(
            "AWS_ENDPOINT_URL",
            endpoint.toString(),
            "AWS_REGION",
            "us-east-1",
            "AWS_ACCESS_KEY_ID",
            ACCESS_KEY_ID,
            "AWS_SECRET_ACCESS_KEY",
            SECRET_ACCESS_KEY,
            "AWS_EC2_METADATA_DISABLED",
            "true"));
  }

  /** Kills the process, and starts another with the same data and address. */
  public void restartServer() throws IOException, InterruptedException {
    close();
    process = startProcess();
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }

  private Process startProcess() throws IOException, InterruptedException {
    Process started = command.start();
    Instant deadline = Instant.now().plus(START_TIMEOUT);
    while (!isReady()) {
      if (started.waitFor(50, TimeUnit.MILLISECONDS) || Instant.now().isAfter(deadline)) {
        started.destroyForcibly();
        throw new IOException(
            "MinIO did not start: " + Files.readString(command.redirectOutput().file().toPath()));
      }
    }
    return started;
  }

  private boolean isReady() {
    try {
      HttpURLConnection connection =
          (HttpURLConnection) endpoint.resolve("/minio/health/cluster").toURL().openConnection();
      connection.setReadTimeout(1000);
      return connection.getResponseCode() == 200;
    } catch (IOException e) {
      return false;
    }
  }

  private static int findFreePort() throws IOException {
    try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      return socket.getLocalPort();
    }
  }
}
