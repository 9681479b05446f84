package io.tablelog.server.rpc;

import static java.util.Objects.requireNonNull;

import io.grpc.Context;
import io.grpc.Metadata;
import io.grpc.ServerStreamTracer;
import java.util.concurrent.TimeoutException;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Gives a call what gRPC's listener lacks: its bytes as they arrive, and a reset of its stream. */
final class CallTracer extends ServerStreamTracer {
  static final Factory FACTORY =
      new Factory() {
        @Override
        public ServerStreamTracer newServerStreamTracer(String method, Metadata headers) {
          return new CallTracer();
        }
      };

  private static final Context.Key<CallTracer> CURRENT = Context.key("tablelog-call-tracer");

  private volatile LongConsumer arrivalListener = byteCount -> {};
  private volatile Context.@Nullable CancellableContext context;
  private long arrivedByteCount;

  /** Returns the tracer of the call that is being started on this thread. */
  static CallTracer getCurrent() {
    return requireNonNull(CURRENT.get());
  }

  /** {@code listener} gets the number of the request's bytes that have arrived so far. */
  void setArrivalListener(LongConsumer listener) {
    arrivalListener = listener;
  }

  /** Discards the buffered data. gRPC resets the stream of a closed call only for a timeout. */
  void resetStream() {
    requireNonNull(context).cancel(new TimeoutException("The client stopped transferring data"));
  }

  @Override
  public Context filterContext(Context parent) {
    Context.CancellableContext cancellable = parent.withValue(CURRENT, this).withCancellation();
    context = cancellable;
    return cancellable;
  }

  @Override
  public void inboundWireSize(long byteCount) {
    arrivedByteCount += byteCount;
    arrivalListener.accept(arrivedByteCount);
  }
}
