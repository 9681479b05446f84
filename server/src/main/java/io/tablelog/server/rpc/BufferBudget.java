package io.tablelog.server.rpc;

import static java.util.Objects.requireNonNull;

import io.grpc.Context;
import io.grpc.Metadata;
import io.grpc.ServerStreamTracer;
import io.grpc.Status;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Bounds the memory of messages in transit. A request is counted as its bytes arrive, so it can be
 * refused before it is complete; a response is counted until the client has taken it. Small
 * messages are exempt, so that large ones cannot starve appends.
 */
final class BufferBudget extends ServerStreamTracer.Factory {
  private static final Context.Key<Account> ACCOUNT = Context.key("tablelog-buffer-account");
  private static final int SMALL_BYTE_COUNT = 8 << 10;

  /** Roughly the heap that one encoded byte of a predicate takes once it is decoded. */
  private static final int PREDICATE_EXPANSION = 24;

  /** Long file lists are staged, so a request's bytes beyond this are assumed to be predicates. */
  private static final int MAX_FILE_BYTE_COUNT = 512 << 10;

  private final long maxByteCount;
  private final AtomicLong usedByteCount = new AtomicLong();

  BufferBudget(long maxByteCount) {
    this.maxByteCount = maxByteCount;
  }

  /** Returns the account of the call that is being started on this thread. */
  static Account getCurrentAccount() {
    return requireNonNull(ACCOUNT.get());
  }

  long getUsedByteCount() {
    return usedByteCount.get();
  }

  @Override
  public ServerStreamTracer newServerStreamTracer(String method, Metadata headers) {
    return new Account();
  }

  /** The bytes of one call. */
  final class Account extends ServerStreamTracer {
    private volatile Runnable refuseRequest = () -> {};
    private long requestByteCount;
    private long assumedPredicateByteCount;
    private long byteCount;
    private long chargedByteCount;
    private boolean closed;

    /** Sets what to do when the request's bytes exceed the budget. */
    void setRefusal(Runnable refuseRequest) {
      this.refuseRequest = refuseRequest;
    }

    /** Counts more bytes. If they do not fit, frees the call's bytes and returns false. */
    synchronized boolean tryCharge(long addedByteCount) {
      byteCount += addedByteCount;
      if (closed || byteCount <= SMALL_BYTE_COUNT) {
        return !closed;
      }
      long totalByteCount = usedByteCount.addAndGet(byteCount - chargedByteCount);
      chargedByteCount = byteCount;
      // A call that is alone may exceed the budget: it could never be served otherwise.
      if (totalByteCount > maxByteCount && totalByteCount > chargedByteCount) {
        releaseBytes();
      }
      return !closed;
    }

    /** Counts the decoded form of the request's predicates, given their encoded size so far. */
    synchronized boolean tryChargePredicates(long predicateByteCount) {
      long addedByteCount = Math.max(0, predicateByteCount - assumedPredicateByteCount);
      assumedPredicateByteCount += addedByteCount;
      return tryCharge(addedByteCount * PREDICATE_EXPANSION);
    }

    @Override
    public Context filterContext(Context context) {
      return context.withValue(ACCOUNT, this);
    }

    @Override
    public void inboundWireSize(long arrivedByteCount) {
      requestByteCount += arrivedByteCount;
      if (!tryCharge(arrivedByteCount)
          || !tryChargePredicates(requestByteCount - MAX_FILE_BYTE_COUNT)) {
        refuseRequest.run();
      }
    }

    @Override
    public void streamClosed(Status status) {
      releaseBytes();
    }

    private synchronized void releaseBytes() {
      closed = true;
      usedByteCount.addAndGet(-chargedByteCount);
      chargedByteCount = 0;
    }
  }
}
