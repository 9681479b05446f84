package io.tablelog.cli.cluster;

import io.tablelog.cli.framework.BaseCommand;
import io.tablelog.cli.framework.CommandPlugin;
import io.tablelog.simulator.SimulatorAdmin;
import io.tablelog.simulator.admin.AdminProtocol;
import io.tablelog.simulator.fault.Faults;
import io.tablelog.simulator.fault.LatencyProfile;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code cluster} subcommands. */
@Command(
    name = "cluster",
    description = "Run storage nodes and table servers as processes on this machine.",
    sortOptions = false,
    abbreviateSynopsis = true,
    synopsisSubcommandLabel = "COMMAND",
    commandListHeading = "%nCommands:%n",
    subcommands = {
      ClusterCommand.Up.class,
      ClusterCommand.Status.class,
      ClusterCommand.StartNode.class,
      ClusterCommand.StopNode.class,
      ClusterCommand.SetFaults.class,
      ClusterCommand.Down.class
    })
@CommandPlugin.HelpOrder(2)
public final class ClusterCommand implements CommandPlugin {
  private abstract static class Subcommand extends BaseCommand {
    @Option(
        names = "--directory",
        required = true,
        paramLabel = "DIRECTORY",
        description = "Holds the cluster's configuration, data and logs.")
    Path directory;

    void printStatus(LocalCluster cluster) throws IOException {
      ClusterStatus status = cluster.getStatus();
      if (getOptions().isJson()) {
        getConsole().printJson(status);
        return;
      }
      printItems(
          status.nodes().iterator(),
          List.of("name", "pid", "endpoint", "http_endpoint", "log_file"),
          node ->
              List.of(
                  node.name(),
                  Objects.requireNonNullElse(node.pid(), "stopped"),
                  node.endpoint(),
                  node.httpEndpoint(),
                  node.logFile()));
      if (status.nodes().stream().anyMatch(NodeStatus::running)) {
        getConsole().printLine("");
        status
            .environment()
            .forEach((name, value) -> getConsole().printLine("export " + name + "=" + value));
      }
    }
  }

  @Command(
      name = "up",
      description =
          "Start a cluster, or the stopped nodes of an existing one, and wait until it is ready.",
      footer = {
        "  tablelog cluster up --directory /tmp/cluster --profile s3-standard",
        "  eval \"$(tablelog cluster status --directory /tmp/cluster | grep ^export)\""
      })
  static final class Up extends Subcommand {
    @Option(
        names = "--storage-nodes",
        paramLabel = "N",
        description = "Storage nodes (default: 3, or as in the existing cluster).")
    private @Nullable Integer storageNodeCount;

    @Option(
        names = "--table-servers",
        paramLabel = "M",
        description = "Table servers; 0 for direct mode (default: 2, or as before).")
    private @Nullable Integer tableServerCount;

    @Option(
        names = "--profile",
        paramLabel = "PROFILE",
        description =
            "Storage latency: none, s3-standard, s3-throttled or s3-express (default: none, or as before).")
    private @Nullable String profile;

    @Option(
        names = "--server-jvm-option",
        paramLabel = "OPTION",
        description = "A JVM option of the table servers, such as -Xmx4g. Repeatable.")
    private List<String> serverJvmOptions = new ArrayList<>();

    @Override
    protected void runCommand() throws IOException, InterruptedException {
      ClusterSettings previous =
          ClusterLayout.readLayout(directory)
              .map(ClusterLayout::settings)
              .orElse(new ClusterSettings(3, 2, "none"));
      ClusterSettings settings =
          new ClusterSettings(
              Objects.requireNonNullElse(storageNodeCount, previous.storageNodeCount()),
              Objects.requireNonNullElse(tableServerCount, previous.tableServerCount()),
              Objects.requireNonNullElse(profile, previous.profile()),
              serverJvmOptions.isEmpty() ? previous.serverJvmOptions() : serverJvmOptions,
              previous.serverArguments());
      LocalCluster cluster = LocalCluster.startCluster(directory, settings);
      cluster.detachNodes();
      printStatus(cluster);
    }
  }

  @Command(
      name = "status",
      description = "Show the nodes and the variables that a client needs.",
      footer = "  tablelog cluster status --directory /tmp/cluster --json")
  static final class Status extends Subcommand {
    @Override
    protected void runCommand() throws IOException {
      printStatus(LocalCluster.openCluster(directory));
    }
  }

  @Command(
      name = "start-node",
      description = "Start a stopped node on its previous port and data directory.",
      footer = "  tablelog cluster start-node storage-1 --directory /tmp/cluster")
  static final class StartNode extends Subcommand {
    @Parameters(paramLabel = "NAME", description = "The node, as 'cluster status' names it.")
    private String nodeName;

    @Override
    protected void runCommand() throws IOException, InterruptedException {
      LocalCluster cluster = LocalCluster.openCluster(directory);
      if (!cluster.startNode(nodeName)) {
        getConsole()
            .printMessage(
                nodeName + " is running but not ready yet; it waits for the other storage nodes");
      }
      printStatus(cluster);
    }
  }

  @Command(
      name = "stop-node",
      description = "Stop a node gracefully, and keep its data.",
      footer = "  tablelog cluster stop-node server-0 --directory /tmp/cluster")
  static final class StopNode extends Subcommand {
    @Parameters(paramLabel = "NAME", description = "The node, as 'cluster status' names it.")
    private String nodeName;

    @Override
    protected void runCommand() throws IOException, InterruptedException {
      LocalCluster cluster = LocalCluster.openCluster(directory);
      cluster.stopNode(nodeName);
      printStatus(cluster);
    }
  }

  @Command(
      name = "faults",
      description =
          "Show or set the storage nodes' faults and latency, and show their request counts.",
      footer = {
        "  tablelog cluster faults '{\"lostResponseRatio\": 0.2}' --directory /tmp/cluster",
        "  tablelog cluster faults '{}' --profile s3-express --directory /tmp/cluster"
      })
  static final class SetFaults extends Subcommand {
    @Parameters(
        paramLabel = "JSON",
        arity = "0..1",
        description = "Replaces all faults; {} clears them. See docs/reference/simulator.md.")
    private @Nullable String faultsJson;

    @Option(
        names = "--profile",
        paramLabel = "PROFILE",
        description = "The latency profile, until a node restarts.")
    private @Nullable String profileName;

    @Override
    protected void runCommand() throws IOException {
      SimulatorAdmin admin =
          new SimulatorAdmin(LocalCluster.openCluster(directory).getStorageEndpoints());
      LatencyProfile profile = profileName == null ? null : LatencyProfile.parseName(profileName);
      if (faultsJson != null) {
        admin.setFaults(
            AdminProtocol.decodeMessage(faultsJson.getBytes(StandardCharsets.UTF_8), Faults.class));
      }
      if (profile != null) {
        admin.setProfile(profile);
      }
      getConsole().printJson(admin.getStatuses());
    }
  }

  @Command(
      name = "down",
      description = "Stop all nodes. The data stays in the directory.",
      footer = "  tablelog cluster down --directory /tmp/cluster")
  static final class Down extends Subcommand {
    @Override
    protected void runCommand() throws IOException {
      LocalCluster cluster = LocalCluster.openCluster(directory);
      cluster.close();
      printStatus(cluster);
    }
  }
}
