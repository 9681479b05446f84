package io.tablelog.simulator;

import static com.google.common.base.Preconditions.checkArgument;

import io.tablelog.simulator.fault.LatencyProfile;
import io.tablelog.simulator.object.Buckets;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The settings of one storage node. All nodes of a cluster have the same endpoints and buckets.
 *
 * @param nodeIndex this node's index in {@code endpoints}, which also gives its port
 * @param endpoints every node as {@code http://host:port}. Addresses may change between runs; the
 *     number of nodes may not
 * @param bindAddress the local address to listen on
 * @param buckets the buckets that exist from the start
 */
public record StorageNodeSettings(
    int nodeIndex,
    List<URI> endpoints,
    String bindAddress,
    Path dataDirectory,
    LatencyProfile profile,
    List<String> buckets) {
  public static final String LOOPBACK_ADDRESS = "127.0.0.1";

  public StorageNodeSettings {
    endpoints = List.copyOf(endpoints);
    buckets = List.copyOf(buckets);
    checkArgument(
        nodeIndex >= 0 && nodeIndex < endpoints.size(),
        "nodeIndex is %s, but there are %s endpoints",
        nodeIndex,
        endpoints.size());
    for (URI endpoint : endpoints) {
      checkArgument(
          "http".equals(endpoint.getScheme())
              && endpoint.getHost() != null
              && endpoint.getPort() > 0,
          "Endpoint %s is not of the form http://host:port",
          endpoint);
    }
    checkArgument(
        endpoints.stream().map(URI::getAuthority).distinct().count() == endpoints.size(),
        "The endpoints contain a duplicate, whose votes would count twice");
    for (String bucket : buckets) {
      checkArgument(Buckets.isValidName(bucket), "Invalid bucket name '%s'", bucket);
    }
  }

  /** Returns the settings of a cluster on free loopback ports, with one subdirectory per node. */
  public static List<StorageNodeSettings> createLocalCluster(
      int nodeCount, Path directory, LatencyProfile profile, List<String> buckets) {
    checkArgument(nodeCount > 0, "nodeCount is %s; expected at least 1", nodeCount);
    List<URI> endpoints = FreePorts.reserveEndpoints(nodeCount);
    return IntStream.range(0, nodeCount)
        .mapToObj(
            index ->
                new StorageNodeSettings(
                    index,
                    endpoints,
                    LOOPBACK_ADDRESS,
                    directory.resolve("storage-" + index),
                    profile,
                    buckets))
        .toList();
  }

  public URI getEndpoint() {
    return endpoints.get(nodeIndex);
  }
}
