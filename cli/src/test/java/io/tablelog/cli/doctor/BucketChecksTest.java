package io.tablelog.cli.doctor;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.sun.net.httpserver.HttpServer;
import io.tablelog.storage.s3.BucketConfiguration;
import io.tablelog.storage.s3.S3ObjectStore;
import io.tablelog.storage.s3.S3Settings;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.OptionalInt;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BucketChecksTest {
  @ParameterizedTest
  @CsvSource({"7,true,PASS", "8,true,WARN", "7,false,WARN"})
  void warnsIfOldVersionsOrDeleteMarkersStay(
      int dayCount, boolean removesMarkers, Finding.Status expectedStatus) {
    BucketConfiguration bucket =
        new BucketConfiguration(List.of(), true, OptionalInt.of(dayCount), removesMarkers);

    assertThat(BucketChecks.checkVersioning("Versioning", bucket, true).status())
        .isEqualTo(expectedStatus);
  }

  @Test
  void reportsAnExpiringRuleAlthoughVersioningCannotBeRead() throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            boolean isLifecycle = exchange.getRequestURI().getQuery().startsWith("lifecycle");
            String body =
                isLifecycle
                    ? "<LifecycleConfiguration><Rule><ID>expire-all</ID><Status>Enabled</Status><Expiration><Days>30</Days></Expiration></Rule></LifecycleConfiguration>"
                    : "<Error><Code>AccessDenied</Code></Error>";
            exchange.sendResponseHeaders(isLifecycle ? 200 : 403, 0);
            exchange.getResponseBody().write(body.getBytes(UTF_8));
          }
        });
    server.start();
    URI endpoint = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
    Findings findings = new Findings();

    try (var store =
        new S3ObjectStore(S3Settings.forEndpoints(List.of(endpoint), "test", "test"), "bucket")) {
      BucketChecks.checkConfiguration(store, findings);
    } finally {
      server.stop(0);
    }

    assertThat(findings.listFindings())
        .extracting(Finding::name, Finding::status)
        .contains(
            tuple("lifecycle rules", Finding.Status.FAIL),
            tuple("versioning", Finding.Status.WARN));
  }
}
