package io.tablelog.simulator.http;

import io.netty.buffer.ByteBuf;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** One request in progress. All methods are called on the connection's event loop. */
public interface Exchange {
  /** Consumes body bytes; the connection reads no more until the returned future completes. */
  CompletableFuture<?> receiveContent(ByteBuf content);

  /** Returns a response to send now, closing the connection, if the body must not be received. */
  Optional<Response> findRefusal();

  /** Ends the body, and returns the response. A future that never completes sends none. */
  CompletableFuture<Response> finishRequest();

  /** Reports that the body will never end. */
  void abortRequest();
}
