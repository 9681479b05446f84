package io.tablelog.server;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Stands between clients and one server, so that a test can pause it or cut it off. */
final class TcpProxy implements AutoCloseable {
  private final ServerSocket listener = new ServerSocket(0, 128, InetAddress.getLoopbackAddress());
  private final List<Socket> sockets = new CopyOnWriteArrayList<>();
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private volatile CompletableFuture<Void> resumed = completedFuture(null);
  private volatile int targetPort;

  TcpProxy() throws IOException {
    threads.execute(this::acceptConnections);
  }

  String getAddress() {
    return "127.0.0.1:" + listener.getLocalPort();
  }

  void setTargetPort(int port) {
    targetPort = port;
  }

  /** Holds all bytes, as the kernel does for a stopped process. */
  void pauseTraffic() {
    resumed = new CompletableFuture<>();
  }

  void resumeTraffic() {
    resumed.complete(null);
  }

  /** Closes all connections and refuses new ones, as after a kill. */
  @Override
  public void close() throws IOException {
    listener.close();
    for (Socket socket : sockets) {
      socket.close();
    }
    resumeTraffic();
    threads.shutdown();
  }

  private void acceptConnections() {
    while (!listener.isClosed()) {
      try {
        Socket client = listener.accept();
        sockets.add(client);
        threads.execute(() -> connectToTarget(client));
      } catch (IOException closed) {
        return;
      }
    }
  }

  private void connectToTarget(Socket client) {
    try (client;
        Socket server = new Socket(InetAddress.getLoopbackAddress(), targetPort)) {
      sockets.add(server);
      threads.execute(() -> copyBytes(server, client));
      copyBytes(client, server);
    } catch (IOException refused) {
      // The client sees its connection close.
    }
  }

  private void copyBytes(Socket source, Socket target) {
    byte[] buffer = new byte[1 << 16];
    try (source;
        target) {
      target.setTcpNoDelay(true);
      for (int length; (length = source.getInputStream().read(buffer)) > 0; ) {
        resumed.join();
        target.getOutputStream().write(buffer, 0, length);
      }
    } catch (IOException closed) {
      // Either side may close at any time.
    }
  }
}
