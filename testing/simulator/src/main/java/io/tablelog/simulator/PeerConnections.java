package io.tablelog.simulator;

import io.tablelog.simulator.replica.Reply;
import io.tablelog.simulator.replica.Request;
import io.tablelog.simulator.replication.ReplicaClient;
import io.tablelog.simulator.transport.PeerClient;
import java.util.concurrent.CompletableFuture;

/**
 * Another node's replica. Chunks have their own connection, so no small request queues behind them.
 */
record PeerConnections(PeerClient smallRequests, PeerClient chunkRequests)
    implements ReplicaClient {
  @Override
  public CompletableFuture<Reply> sendRequest(Request request) {
    return (request.transfersChunks() ? chunkRequests : smallRequests).sendRequest(request);
  }

  @Override
  public int getLoad() {
    return 1 + smallRequests.getPendingCallCount() + chunkRequests.getPendingCallCount();
  }
}
