package io.tablelog.cli.server;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Throwables;
import com.google.common.net.HostAndPort;
import io.tablelog.cli.framework.CatalogCommand;
import io.tablelog.cli.framework.CommandFailedException;
import io.tablelog.client.Catalog;
import io.tablelog.server.access.TlsFiles;
import io.tablelog.server.sequencing.ChildSequencer;
import io.tablelog.server.sequencing.SequencerServer;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs a {@link SequencerServer} until the process is terminated. */
@Command(
    name = "sequencer",
    description =
        "Run a sequencer on its own machine. By default, each server starts one when it is needed.",
    footer = {
      "  export TABLELOG_SEQUENCER_TOKEN=$(cat secret)",
      "  tablelog sequencer --servers 127.0.0.1:7400",
      "  tablelog server --sequencer 127.0.0.1:7402"
    })
public final class SequencerCommand extends CatalogCommand {
  @Option(
      names = "--bind",
      paramLabel = "ADDRESS",
      description = "The address to listen on (default: ${DEFAULT-VALUE}).")
  private String bindAddress = "127.0.0.1";

  @Option(
      names = "--port",
      paramLabel = "PORT",
      description = "The gRPC port for servers (default: ${DEFAULT-VALUE}).")
  private int port = 7402;

  @Option(
      names = "--tls-certificate",
      paramLabel = "FILE",
      description = "The certificate chain, as PEM.")
  private Optional<Path> certificateChain = Optional.empty();

  @Option(
      names = "--tls-key",
      paramLabel = "FILE",
      description = "The private key, as PKCS #8 PEM.")
  private Optional<Path> privateKey = Optional.empty();

  @Option(names = "--insecure", description = "Listen beyond loopback without TLS.")
  private boolean insecure;

  /** Set by a server for its child process; see {@link ChildSequencer}. */
  @Option(names = "--supervised", hidden = true)
  private boolean supervised;

  @Override
  protected void validateArguments() {
    checkArgument(
        certificateChain.isPresent() == privateKey.isPresent(),
        "--tls-certificate and --tls-key must be given together");
    InetAddress resolved = new InetSocketAddress(bindAddress, port).getAddress();
    checkArgument(resolved != null, "Cannot resolve the bind address %s", bindAddress);
    checkArgument(
        resolved.isLoopbackAddress() || insecure || privateKey.isPresent(),
        "Listening on %s requires TLS (--tls-certificate and --tls-key), or --insecure",
        bindAddress);
  }

  @Override
  protected void runWithCatalog(Catalog catalog) throws IOException, InterruptedException {
    try (SequencerServer server = startServer(catalog)) {
      setSignalAction(server::close);
      String address = HostAndPort.fromParts(bindAddress, server.getPort()).toString();
      printResult(Map.of("address", address), ChildSequencer.ADDRESS_PREFIX + address);
      if (supervised) {
        System.in.transferTo(OutputStream.nullOutputStream());
      } else {
        new CountDownLatch(1).await();
      }
    }
  }

  private SequencerServer startServer(Catalog catalog) {
    Optional<TlsFiles> tls =
        certificateChain.map(chain -> new TlsFiles(chain, privateKey.orElseThrow()));
    // Unlike the listener, this rejects a key that does not match the certificate.
    tls.ifPresent(TlsFiles::createSslContext);
    try {
      return new SequencerServer(
          catalog, getOptions().getEnvironment(), new InetSocketAddress(bindAddress, port), tls);
    } catch (IOException failure) {
      throw new CommandFailedException(
          "Cannot listen on %s, port %d: %s"
              .formatted(bindAddress, port, Throwables.getRootCause(failure).getMessage()));
    }
  }
}
