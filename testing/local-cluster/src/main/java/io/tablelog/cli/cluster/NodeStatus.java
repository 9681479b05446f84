package io.tablelog.cli.cluster;

import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * One node of a {@link LocalCluster}.
 *
 * @param pid the node's process, or null if it is not running
 * @param endpoint a storage node's S3 URL, or a table server's {@code host:port}
 * @param httpEndpoint the URL of the node's HTTP interface
 */
public record NodeStatus(
    String name,
    NodeRole role,
    @Nullable Long pid,
    boolean running,
    String endpoint,
    String httpEndpoint,
    Path dataDirectory,
    Path logFile) {}
