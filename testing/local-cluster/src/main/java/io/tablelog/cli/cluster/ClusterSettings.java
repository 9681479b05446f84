package io.tablelog.cli.cluster;

import static com.google.common.base.Preconditions.checkArgument;

import io.tablelog.simulator.fault.LatencyProfile;
import java.util.List;

/**
 * The size and configuration of a {@link LocalCluster}.
 *
 * @param tableServerCount zero for a cluster whose clients commit directly
 * @param profile the name of the storage latency profile
 * @param serverJvmOptions such as {@code -Xmx4g}
 * @param serverArguments additional arguments of {@code tablelog server}
 */
public record ClusterSettings(
    int storageNodeCount,
    int tableServerCount,
    String profile,
    List<String> serverJvmOptions,
    List<String> serverArguments) {
  private static final int MAX_NODE_COUNT = 1000;

  public ClusterSettings {
    checkArgument(
        storageNodeCount >= 1 && storageNodeCount <= MAX_NODE_COUNT,
        "The number of storage nodes is %s; expected 1 to %s",
        storageNodeCount,
        MAX_NODE_COUNT);
    checkArgument(
        tableServerCount >= 0 && tableServerCount <= MAX_NODE_COUNT,
        "The number of table servers is %s; expected 0 to %s",
        tableServerCount,
        MAX_NODE_COUNT);
    var unused = LatencyProfile.parseName(profile);
    serverJvmOptions = List.copyOf(serverJvmOptions);
    serverArguments = List.copyOf(serverArguments);
  }

  public ClusterSettings(int storageNodeCount, int tableServerCount, String profile) {
    this(storageNodeCount, tableServerCount, profile, List.of(), List.of());
  }
}
