package io.tablelog.simulator;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Reserves loopback ports for servers that must know each other's addresses before they start.
 *
 * <p>A reservation is a socket that is bound but does not listen, and lasts until this process
 * ends. On Linux, it makes a bind without {@code SO_REUSEADDR} fail, and so every other
 * reservation, in any process. A server binds with that option, and can start and restart on the
 * port. Other systems only get a port that was free.
 */
public final class FreePorts {
  // Below the ephemeral range, so no outgoing connection takes the port of a stopped server.
  private static final int MIN_PORT = 10_000;
  private static final int MAX_PORT = 32_000;
  private static final String HOST = "127.0.0.1";
  private static final boolean IS_LINUX = System.getProperty("os.name").equals("Linux");

  /** An unreachable socket would be closed. */
  private static final Map<Integer, Socket> RESERVATIONS = new HashMap<>();

  private FreePorts() {}

  /** Reserves distinct {@code http://127.0.0.1:port} addresses. */
  public static List<URI> reserveEndpoints(int count) {
    List<URI> endpoints =
        ThreadLocalRandom.current()
            .ints(MAX_PORT - MIN_PORT, MIN_PORT, MAX_PORT)
            .distinct()
            .filter(port -> reservePort(port, false))
            .limit(count)
            .mapToObj(port -> URI.create("http://" + HOST + ":" + port))
            .toList();
    checkArgument(
        endpoints.size() == count, "Found %s free ports; expected %s", endpoints.size(), count);
    return endpoints;
  }

  /**
   * Reserves the port of a stopped server, whose closed connections may still be bound to it.
   *
   * @return false if a process listens on {@code port}
   */
  public static boolean reserveFormerPort(int port) {
    return reservePort(port, true);
  }

  private static synchronized boolean reservePort(int port, boolean sharesPort) {
    Socket socket = new Socket();
    try {
      try {
        socket.setReuseAddress(sharesPort);
        socket.bind(new InetSocketAddress(HOST, port));
        socket.setReuseAddress(true);
        if (IS_LINUX) {
          RESERVATIONS.putIfAbsent(port, socket);
        }
        return true;
      } catch (BindException inUse) {
        return false;
      } finally {
        if (!socket.equals(RESERVATIONS.get(port))) {
          socket.close();
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot reserve port " + port, e);
    }
  }
}
