package io.tablelog.server;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.core.admission.AdmissionControl;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.core.runtime.SystemScheduler;
import io.tablelog.core.service.RequestClass;
import io.tablelog.protocol.BatchConnection;
import io.tablelog.protocol.BatchRequest;
import io.tablelog.protocol.BatchResponse;
import io.tablelog.protocol.ConnectionSecurity;
import io.tablelog.protocol.GrpcConnection;
import io.tablelog.server.access.AccessPolicy;
import io.tablelog.server.metrics.ServerMetrics;
import io.tablelog.server.request.ServerLimits;
import io.tablelog.server.rpc.RpcListener;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.Optional;
import org.junit.jupiter.api.Test;

final class BatchOverloadTest {
  @Test
  void leavesABatchUndecidedIfItsResponseGetsNoMemory() throws IOException {
    Scheduler scheduler = SystemScheduler.getInstance();
    AdmissionControl admission = new AdmissionControl(scheduler, 1024, 1 << 20);
    RpcListener listener =
        new RpcListener(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            "warehouse",
            Optional.empty(),
            () -> AccessPolicy.OPEN,
            ServerLimits.computeDefaults(),
            new ServerMetrics(scheduler));
    listener.serveBatches(
        admission,
        BatchRequest::getSerializedSize,
        (caller, request) -> {
          assertThat(
                  admission
                      .createPermit("other", () -> {})
                      .tryExecute(RequestClass.BATCH, request.getTable(), 1 << 18))
              .isTrue();
          return completedFuture(
              BatchResponse.newBuilder().setUndecided("x".repeat(1 << 18)).build());
        });
    listener.servePings();
    String address = "127.0.0.1:" + listener.getPort();
    try (BatchConnection connection =
        new BatchConnection(
            address,
            new GrpcConnection(address, "warehouse", ConnectionSecurity.NONE, Runnable::run),
            scheduler)) {
      BatchResponse response =
          connection
              .submitBatch(BatchRequest.newBuilder().setTable("t").build(), Duration.ofMinutes(1))
              .join();

      // On a saturated machine, a late ping can end the call first, with the same outcome.
      assertThat(response.getUndecided()).containsAnyOf("no memory", "does not answer");
    } finally {
      listener.close(Duration.ZERO);
    }
  }
}
