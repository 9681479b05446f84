package io.tablelog.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.tablelog.client.Append;
import io.tablelog.client.Table;
import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.expression.PredicateCodec;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.log.TableFormats;
import io.tablelog.core.message.ReadRequest;
import io.tablelog.core.message.ReadResponse;
import io.tablelog.protocol.TablesGrpc;
import io.tablelog.server.request.ServerLimits;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Clients request full scans without a deadline, keep their connections alive, and read nothing.
 */
class StoppedReaderTest extends ServerFixture {
  private static final int FILE_COUNT = 50_000;
  private static final int STOPPED_READER_COUNT = 2;
  private static final int SCANS_PER_READER = 30;

  @Test
  void servesAnotherClientAndFreesAllMemoryWhenTheyDisconnect() throws Exception {
    TableServer server =
        startServer(configureServer().setLimits(new ServerLimits(10_000, 16 << 20, 100_000)));
    Table table = openClient(server).createTable(TABLE, DEFINITION);
    try (Append append = table.beginAppend()) {
      append.addFiles(
          Stream.generate(() -> describeFile(append.getFileAllocator().allocatePath()))
              .limit(FILE_COUNT)
              .toList());
      append.commitWithoutBatchId();
    }
    List<ManagedChannel> readers =
        Stream.generate(() -> startStoppedReader(server)).limit(STOPPED_READER_COUNT).toList();
    waitUntil(() -> !fetchPath(server, "/metrics").body().contains("tablelog_pending_reads 0.0"));

    // Scans take turns, so the stopped readers' responses fill the memory during the first few.
    for (int index = 0; index < 8; index++) {
      assertThat(table.planScan(Predicates.alwaysTrue()).files()).hasSize(FILE_COUNT + index);
      appendBatch(table, "writer", index);
    }

    readers.forEach(ManagedChannel::shutdownNow);
    waitUntil(() -> fetchPath(server, "/metrics").body().contains("tablelog_buffered_bytes 0.0"));
  }

  private ManagedChannel startStoppedReader(TableServer server) {
    ManagedChannel channel =
        Grpc.newChannelBuilderForAddress(
                "127.0.0.1", server.getPort(), InsecureChannelCredentials.create())
            .build();
    closeLater((AutoCloseable) channel::shutdownNow);
    ReadRequest scan =
        ReadRequest.newBuilder()
            .setTable(TABLE)
            .setCapabilities(TableFormats.CAPABILITIES)
            .setPredicate(PredicateCodec.encodePredicate(BoundPredicate.ALWAYS_TRUE))
            .build();
    for (int index = 0; index < SCANS_PER_READER; index++) {
      ClientCall<ReadRequest, ReadResponse> call =
          channel.newCall(TablesGrpc.getReadMethod(), CallOptions.DEFAULT);
      call.start(new ClientCall.Listener<>() {}, new Metadata());
      call.sendMessage(scan);
      call.halfClose();
    }
    return channel;
  }
}
