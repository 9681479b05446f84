package io.tablelog.cli.cluster;

import io.tablelog.cli.framework.Processes;
import io.tablelog.cli.server.ServerJvmOptions;
import io.tablelog.simulator.StorageNodeCommand;
import io.tablelog.simulator.StorageNodeSettings;
import io.tablelog.simulator.fault.LatencyProfile;
import java.util.ArrayList;
import java.util.List;

/** The command lines that start the nodes of a cluster. */
final class NodeCommands {
  private NodeCommands() {}

  static List<String> buildCommand(ClusterLayout layout, NodeProcess process) {
    ClusterLayout.Node node = process.getNode();
    ClusterSettings settings = layout.settings();
    if (node.role() == NodeRole.STORAGE) {
      List<String> command =
          new ArrayList<>(
              StorageNodeCommand.buildProcessCommand(
                  new StorageNodeSettings(
                      node.index(),
                      layout.listStorageUris(),
                      ClusterLayout.HOST,
                      process.getDataDirectory(),
                      LatencyProfile.parseName(settings.profile()),
                      List.of(ClusterLayout.BUCKET))));
      command.addAll(1, Processes.listInheritedJvmOptions());
      return command;
    }
    List<String> arguments =
        new ArrayList<>(
            List.of(
                "server",
                "--port=" + node.port(),
                "--http-port=" + node.httpPort(),
                "--members=" + String.join(",", layout.listEndpoints(NodeRole.SERVER))));
    arguments.addAll(settings.serverArguments());
    List<String> jvmOptions =
        new ArrayList<>(
            ServerJvmOptions.chooseSharedOptions(
                settings.tableServerCount(), settings.serverJvmOptions()));
    jvmOptions.addAll(settings.serverJvmOptions());
    return Processes.buildJavaCommand(jvmOptions, Processes.MAIN_CLASS, arguments);
  }
}
