package io.tablelog.server.request;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.core.runtime.Futures;
import io.tablelog.core.service.ServiceException;
import io.tablelog.core.service.ServiceException.Code;
import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.StorageException;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Whether this server can serve, and if not, why. While it cannot, it fails every request and ping
 * at once, so clients use another. An outage of storage is no such reason, because it affects all
 * servers alike. Thread-safe.
 */
public final class Readiness {
  /** No table can have this name. */
  public static final String PROBE_KEY = "readiness.probe";

  private static final Logger LOG = LoggerFactory.getLogger(Readiness.class);

  private final ObjectStore warehouse;
  private final Supplier<Optional<String>> resourceCheck;
  private final AtomicBoolean probing = new AtomicBoolean();
  private volatile boolean serving;
  private volatile Optional<String> storageProblem = Optional.empty();
  private volatile Optional<String> resourceProblem = Optional.empty();

  /** {@code resourceCheck} describes a resource of this process that is exhausted. */
  public Readiness(ObjectStore warehouse, Supplier<Optional<String>> resourceCheck) {
    this.warehouse = warehouse;
    this.resourceCheck = resourceCheck;
  }

  /** Set once the server has started, and cleared when it drains. */
  public void setServing(boolean serving) {
    this.serving = serving;
  }

  /** Returns why the server is not ready. The text needs no token, so it names no location. */
  public Optional<String> findProblem() {
    return serving ? resourceProblem.or(() -> storageProblem) : Optional.of("starting or draining");
  }

  /** Throws SERVER_UNAVAILABLE unless the server is ready. */
  public void checkReady() {
    Optional<String> problem = findProblem();
    if (problem.isPresent()) {
      throw new ServiceException(
          Code.SERVER_UNAVAILABLE, "The server is not ready: " + problem.get());
    }
  }

  /** Samples the resources, and repeats a storage probe that has failed. Called periodically. */
  public void refreshState() {
    resourceProblem = logChange(resourceProblem, resourceCheck.get());
    if (storageProblem.isPresent()) {
      probeStorage();
    }
  }

  /** Finds invalid credentials before a request does, and writes nothing if they are valid. */
  public CompletableFuture<Void> checkCredentials() {
    return Futures.recoverFailure(
        warehouse.getObject(PROBE_KEY).thenAccept(unused -> {}),
        StorageException.class,
        failure -> {
          recordProbeFailure(failure);
          return completedFuture(null);
        });
  }

  /** Finds out whether a refusal by storage concerns this whole server, or only one table. */
  void probeStorage() {
    if (!probing.getAndSet(true)) {
      Futures.observeOutcome(
          Futures.callOperation(() -> warehouse.putObject(PROBE_KEY, new byte[1]))
              .thenCompose(unused -> warehouse.getObject(PROBE_KEY))
              .whenComplete((object, failure) -> probing.set(false)),
          object -> storageProblem = logChange(storageProblem, Optional.empty()),
          this::recordProbeFailure);
    }
  }

  private void recordProbeFailure(Throwable failure) {
    if (failure instanceof StorageException refusal && !refusal.isRetryable()) {
      storageProblem =
          logChange(
              storageProblem, Optional.of("storage refuses this server: " + refusal.getReason()));
    }
  }

  private static Optional<String> logChange(Optional<String> previous, Optional<String> next) {
    if (!next.equals(previous)) {
      next.ifPresentOrElse(
          problem -> LOG.error("The server is not ready: {}", problem),
          () -> LOG.info("A readiness problem has ended: {}", previous.orElseThrow()));
    }
    return next;
  }
}
