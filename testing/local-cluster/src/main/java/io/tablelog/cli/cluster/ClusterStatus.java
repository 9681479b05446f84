package io.tablelog.cli.cluster;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The JSON result of the {@code cluster} commands.
 *
 * @param environment the variables that a client needs
 * @param icebergRestEndpoint null if the cluster has no table server
 */
public record ClusterStatus(
    Map<String, String> environment,
    String bucket,
    @Nullable String icebergRestEndpoint,
    String profile,
    List<NodeStatus> nodes) {}
