package io.tablelog.server.rpc;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.Message;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.service.ServiceException;
import io.tablelog.protocol.Wire;
import io.tablelog.server.metrics.ServerMetrics;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;

/** One request and its answer. */
final class UnaryCall<Q, R extends Message> extends ServerCall.Listener<Q> {
  private final ServerCall<Q, R> call;
  private final Function<Q, CompletableFuture<R>> handler;
  private final BufferBudget.Account account = BufferBudget.getCurrentAccount();
  private final ServerMetrics metrics;
  private final AtomicBoolean answered = new AtomicBoolean();
  private boolean received;

  UnaryCall(
      ServerCall<Q, R> call, Function<Q, CompletableFuture<R>> handler, ServerMetrics metrics) {
    this.call = call;
    this.handler = handler;
    this.metrics = metrics;
  }

  void readRequest() {
    account.setRefusal(this::refuseForMemory);
    call.request(1);
  }

  /** Refuses the call before the engines see it. */
  void refuseCall(ServiceException.Code code, String message) {
    if (!answered.get()) {
      metrics.recordFailure("transport", code);
      sendFailure(new ServiceException(code, message));
    }
  }

  @Override
  public void onMessage(Q request) {
    received = true;
    if (!account.tryChargePredicates(countPredicateBytes(request))) {
      refuseForMemory();
    }
    if (answered.get()) {
      return;
    }
    var unused =
        Futures.callOperation(() -> handler.apply(request))
            .whenComplete(
                (response, failure) -> {
                  if (failure == null) {
                    sendResponse(response);
                  } else {
                    sendFailure(
                        Futures.unwrapFailure(failure) instanceof ServiceException known
                            ? known
                            : new ServiceException(
                                ServiceException.Code.INTERNAL, failure.toString()));
                  }
                });
  }

  @Override
  public void onHalfClose() {
    if (!received) {
      refuseCall(ServiceException.Code.INVALID_REQUEST, "The call has no request message");
    }
  }

  private static long countPredicateBytes(Object request) {
    if (request instanceof CommitRequest commit) {
      return (long) commit.getSerializedSize() - commit.getRecord().getEntry().getSerializedSize();
    }
    return ((Message) request).getSerializedSize();
  }

  private void refuseForMemory() {
    refuseCall(ServiceException.Code.OVERLOADED, "The server's message buffers are full");
  }

  private void sendResponse(R response) {
    if (!account.tryCharge(response.getSerializedSize())) {
      refuseForMemory();
    } else if (answered.compareAndSet(false, true)) {
      call.sendHeaders(new Metadata());
      call.sendMessage(response);
      call.close(Status.OK, new Metadata());
    }
  }

  private void sendFailure(ServiceException failure) {
    if (answered.compareAndSet(false, true)) {
      StatusRuntimeException encoded = Wire.encodeFailure(failure);
      call.close(encoded.getStatus(), requireNonNull(encoded.getTrailers()));
    }
  }
}
