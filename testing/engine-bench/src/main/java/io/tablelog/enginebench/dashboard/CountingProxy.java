package io.tablelog.enginebench.dashboard;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.tablelog.enginebench.worker.Sample.QueryResult;
import io.tablelog.enginebench.workload.DayTotals;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Forwards one engine's connections to the store, and counts their requests. That gives every
 * engine and every release the same measure. A reader's requests have no bodies.
 */
final class CountingProxy implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(CountingProxy.class);
  private static final Pattern REQUEST_LINE =
      Pattern.compile("^[A-Z]+ ([^ ?]+)\\S* HTTP/1\\.1\r\n", Pattern.MULTILINE);
  private static final Pattern DATA_FILE = Pattern.compile(".*/data/.*\\.parquet");
  private static final int BACKLOG = 1024;

  private final URI target;
  private final ServerSocket listener =
      new ServerSocket(0, BACKLOG, InetAddress.getLoopbackAddress());
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final List<String> requestedPaths = new ArrayList<>();

  CountingProxy(URI target) throws IOException {
    this.target = target;
    threads.execute(this::acceptConnections);
  }

  String getEndpoint() {
    return "http://127.0.0.1:" + listener.getLocalPort();
  }

  /** Returns {@code totals} with the requests since the previous call. */
  synchronized QueryResult finishQuery(DayTotals totals) {
    long fileCount =
        requestedPaths.stream().distinct().filter(DATA_FILE.asMatchPredicate()).count();
    QueryResult result = new QueryResult(totals, fileCount, requestedPaths.size());
    requestedPaths.clear();
    return result;
  }

  private void acceptConnections() {
    while (!listener.isClosed()) {
      try {
        Socket client = listener.accept();
        threads.execute(() -> forwardConnection(client));
      } catch (IOException failure) {
        LOG.debug("The listener accepted no connection", failure);
      }
    }
  }

  private void forwardConnection(Socket client) {
    try (client;
        Socket store = new Socket(target.getHost(), target.getPort())) {
      client.setTcpNoDelay(true);
      store.setTcpNoDelay(true);
      threads.execute(() -> forwardResponses(store, client));
      forwardRequests(client.getInputStream(), store.getOutputStream());
    } catch (IOException failure) {
      LOG.debug("A connection ended", failure);
    }
  }

  private static void forwardResponses(Socket store, Socket client) {
    try (client) {
      store.getInputStream().transferTo(client.getOutputStream());
    } catch (IOException failure) {
      LOG.debug("A connection ended", failure);
    }
  }

  private void forwardRequests(InputStream input, OutputStream output) throws IOException {
    byte[] buffer = new byte[8192];
    String partialLine = "";
    for (int length; (length = input.read(buffer)) >= 0; ) {
      String text = partialLine + new String(buffer, 0, length, ISO_8859_1);
      recordRequests(REQUEST_LINE.matcher(text));
      partialLine = text.substring(text.lastIndexOf('\n') + 1);
      output.write(buffer, 0, length);
    }
  }

  private synchronized void recordRequests(Matcher requestLines) {
    requestLines.results().forEach(line -> requestedPaths.add(line.group(1)));
  }

  @Override
  public void close() throws IOException {
    listener.close();
    threads.shutdown();
  }
}
