package io.tablelog.enginebench.dashboard;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.enginebench.worker.Sample.QueryResult;
import io.tablelog.enginebench.workload.DayTotals;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import org.junit.jupiter.api.Test;

class CountingProxyTest {
  @Test
  void countsRequestsAndDistinctDataFilesAcrossReads() throws IOException {
    String threeRequests =
        """
        HEAD /b/data/a.parquet HTTP/1.1\r
        Host: h\r
        \r
        GET /b/data/a.parquet?x-id=GetObject HTTP/1.1\r
        \r
        GET /b/iceberg/deletes.parquet HTTP/1.1\r
        \r
        """;
    byte[] requests = threeRequests.repeat(1000).getBytes(UTF_8);
    DayTotals totals = new DayTotals(1, 2, 3);
    InetAddress loopback = InetAddress.getLoopbackAddress();
    try (ServerSocket store = new ServerSocket(0, 1, loopback);
        CountingProxy proxy =
            new CountingProxy(URI.create("http://127.0.0.1:" + store.getLocalPort()));
        Socket client = new Socket(loopback, URI.create(proxy.getEndpoint()).getPort());
        Socket connection = store.accept()) {
      for (int offset = 0; offset < requests.length; offset += 1000) {
        client.getOutputStream().write(requests, offset, 1000);
        assertThat(connection.getInputStream().readNBytes(1000)).startsWith(requests[offset]);
      }
      connection.getOutputStream().write(7);
      assertThat(client.getInputStream().read()).isEqualTo(7);
      assertThat(proxy.finishQuery(totals)).isEqualTo(new QueryResult(totals, 1, 3000));
      assertThat(proxy.finishQuery(totals)).isEqualTo(new QueryResult(totals, 0, 0));
    }
  }
}
