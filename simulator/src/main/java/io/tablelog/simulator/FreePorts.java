package io.tablelog.simulator;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/** Finds loopback ports for servers that must know each other's addresses before they start. */
public final class FreePorts {
  // Below the ephemeral range, so no outgoing connection takes the port of a stopped server.
  private static final int MIN_PORT = 10_000;
  private static final int MAX_PORT = 32_000;

  private FreePorts() {}

  /** Returns distinct {@code http://127.0.0.1:port} addresses that are unbound at the moment. */
  public static List<URI> findEndpoints(int count) {
    List<URI> endpoints =
        ThreadLocalRandom.current()
            .ints(MAX_PORT - MIN_PORT, MIN_PORT, MAX_PORT)
            .distinct()
            .filter(FreePorts::isFree)
            .limit(count)
            .mapToObj(port -> URI.create("http://127.0.0.1:" + port))
            .toList();
    checkArgument(
        endpoints.size() == count, "Found %s free ports; expected %s", endpoints.size(), count);
    return endpoints;
  }

  private static boolean isFree(int port) {
    try (ServerSocket socket = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
      return socket.isBound();
    } catch (IOException e) {
      return false;
    }
  }
}
