package io.tablelog.simulator.replication;

import io.tablelog.simulator.replica.Reply;
import io.tablelog.simulator.replica.Request;
import java.util.concurrent.CompletableFuture;

/** A replica as its callers see it, in this process or in another. */
public interface ReplicaClient {
  /** Sends a request once; the future always completes, exceptionally if there is no reply. */
  CompletableFuture<Reply> sendRequest(Request request);

  /** Returns the expected cost of a request relative to other replicas; 0 is this process. */
  int getLoad();
}
