package io.tablelog.cli.server;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Throwables;
import io.tablelog.cli.framework.BaseCommand;
import io.tablelog.cli.framework.CommandFailedException;
import io.tablelog.client.CatalogBuilder;
import io.tablelog.core.unit.Units;
import io.tablelog.protocol.ConnectionSecurity;
import io.tablelog.server.ServerSettings;
import io.tablelog.server.TableServer;
import io.tablelog.server.access.TlsFiles;
import io.tablelog.server.maintenance.CleanupSchedule;
import io.tablelog.server.request.ServerLimits;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs a {@link TableServer} until the process is terminated. */
@Command(
    name = "server",
    description =
        "Run one table server in the foreground. It registers in the warehouse. SIGTERM drains it.",
    footer = {
      "  tablelog server --warehouse /tmp/warehouse",
      "  tablelog server --servers a.example.com:7400,b.example.com:7400 \\",
      "      --advertised-address a.example.com:7400 --bind 0.0.0.0 \\",
      "      --tls-certificate chain.pem --tls-key key.pem --token-file tokens.json"
    })
public final class ServerCommand extends BaseCommand {
  private static final Logger LOG = LoggerFactory.getLogger(ServerCommand.class);

  @Option(
      names = "--bind",
      paramLabel = "ADDRESS",
      description = "The address to listen on (default: ${DEFAULT-VALUE}).")
  private String bindAddress = "127.0.0.1";

  @Option(
      names = "--port",
      paramLabel = "PORT",
      description = "The gRPC port (default: ${DEFAULT-VALUE}).")
  private int port = 7400;

  @Option(
      names = "--http-port",
      paramLabel = "PORT",
      description =
          "The port of the status page, metrics and Iceberg REST (default: ${DEFAULT-VALUE}).")
  private int httpPort = 7401;

  @Option(
      names = "--members",
      split = ",",
      paramLabel = "HOST:PORT",
      description = "All servers, this one included (default: --servers).")
  private @Nullable List<String> members;

  @Option(
      names = "--advertised-address",
      paramLabel = "HOST:PORT",
      description = "Which member this is (default: the only one with this port).")
  private @Nullable String advertisedAddress;

  @Option(
      names = "--tls-certificate",
      paramLabel = "FILE",
      description = "The certificate chain, as PEM.")
  private @Nullable Path certificateChain;

  @Option(
      names = "--tls-key",
      paramLabel = "FILE",
      description = "The private key, as PKCS #8 PEM.")
  private @Nullable Path privateKey;

  @Option(
      names = "--token-file",
      paramLabel = "FILE",
      description = "The principals, their tokens' hashes and their rights, as JSON.")
  private @Nullable Path tokenFile;

  @Option(
      names = "--insecure",
      description = "Listen beyond loopback without TLS or without tokens.")
  private boolean insecure;

  @Option(
      names = "--cleanup-interval",
      paramLabel = "DURATION",
      description = "The time between cleanup passes over an active table (default: 5m).")
  private Duration cleanupInterval = CleanupSchedule.DEFAULT.interval();

  @Option(
      names = "--retention",
      paramLabel = "DURATION",
      description =
          "How long a superseded version stays readable, in tables without a retention property (default: the longest retention that was ever chosen for the table, and at least 7d).")
  private Optional<Duration> retention = CleanupSchedule.DEFAULT.retention();

  @Option(names = "--no-cleanup", description = "Schedule no cleanup.")
  private boolean noCleanup;

  @Option(names = "--no-maintenance", description = "Start no worker that compacts and purges.")
  private boolean noMaintenance;

  @Option(
      names = "--worker-java-option",
      paramLabel = "OPTION",
      description = "For the worker's JVM, such as --worker-java-option=-Xmx4g. Repeatable.")
  private List<String> workerJavaOptions = List.of();

  @Option(
      names = "--sequencer",
      paramLabel = "HOST:PORT",
      description = "A separate sequencer for upserts (default: a child process).")
  private @Nullable String sequencerAddress;

  @Option(
      names = "--sequencer-java-option",
      paramLabel = "OPTION",
      description = "For the JVM of the child sequencer. Repeatable.")
  private List<String> sequencerJavaOptions = List.of();

