package io.tablelog.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.util.concurrent.MoreExecutors;
import io.grpc.Server;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.message.CommitResponse;
import io.tablelog.protocol.ConnectionSecurity;
import io.tablelog.protocol.GrpcConnection;
import io.tablelog.protocol.TablesGrpc;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import org.junit.jupiter.api.Test;

class OutdatedServerTest {
  /** Accepts any request through the one commit method that every release has. */
  private static final class FeaturelessService extends TablesGrpc.TablesImplBase {
    @Override
    public void commit(CommitRequest request, StreamObserver<CommitResponse> observer) {
      CommitResponse.Builder response = CommitResponse.newBuilder();
      response.getAcceptedBuilder().setVersion(2);
      observer.onNext(response.build());
      observer.onCompleted();
    }
  }

  @Test
  void getsNoRequestThatUsesAFeature() throws IOException {
    Server server =
        NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
            .addService(new FeaturelessService())
            .build()
            .start();
    try (GrpcConnection connection =
        new GrpcConnection(
            "127.0.0.1:" + server.getPort(),
            "/warehouse",
            ConnectionSecurity.NONE,
            MoreExecutors.directExecutor())) {
      CommitRequest.Builder request = CommitRequest.newBuilder().setTable("tags");
      assertThat(connection.submitCommit(request.build()).join().hasAccepted()).isTrue();

      request.getRecordBuilder().getEntryBuilder().addMembersBuilder().setWriterId("stream");

      assertThatThrownBy(connection.submitCommit(request.build())::join)
          .hasMessageContainingAll("features=[batch-groups]", "upgrade all servers");
    } finally {
      server.shutdownNow();
    }
  }
}
