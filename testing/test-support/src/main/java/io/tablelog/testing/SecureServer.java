package io.tablelog.testing;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** A loopback server process that requires TLS and a token. */
public record SecureServer(Process process, String address, Path certificate)
    implements AutoCloseable {
  /** Gives the principal "connector" all rights. */
  public static final String TOKEN = "connector-token";

  /** May only read the table {@code t}, and administer {@code sales.t}. */
  public static final String RESTRICTED_TOKEN = TOKEN + "-restricted";

  /** Serves {@code directory/warehouse}. The launcher may have to build the server first. */
  public static SecureServer startServer(Path directory) throws IOException {
    Path log = directory.resolve("server.log");
    Process process =
        new ProcessBuilder(
                Examples.REPOSITORY.resolve("testing/test-support/run-secure-server").toString(),
                directory.toString(),
                TOKEN)
            .redirectError(log.toFile())
            .start();
    String address = process.inputReader(UTF_8).readLine();
    if (address == null) {
      process.destroyForcibly();
      throw new IOException("The server did not start: " + Files.readString(log));
    }
    return new SecureServer(process, address, directory.resolve("chain.pem"));
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