  @Option(
      names = "--cache-size",
      paramLabel = "SIZE",
      description = "Memory for file indexes, such as 4GiB (default: half of the heap).")
  private @Nullable String cacheSize;

  @Option(
      names = "--max-request-rate",
      paramLabel = "N",
      description = "Requests per second for each principal (default: ${DEFAULT-VALUE}).")
  private int maxRequestRate = ServerLimits.computeDefaults().maxRequestsPerSecond();

  @Option(
      names = "--no-warm-up",
      description = "Become ready sooner, and answer the first requests more slowly.")
  private boolean noWarmUp;

  @Override
  protected void runCommand() throws InterruptedException {
    TableServer server;
    try {
      server = TableServer.startServer(createSettings());
    } catch (IOException failure) {
      throw new CommandFailedException(
          "Cannot listen on %s, ports %d and %d: %s"
              .formatted(
                  bindAddress, port, httpPort, Throwables.getRootCause(failure).getMessage()));
    }
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(
                () -> {
                  LOG.atInfo().addKeyValue("address", server.getAddress()).log("Draining");
                  server.close();
                  LOG.atInfo().addKeyValue("address", server.getAddress()).log("Stopped");
                }));
    LOG.atInfo()
        .addKeyValue("address", server.getAddress())
        .addKeyValue("http", server.getHttpUri())
        .log("Ready");
    printResult(
        Map.of("address", server.getAddress(), "http_endpoint", server.getHttpUri().toString()),
        "Serving %s on %s; status page at %s/"
            .formatted(getOptions().requireWarehouse(), server.getAddress(), server.getHttpUri()));
    new CountDownLatch(1).await();
  }

  private List<String> getMembers() {
    List<String> addresses = members == null ? getOptions().getServers() : members;
    return addresses.equals(List.of(CatalogBuilder.NO_SERVERS)) ? List.of() : addresses;
  }

  private ServerSettings createSettings() {
    ServerLimits defaults = ServerLimits.computeDefaults();
    ServerSettings.Builder settings =
        ServerSettings.builder(getOptions().requireWarehouse())
            .setEnvironment(getOptions().getEnvironment())
            .setBindAddress(bindAddress)
            .setPort(port)
            .setHttpPort(httpPort)
            .setRegistersAddress(true)
            .setMembers(getMembers())
            .setAllowsInsecure(insecure)
            .setPeerSecurity(
                new ConnectionSecurity(
                    getOptions().findToken(),
                    Optional.empty(),
                    getOptions().findTrustedCertificates()))
            .setCleanup(
                noCleanup
                    ? Optional.empty()
                    : Optional.of(new CleanupSchedule(cleanupInterval, retention)))
            .setWorkerCommand(
                noMaintenance ? List.of() : WorkerCommandLine.buildCommand(workerJavaOptions))
            .setSequencerCommand(WorkerCommandLine.buildSequencerCommand(sequencerJavaOptions))
            .setLimits(
                new ServerLimits(
                    defaults.maxPendingCount(), defaults.maxBufferedByteCount(), maxRequestRate))
            .setWarmsUp(!noWarmUp);
    checkArgument(
        (certificateChain == null) == (privateKey == null),
        "--tls-certificate and --tls-key must be given together");
    checkArgument(
        !noMaintenance || workerJavaOptions.isEmpty(),
        "--worker-java-option cannot be used with --no-maintenance");
    checkArgument(
        sequencerAddress == null || sequencerJavaOptions.isEmpty(),
        "--sequencer-java-option cannot be used with --sequencer");
    Optional.ofNullable(sequencerAddress).ifPresent(settings::setSequencerAddress);
    if (certificateChain != null && privateKey != null) {
      settings.setTls(new TlsFiles(certificateChain, privateKey));
    }
    Optional.ofNullable(advertisedAddress).ifPresent(settings::setAdvertisedAddress);
    Optional.ofNullable(tokenFile).ifPresent(settings::setTokenFile);
    Optional.ofNullable(cacheSize)
        .map(Units::parseByteCount)
        .ifPresent(settings::setCacheByteCount);
    return settings.build();
  }
}
