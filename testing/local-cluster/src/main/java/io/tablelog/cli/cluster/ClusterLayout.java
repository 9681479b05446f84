package io.tablelog.cli.cluster;

import io.tablelog.cli.framework.Json;
import io.tablelog.simulator.FreePorts;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;

/** A cluster's settings and ports, which its directory stores in {@code cluster.json}. */
record ClusterLayout(ClusterSettings settings, List<Node> nodes) {
  static final String HOST = "127.0.0.1";
  static final String BUCKET = "tablelog";
  private static final String FILE_NAME = "cluster.json";

  /** One node. A storage node's two ports are equal. */
  record Node(NodeRole role, int index, int port, int httpPort) {
    String formatName() {
      return role + "-" + index;
    }

    String formatEndpoint() {
      return role == NodeRole.STORAGE ? formatHttpEndpoint() : HOST + ":" + port;
    }

    boolean reservePorts() {
      return FreePorts.reserveFormerPort(port) && FreePorts.reserveFormerPort(httpPort);
    }

    String formatHttpEndpoint() {
      return "http://" + HOST + ":" + httpPort;
    }
  }

  static ClusterLayout allocateLayout(ClusterSettings settings) {
    Iterator<URI> endpoints =
        FreePorts.reserveEndpoints(settings.storageNodeCount() + 2 * settings.tableServerCount())
            .iterator();
    List<Node> nodes = new ArrayList<>();
    for (int index = 0; index < settings.storageNodeCount(); index++) {
      int port = endpoints.next().getPort();
      nodes.add(new Node(NodeRole.STORAGE, index, port, port));
    }
    for (int index = 0; index < settings.tableServerCount(); index++) {
      nodes.add(
          new Node(NodeRole.SERVER, index, endpoints.next().getPort(), endpoints.next().getPort()));
    }
    return new ClusterLayout(settings, nodes);
  }

  static Optional<ClusterLayout> readLayout(Path directory) throws IOException {
    Path file = directory.resolve(FILE_NAME);
    return Files.exists(file)
        ? Optional.of(Json.MAPPER.readValue(file.toFile(), ClusterLayout.class))
        : Optional.empty();
  }

  void writeLayout(Path directory) throws IOException {
    Path temporaryFile = directory.resolve(FILE_NAME + ".tmp");
    Files.writeString(
        temporaryFile, Json.MAPPER.writerWithDefaultPrettyPrinter().writeValueAsString(this));
    Files.move(temporaryFile, directory.resolve(FILE_NAME), StandardCopyOption.ATOMIC_MOVE);
  }

  List<String> listEndpoints(NodeRole role) {
    return nodes.stream().filter(node -> node.role() == role).map(Node::formatEndpoint).toList();
  }

  List<URI> listStorageUris() {
    return listEndpoints(NodeRole.STORAGE).stream().map(URI::create).toList();
  }

  /** Reserves the ports of a stopped cluster. Returns false if a process listens on one. */
  boolean reservePorts() {
    return nodes.stream().allMatch(Node::reservePorts);
  }
}
