package io.tablelog.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.grpc.Status;
import io.tablelog.core.message.ReadRequest;
import io.tablelog.core.message.ReadResponse;
import io.tablelog.core.service.RequestContext;
import io.tablelog.protocol.ConnectionSecurity;
import io.tablelog.protocol.GrpcConnection;
import io.tablelog.protocol.Wire;
import java.time.Duration;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class DroppedConnectionTest extends ServerFixture {
  private static final Duration COMMAND_LINE_TIMEOUT = Duration.ofSeconds(30);

  @Test
  void closesASilentReadConnectionBeforeTheCommandLineTimeout() throws Exception {
    TableServer server = startServer(configureServer());
    TcpProxy proxy = closeLater(new TcpProxy());
    proxy.setTargetPort(server.getPort());
    GrpcConnection connection =
        closeLater(
            new GrpcConnection(
                proxy.getAddress(),
                Wire.identifyWarehouse(store),
                ConnectionSecurity.NONE,
                Runnable::run));
    // Reads alternate between two connections.
    assertThat(readHead(connection).getExists()).isFalse();
    assertThat(readHead(connection).getExists()).isFalse();
    proxy.pauseTraffic();

    Throwable failure = catchThrowable(() -> readHead(connection));

    assertThat(Status.fromThrowable(failure).getCode()).isEqualTo(Status.Code.UNAVAILABLE);
  }

  private static ReadResponse readHead(GrpcConnection connection) {
    return connection
        .readSnapshot(
            ReadRequest.newBuilder().setTable(TABLE).build(),
            RequestContext.createWithTimeout(COMMAND_LINE_TIMEOUT))
        .join();
  }
}
