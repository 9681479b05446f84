package io.tablelog.server.request;

import com.google.common.util.concurrent.RateLimiter;
import io.tablelog.core.admission.AdmissionControl;
import io.tablelog.core.engine.TableAccess;
import io.tablelog.core.engine.TableAccess.Authorization;
import io.tablelog.core.format.Entry;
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
import io.tablelog.core.service.RequestClass;
import io.tablelog.core.service.RequestContext;
import io.tablelog.core.service.Right;
import io.tablelog.core.service.ServiceException;
import io.tablelog.core.service.ServiceException.Code;
import io.tablelog.core.service.TableBackend;
import io.tablelog.core.service.TableNames;
import io.tablelog.core.service.TableRequest;
import io.tablelog.core.service.TableService;
import io.tablelog.server.metrics.ServerMetrics;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Checks rights and limits before a request reaches the engines, and measures it. Thread-safe. */
public final class RequestGate {
  private static final Logger LOG = LoggerFactory.getLogger(RequestGate.class);

  /** A principal may send the requests of this period in one burst. */
  private static final Duration RATE_TOLERANCE = Duration.ofSeconds(1);

  private final TableService engines;
  private final TableAccess access;
  private final Consumer<String> planListener;
  private final ServerLimits limits;
  private final ServerMetrics metrics;
  private final Scheduler scheduler;
  private final Readiness readiness;
  private final AdmissionControl admission;

  /** For each principal, when its requests so far would end if they arrived at the limit. */
  private final Map<String, AtomicLong> rateDeadlineNanos = new ConcurrentHashMap<>();

  private final RateLimiter logLimiter = RateLimiter.create(1);

  /** Creates a gate. {@code planListener} gets the table of each plan that succeeds. */
  public RequestGate(
      TableService engines,
      TableAccess access,
      Consumer<String> planListener,
      Readiness readiness,
      ServerLimits limits,
      ServerMetrics metrics,
      Scheduler scheduler) {
    this.engines = new MeasuredService(engines);
    this.access = access;
    this.planListener = planListener;
    this.limits = limits;
    this.metrics = metrics;
    this.scheduler = scheduler;
    this.readiness = readiness;
    admission =
        new AdmissionControl(scheduler, limits.maxPendingCount(), limits.maxBufferedByteCount());
    metrics.addGauge(
        "tablelog_pending_commits",
        "Commit requests in progress.",
        () -> admission.countRequests(RequestClass.RENEWAL, RequestClass.COMMIT));
    metrics.addGauge(
        "tablelog_pending_reads",
        "Other requests in progress.",
        () -> admission.countRequests(RequestClass.READ, RequestClass.SCAN));
    metrics.addGauge(
        "tablelog_buffered_bytes",
        "Memory charged to the requests in progress.",
        admission::countBytes);
  }

  public Readiness getReadiness() {
    return readiness;
  }

  /** Returns the source of permits. A transport takes one before it reads a request. */
  public AdmissionControl getAdmission() {
    return admission;
  }

  /** Fails with a {@link ServiceException} unless {@code caller} may send a request now. */
  public CompletableFuture<Authorization> authorizeCaller(
      Caller caller, String directory, Right right) {
    return Futures.callOperation(
            () -> {
              checkDirectory(directory);
              checkRate(caller);
              return access.authorizeCaller(caller, directory, right);
            })
        .whenComplete((authorization, failure) -> recordDenial(caller, directory, failure));
  }

  /**
   * Like {@link #authorizeCaller}, but confirms the name in the head. It is for work whose effects
   * precede the log's own check of the name.
   */
  public CompletableFuture<Authorization> authorizeAtHead(
      Caller caller, String directory, Right right) {
    return authorizeCaller(caller, directory, right)
        .thenCompose(
            authorization ->
                isOutdated(authorization, directory)
                    .exceptionally(
                        failure -> {
                          throw ServiceException.translateFailure(Futures.unwrapFailure(failure));
                        })
                    .thenCompose(
                        isRenamed ->
                            isRenamed
                                ? authorizeAtHead(caller, directory, right)
                                : CompletableFuture.completedFuture(authorization)));
  }

  /** See {@link TableAccess#isOutdated}. */
  public CompletableFuture<Boolean> isOutdated(Authorization authorization, String directory) {
    return access.isOutdated(authorization, directory);
  }

  /** Like {@link #authorizeCaller} without I/O, so it may miss a rename. */
  public void checkAdmission(Caller caller, String directory, Right right) {
    checkDirectory(directory);
    try {
      caller.checkRight(access.getKnownName(directory), right);
    } catch (ServiceException failure) {
      recordDenial(caller, directory, failure);
      throw failure;
    }
    checkRate(caller);
  }

