package io.tablelog.server.request;

import com.google.common.util.concurrent.RateLimiter;
import io.tablelog.core.message.ChangesRequest;
import io.tablelog.core.message.ChangesResponse;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.message.CommitResponse;
import io.tablelog.core.message.ConflictResponse;
import io.tablelog.core.message.ReadRequest;
import io.tablelog.core.message.ReadResponse;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.core.service.Caller;
import io.tablelog.core.service.LeaseRenewals;
import io.tablelog.core.service.Right;
import io.tablelog.core.service.ServiceException;
import io.tablelog.core.service.ServiceException.Code;
import io.tablelog.core.service.TableNames;
import io.tablelog.core.service.TableService;
import io.tablelog.server.metrics.ServerMetrics;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Checks rights and limits before a request reaches the engines, and measures it. Thread-safe. */
public final class RequestGate {
  private static final Logger LOG = LoggerFactory.getLogger(RequestGate.class);

  /** A principal may send the requests of this period in one burst. */
  private static final Duration RATE_TOLERANCE = Duration.ofSeconds(1);

  private final TableService engines;
  private final Consumer<String> planListener;
  private final ServerLimits limits;
  private final ServerMetrics metrics;
  private final Scheduler scheduler;
  private final AtomicInteger pendingCommitCount = new AtomicInteger();
  private final AtomicInteger pendingReadCount = new AtomicInteger();

  /** For each principal, when its requests so far would end if they arrived at the limit. */
  private final Map<String, AtomicLong> rateDeadlineNanos = new ConcurrentHashMap<>();

  private final RateLimiter logLimiter = RateLimiter.create(1);
  private volatile boolean open;

  /** Creates a closed gate. {@code planListener} gets the table of each plan that succeeds. */
  public RequestGate(
      TableService engines,
      Consumer<String> planListener,
      ServerLimits limits,
      ServerMetrics metrics,
      Scheduler scheduler) {
    this.engines = engines;
    this.planListener = planListener;
    this.limits = limits;
    this.metrics = metrics;
    this.scheduler = scheduler;
    metrics.addGauge(
        "tablelog_pending_commits", "Commit requests in progress.", pendingCommitCount::get);
    metrics.addGauge(
        "tablelog_pending_reads", "Other requests in progress.", pendingReadCount::get);
  }

  /** While the gate is closed, clients are sent to another server. */
  public void setOpen(boolean open) {
    this.open = open;
  }

  public boolean isOpen() {
    return open;
  }

  /** Throws a {@link ServiceException} while the gate is closed. */
  public void checkOpen() {
    if (!open) {
      throw new ServiceException(Code.SERVER_UNAVAILABLE, "The server is starting or draining");
    }
  }

  /** Throws a {@link ServiceException} unless {@code caller} may send a request now. */
  public void checkAdmission(Caller caller, String table, Right right) {
    checkAccess(caller, table, right);
    checkRate(caller);
  }

  private void checkAccess(Caller caller, String table, Right right) {
    checkOpen();
    try {
      TableNames.validateName(table);
    } catch (IllegalArgumentException invalid) {
      throw new ServiceException(Code.INVALID_REQUEST, String.valueOf(invalid.getMessage()));
    }
    caller.checkRight(table, right);
  }

  /** Returns the service as {@code caller} may use it. */
  public TableService createService(Caller caller) {
    return new GuardedService(caller);
  }

  /** The generic cell rate algorithm, with one atomic update and no lock. */
  private void checkRate(Caller caller) {
    long nowNanos = scheduler.getNanoTime();
    long costNanos = TimeUnit.SECONDS.toNanos(1) / limits.maxRequestsPerSecond();
    long limitNanos = nowNanos + RATE_TOLERANCE.toNanos();
    long previousNanos =
        rateDeadlineNanos
            .computeIfAbsent(caller.principal(), unused -> new AtomicLong(nowNanos))
            .getAndUpdate(
                deadline ->
                    deadline >= limitNanos ? deadline : Math.max(deadline, nowNanos) + costNanos);
    if (previousNanos >= limitNanos) {
      throw new ServiceException(
          Code.OVERLOADED,
          "Principal \"%s\" exceeds %d requests per second"
              .formatted(caller.principal(), limits.maxRequestsPerSecond()));
    }
  }

