package io.tablelog.bench;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.net.HostAndPort;
import io.tablelog.bench.environment.BenchEnvironment;
import io.tablelog.bench.load.ClientShare;
import io.tablelog.bench.worker.Worker;
import io.tablelog.cli.framework.BaseCommand;
import io.tablelog.cli.framework.CommandPlugin;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The {@code bench-worker} command. */
@Command(
    name = "bench-worker",
    description = "Run a share of the clients of one 'bench --listen' run, and exit.",
    footer = "  tablelog bench-worker --coordinator bench.example.com:7500 --kinds writer")
@CommandPlugin.HelpOrder(4)
public final class BenchWorkerCommand extends BaseCommand implements CommandPlugin {
  @Option(
      names = "--coordinator",
      required = true,
      paramLabel = "HOST:PORT",
      converter = AddressConverter.class,
      description = "Where the 'bench' command listens.")
  private HostAndPort coordinator;

  @Option(
      names = "--kinds",
      split = ",",
      paramLabel = "KIND",
      defaultValue = "writer,merge,dashboard",
      description = "The kinds of client to run (default: ${DEFAULT-VALUE}).")
  private List<String> kinds;

  @Override
  protected void runCommand() throws IOException, InterruptedException {
    checkArgument(
        ClientShare.KINDS.containsAll(kinds),
        "--kinds=%s must be among %s",
        kinds,
        ClientShare.KINDS);
    try (BenchEnvironment environment =
        BenchEnvironment.ofWarehouse(
            getOptions().requireWarehouse(),
            getOptions().getEnvironment(),
            getOptions().getServers())) {
      Worker.joinRun(coordinator, Set.copyOf(kinds), environment);
    }
  }
}