  private void recordDenial(Caller caller, String directory, @Nullable Throwable failure) {
    if (failure != null
        && Futures.unwrapFailure(failure) instanceof ServiceException denial
        && denial.getCode() == Code.PERMISSION_DENIED) {
      metrics
          .getRefusals()
          .recordRefusal(
              directory, caller.principal(), "", "denied", String.valueOf(denial.getMessage()));
    }
  }

  private void checkDirectory(String table) {
    readiness.checkReady();
    try {
      TableNames.validateDirectory(table);
    } catch (IllegalArgumentException invalid) {
      throw new ServiceException(Code.INVALID_REQUEST, String.valueOf(invalid.getMessage()));
    }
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
    if (failure.isStorageRefusal()) {
      // The cause may be local to this server, so the client should try another, or again later.
      readiness.probeStorage();
      failure = failure.withCode(Code.STORAGE_UNAVAILABLE);
    }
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

  /** Records the commits, which by now name their principal. */
  private final class MeasuredService implements TableService {
    private final TableService service;

    MeasuredService(TableService service) {
      this.service = service;
    }

    @Override
    public <R> CompletableFuture<R> sendRequest(TableRequest<R> request, RequestContext context) {
      long startNanos = scheduler.getNanoTime();
      CompletableFuture<R> result = service.sendRequest(request, context);
      return request instanceof TableRequest.Commit commit
          ? result
              .thenApply(
                  response -> {
                    metrics.recordCommit(
                        commit.message(),
                        (CommitResponse) response,
                        scheduler.getNanoTime() - startNanos);
                    return response;
                  })
              .whenComplete((response, failure) -> recordStorageFailure(commit.message(), failure))
          : result;
    }

    /** The status page's probe does not detect a failure that concerns only one table's keys. */
    private void recordStorageFailure(CommitRequest request, @Nullable Throwable failure) {
      if (failure != null
          && request.getRecord().hasEntry()
          && Futures.unwrapFailure(failure) instanceof ServiceException known
          && (known.isStorageRefusal() || known.getCode() == Code.STORAGE_UNAVAILABLE)) {
        Entry entry = request.getRecord().getEntry();
        metrics
            .getRefusals()
            .recordRefusal(
                request.getTable(),
                entry.getPrincipal(),
                entry.getBatch().getWriterId(),
                "storage_failure",
                String.valueOf(known.getMessage()));
      }
    }
  }

  private final class GuardedService implements TableBackend {
    private final Caller caller;

    GuardedService(Caller caller) {
      this.caller = caller;
    }

    @Override
    public CompletableFuture<CommitResponse> submitCommit(
        CommitRequest request, RequestContext context) {
      return serveRequest(new TableRequest.Commit(request), context);
    }

    @Override
    public CompletableFuture<ConflictResponse> checkConflicts(
        CommitRequest request, RequestContext context) {
      return serveRequest(new TableRequest.ConflictCheck(request), context);
    }

    @Override
    public CompletableFuture<ReadResponse> readSnapshot(
        ReadRequest request, RequestContext context) {
      return serveRequest(new TableRequest.SnapshotRead(request, false), context)
          .thenApply(
              response -> {
                if (!request.hasPredicate()
                    || request.getTable().equals(TableNames.CATALOG_DIRECTORY)) {
                  return response.toBuilder().setCallerRights(caller.toProto()).build();
                }
                planListener.accept(request.getTable());
                return response;
              });
    }

    @Override
    public CompletableFuture<ChangesResponse> readChanges(
        ChangesRequest request, RequestContext context) {
      return serveRequest(new TableRequest.ChangesRead(request), context);
    }

    private <R> CompletableFuture<R> serveRequest(TableRequest<R> request, RequestContext context) {
      long startNanos = scheduler.getNanoTime();
      return Futures.callOperation(
              () -> {
                if (request.getTable().equals(TableNames.CATALOG_DIRECTORY)) {
                  readiness.checkReady();
                } else {
                  checkDirectory(request.getTable());
                }
                if (request.getRequestClass() != RequestClass.RENEWAL) {
                  checkRate(caller);
                }
                return access.sendRequest(caller, engines, request, context);
              })
          .handle(
              (response, failure) -> {
                if (failure != null) {
                  recordDenial(caller, request.getTable(), failure);
                  throw reportFailure(request.getMethodName(), failure);
                }
                metrics.recordAnswer(request.getMethodName(), scheduler.getNanoTime() - startNanos);
                return response;
              });
    }
  }
}