  private ServiceException reportFailure(String method, Throwable wrapped) {
    Throwable cause = Futures.unwrapFailure(wrapped);
    ServiceException failure =
        cause instanceof ServiceException known
            ? known
            : new ServiceException(Code.INTERNAL, cause.toString(), cause);
    metrics.recordFailure(method, failure.getCode());
    if ((failure.getCode() == Code.INTERNAL || failure.getCode() == Code.STORAGE_UNAVAILABLE)
        && logLimiter.tryAcquire()) {
      LOG.atError()
          .addKeyValue("method", method)
          .addKeyValue("code", failure.getCode())
          .setCause(failure)
          .log("A request failed");
    }
    return failure;
  }

  private final class GuardedService implements TableService {
    private final Caller caller;

    GuardedService(Caller caller) {
      this.caller = caller;
    }

    @Override
    public CompletableFuture<CommitResponse> submitCommit(CommitRequest request) {
      if (LeaseRenewals.isPlainRenewal(request)) {
        // Each table's engine bounds its pending renewals.
        return measureRequest(
            "commit",
            () -> {
              checkAccess(caller, request.getTable(), Right.getRequiredRight(request));
              return engines.submitCommit(caller.authorizeRequest(request));
            });
      }
      return serveRequest(
          "commit",
          request.getTable(),
          Right.getRequiredRight(request),
          pendingCommitCount,
          () ->
              request.getRecord().hasEntry()
                  ? commitEntry(caller.authorizeRequest(request))
                  : engines.submitCommit(caller.authorizeRequest(request)));
    }

    @Override
    public CompletableFuture<ConflictResponse> checkConflicts(CommitRequest request) {
      return serveRequest(
          "check_conflicts",
          request.getTable(),
          Right.WRITE,
          pendingReadCount,
          () -> engines.checkConflicts(request));
    }

    @Override
    public CompletableFuture<ReadResponse> readSnapshot(ReadRequest request) {
      return serveRequest(
          "read",
          request.getTable(),
          Right.READ,
          pendingReadCount,
          () ->
              engines
                  .readSnapshot(request)
                  .thenApply(
                      response -> {
                        if (!request.hasPredicate()) {
                          return response.toBuilder().setCallerRights(caller.toProto()).build();
                        }
                        planListener.accept(request.getTable());
                        return response;
                      }));
    }

    @Override
    public CompletableFuture<ChangesResponse> readChanges(ChangesRequest request) {
      return serveRequest(
          "read_changes",
          request.getTable(),
          Right.READ,
          pendingReadCount,
          () -> engines.readChanges(request));
    }

    private CompletableFuture<CommitResponse> commitEntry(CommitRequest request) {
      long startNanos = scheduler.getNanoTime();
      return engines
          .submitCommit(request)
          .thenApply(
              response -> {
                metrics.recordEntry(
                    request.getTable(),
                    request.getRecord().getEntry(),
                    response,
                    scheduler.getNanoTime() - startNanos);
                return response;
              });
    }

    private <R> CompletableFuture<R> serveRequest(
        String method,
        String table,
        Right right,
        AtomicInteger pendingCount,
        Supplier<CompletableFuture<R>> call) {
      return measureRequest(
              method,
              () -> {
                if (pendingCount.incrementAndGet() > limits.maxPendingCount()) {
                  throw new ServiceException(
                      Code.OVERLOADED,
                      "The server has %d pending requests".formatted(limits.maxPendingCount()));
                }
                checkAdmission(caller, table, right);
                return call.get();
              })
          .whenComplete((response, failure) -> pendingCount.decrementAndGet());
    }

    private <R> CompletableFuture<R> measureRequest(
        String method, Supplier<CompletableFuture<R>> call) {
      long startNanos = scheduler.getNanoTime();
      return Futures.callOperation(call)
          .handle(
              (response, failure) -> {
                if (failure != null) {
                  throw reportFailure(method, failure);
                }
                metrics.recordAnswer(method, scheduler.getNanoTime() - startNanos);
                return response;
              });
    }
  }
}
