package io.tablelog.promisecheck.fault;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Forwards connections from one loopback port to another, and can delay or reset them. */
final class TcpProxy implements AutoCloseable {
  /** What happens to traffic. Held bytes are delivered late, even if their sender has ended. */
  enum Mode {
    OPEN,
    HOLD_ALL,
    HOLD_RESPONSES,
    RESET
  }

  private final ServerSocket listener;
  private final int targetPort;
  private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();
  private Mode mode = Mode.OPEN;

  TcpProxy(int targetPort) throws IOException {
    this.targetPort = targetPort;
    listener = new ServerSocket(0, 512, InetAddress.getLoopbackAddress());
    startThread(this::acceptConnections);
  }

  /** Returns the {@code host:port} that clients connect to. */
  String getAddress() {
    return "127.0.0.1:" + listener.getLocalPort();
  }

  synchronized void setMode(Mode newMode) {
    mode = newMode;
    if (mode == Mode.RESET) {
      sockets.forEach(this::closeSocket);
    }
    notifyAll();
  }

  private void acceptConnections() {
    while (!listener.isClosed()) {
      try {
        Socket client = listener.accept();
        startThread(() -> forwardConnection(client));
      } catch (IOException e) {
        // The listener is closed, or the client has already disconnected.
      }
    }
  }

  private void forwardConnection(Socket client) {
    Socket server = new Socket();
    sockets.addAll(List.of(client, server));
    try {
      server.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), targetPort));
      Thread responses = startThread(() -> forwardBytes(server, client, true));
      forwardBytes(client, server, false);
      Uninterruptibles.joinUninterruptibly(responses);
    } catch (IOException e) {
      // The target is down. The client sees a closed connection.
    } finally {
      closeSocket(client);
      closeSocket(server);
    }
  }

  private void forwardBytes(Socket source, Socket target, boolean carriesResponses) {
    byte[] buffer = new byte[16 * 1024];
    try {
      target.setTcpNoDelay(true);
      while (true) {
        int byteCount = source.getInputStream().read(buffer);
        waitUntilOpen(carriesResponses);
        if (byteCount < 0) {
          target.shutdownOutput();
          return;
        }
        target.getOutputStream().write(buffer, 0, byteCount);
      }
    } catch (IOException | InterruptedException e) {
      closeSocket(source);
      closeSocket(target);
    }
  }

  private synchronized void waitUntilOpen(boolean carriesResponses)
      throws IOException, InterruptedException {
    while (mode == Mode.HOLD_ALL || (mode == Mode.HOLD_RESPONSES && carriesResponses)) {
      wait();
    }
    if (mode == Mode.RESET) {
      throw new IOException("The proxy resets connections");
    }
  }

  private void closeSocket(Socket socket) {
    sockets.remove(socket);
    try {
      socket.close();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Thread startThread(Runnable task) {
    Thread thread = new Thread(task);
    thread.setDaemon(true);
    thread.start();
    return thread;
  }

  @Override
  public void close() throws IOException {
    listener.close();
    setMode(Mode.RESET);
  }
}
