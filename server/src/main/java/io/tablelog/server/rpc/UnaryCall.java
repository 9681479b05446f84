package io.tablelog.server.rpc;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Strings;
import com.google.common.primitives.Ints;
import com.google.protobuf.Message;
import io.grpc.Grpc;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.tablelog.core.admission.AdmissionControl;
import io.tablelog.core.admission.AdmissionControl.Permit;
import io.tablelog.core.format.Entry;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.service.RequestClass;
import io.tablelog.core.service.RequestContext;
import io.tablelog.core.service.ServiceException;
import io.tablelog.core.service.ServiceException.Code;
import io.tablelog.core.service.TableRequest;
import io.tablelog.core.service.TableService;
import io.tablelog.protocol.BatchResponse;
import io.tablelog.protocol.SequencingGrpc;
import io.tablelog.protocol.TablesGrpc;
import io.tablelog.protocol.Wire;
import io.tablelog.server.metrics.ServerMetrics;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One request and its answer. It is admitted from its headers, before its message is read. */
final class UnaryCall<Q, R extends Message> extends ServerCall.Listener<Q> {
  /** Roughly the heap that one encoded byte of a predicate takes once it is decoded. */
  private static final long PREDICATE_EXPANSION = 24;

  /** Long file lists are staged, so a request's bytes beyond this are assumed to be predicates. */
  private static final int MAX_FILE_BYTE_COUNT = 512 << 10;

  private static final long BYTES_PER_CHANGED_FILE = 256;

  private static final String OVERLOAD_MESSAGE =
      "The server has no memory left for this client and table";

  /** A decoded request: what it is charged as, and how it runs. */
  record Work<R>(
      RequestClass requestClass,
      String table,
      long heapByteCount,
      Function<RequestContext, CompletableFuture<R>> run) {
    static <R> Work<R> of(TableRequest<R> request, TableService service) {
      return new Work<>(
          request.getRequestClass(),
          request.getTable(),
          estimateHeapBytes(request.message()),
          context -> service.sendRequest(request, context));
    }
  }

  private final ServerCall<Q, R> call;
  private final Function<Q, Work<R>> describeWork;
  private final ServerMetrics metrics;
  private final CallTracer tracer = CallTracer.getCurrent();
  private final Permit permit;
  private final AtomicBoolean answered = new AtomicBoolean();
  private @Nullable CompletableFuture<R> execution;

  UnaryCall(
      ServerCall<Q, R> call,
      Function<Q, Work<R>> describeWork,
      AdmissionControl admission,
      ServerMetrics metrics) {
    this.call = call;
    this.describeWork = describeWork;
    this.metrics = metrics;
    this.permit =
        admission.createPermit(
            String.valueOf(call.getAttributes().get(Grpc.TRANSPORT_ATTR_REMOTE_ADDR)),
            tracer::resetStream);
  }

  /** Fails {@code call}, with the given {@code trailers} in addition to those of the failure. */
  static void closeCall(ServerCall<?, ?> call, ServiceException failure, Metadata trailers) {
    StatusRuntimeException encoded = Wire.encodeFailure(failure);
    trailers.merge(requireNonNull(encoded.getTrailers()));
    call.close(encoded.getStatus(), trailers);
  }

  void readRequest(Metadata headers) {
    RequestClass declaredClass = classifyCall(headers);
    String table = Strings.nullToEmpty(headers.get(Wire.TABLE));
    if (!permit.tryReceive(declaredClass, table, 0)) {
      refuseForOverload();
      return;
    }
    tracer.setArrivalListener(
        byteCount -> {
          long decodedByteCount =
              byteCount + PREDICATE_EXPANSION * Math.max(0, byteCount - MAX_FILE_BYTE_COUNT);
          if (!permit.tryReceive(declaredClass, table, decodedByteCount)) {
            refuseForOverload();
          }
        });
    call.request(1);
  }

  @Override
  public void onMessage(Q message) {
    Work<R> work = describeWork.apply(message);
    if (answered.get()
        || !permit.tryExecute(work.requestClass(), work.table(), work.heapByteCount())) {
      refuseForOverload();
      return;
    }
    execution = work.run().apply(permit);
    Futures.observeOutcome(execution, this::sendResponse, this::sendFailure);
  }

  @Override
  public void onHalfClose() {
    if (execution == null) {
      refuseCall(Code.INVALID_REQUEST, "The call has no request message");
    }
  }

  /** The deadline has passed, the client has cancelled the call, or its connection has closed. */
  @Override
  public void onCancel() {
    answered.set(true);
    permit.cancelRequest();
    onComplete();
  }

  @Override
  public void onComplete() {
    if (execution == null) {
      permit.close();
    } else {
      var unused = execution.whenComplete((response, failure) -> permit.close());
    }
  }

  /** A commit without the table header may be a renewal, which only its message can show. */
  private RequestClass classifyCall(Metadata headers) {
    String method = call.getMethodDescriptor().getFullMethodName();
    if (method.equals(SequencingGrpc.getSubmitMethod().getFullMethodName())) {
      return RequestClass.BATCH;
    }
    if (!method.equals(TablesGrpc.getCommitMethod().getFullMethodName())
        && !method.equals(TablesGrpc.getCommitConditionallyMethod().getFullMethodName())
        && !method.equals(TablesGrpc.getCommitWithFeaturesMethod().getFullMethodName())) {
      return RequestClass.READ;
    }
    return headers.containsKey(Wire.RENEWAL) || !headers.containsKey(Wire.TABLE)
        ? RequestClass.RENEWAL
        : RequestClass.COMMIT;
  }

  private static long estimateHeapBytes(Message message) {
    Entry entry =
        message instanceof CommitRequest commit
            ? commit.getRecord().getEntry()
            : Entry.getDefaultInstance();
    long fileCount =
        (long) Ints.saturatedCast(entry.getData().getAdded().getFileCount())
            + Ints.saturatedCast(entry.getData().getRemoved().getFileCount());
    return entry.getSerializedSize()
        + PREDICATE_EXPANSION * (message.getSerializedSize() - entry.getSerializedSize())
        + BYTES_PER_CHANGED_FILE * Math.max(0, fileCount);
  }

  private void refuseForOverload() {
    refuseCall(Code.OVERLOADED, OVERLOAD_MESSAGE);
  }

  private void refuseCall(Code code, String message) {
    if (!answered.get()) {
      metrics.recordFailure("transport", code);
      sendFailure(new ServiceException(code, message));
    }
  }

  private void sendResponse(R response) {
    if (!permit.tryRespond(response.getSerializedSize())) {
      // The sender of a batch takes an overload to mean that no sequencer has a copy.
      refuseCall(
          response instanceof BatchResponse ? Code.SERVER_UNAVAILABLE : Code.OVERLOADED,
          OVERLOAD_MESSAGE);
    } else if (!answered.getAndSet(true)) {
      call.sendHeaders(describeWindow());
      call.sendMessage(response);
      call.close(Status.OK, new Metadata());
    }
  }

  private void sendFailure(Throwable failure) {
    if (!answered.getAndSet(true)) {
      closeCall(
          call,
          failure instanceof ServiceException known
              ? known
              : new ServiceException(Code.INTERNAL, failure.toString()),
          describeWindow());
    }
  }

  private Metadata describeWindow() {
    Metadata metadata = new Metadata();
    metadata.put(Wire.WINDOW, Integer.toString(permit.getWindow()));
    return metadata;
  }
}
