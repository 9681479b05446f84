package io.tablelog.server;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.RateLimiter;
import io.tablelog.client.CatalogBuilder;
import io.tablelog.core.service.Caller;
import io.tablelog.core.service.Right;
import io.tablelog.protocol.ConnectionSecurity;
import io.tablelog.server.access.AccessPolicy;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Configures the processes of a server's maintenance worker and sequencer. The worker is a client
 * of the members, which enforce the rights of the server's own token. It commits directly, with the
 * server's access to the store, only if they would not serve it and no token limits it.
 * Thread-safe.
 */
final class WorkerProcess {
  private static final Logger LOG = LoggerFactory.getLogger(WorkerProcess.class);

  private final ServerSettings settings;
  private final Collection<String> members;
  private final Runnable pingOwnAddress;
  private final AtomicBoolean hasWarnedOfMissingToken = new AtomicBoolean();
  private final AtomicBoolean hasWarnedOfDirectSequencer = new AtomicBoolean();
  private final RateLimiter connectionAttempts = RateLimiter.create(1.0 / 30);

  /** Stays true, so that an overloaded server's worker does not start to compete with it. */
  private boolean hasConnected;

  /** {@code pingOwnAddress} connects to the server as its worker would, and throws on failure. */
  WorkerProcess(ServerSettings settings, Collection<String> members, Runnable pingOwnAddress) {
    this.settings = settings;
    this.members = members;
    this.pingOwnAddress = pingOwnAddress;
  }

  ProcessBuilder createBuilder(AccessPolicy policy) {
    ConnectionSecurity security = settings.peerSecurity();
    boolean mayWrite =
        policy
            .authenticateToken(security.token().orElse(null))
            .filter(caller -> hasRightOnAllTables(caller, Right.WRITE))
            .isPresent();
    boolean isRestricted = security.token().isPresent() && !mayWrite;
    if (isRestricted) {
      LOG.warn(
          "This server's TABLELOG_TOKEN is unknown or lacks the write right on some tables, so its maintenance worker neither compacts them nor erases their deleted rows");
    } else if (!mayWrite && !hasWarnedOfMissingToken.getAndSet(true)) {
      LOG.warn(
          "TABLELOG_TOKEN is not set, so the maintenance worker commits directly, without a principal");
    }
    return createBuilder(settings.workerCommand(), isRestricted || (mayWrite && canConnect()));
  }

  /**
   * A sequencer commits in the names of writers whose rights the server has checked. The members
   * allow that only with the admin right, so without it, the sequencer commits directly.
   */
  ProcessBuilder createSequencerBuilder(AccessPolicy policy) {
    boolean isAdmin =
        policy
            .authenticateToken(settings.peerSecurity().token().orElse(null))
            .filter(caller -> hasRightOnAllTables(caller, Right.ADMIN))
            .isPresent();
    if (!isAdmin && !hasWarnedOfDirectSequencer.getAndSet(true)) {
      LOG.warn(
          "This server has no TABLELOG_TOKEN with the admin right on all tables, so its sequencer commits directly, which is slower");
    }
    return createBuilder(settings.sequencerCommand(), isAdmin && canConnect());
  }

  private ProcessBuilder createBuilder(List<String> command, boolean usesServers) {
    ConnectionSecurity security = settings.peerSecurity();
    ProcessBuilder builder = new ProcessBuilder(command);
    Map<String, String> environment = builder.environment();
    environment.putAll(settings.environment());
    environment.put("TABLELOG_WAREHOUSE", settings.warehouse());
    environment.put(
        "TABLELOG_SERVERS", usesServers ? String.join(",", members) : CatalogBuilder.NO_SERVERS);
    environment.put(
        "TABLELOG_TLS", security.usesTls().orElse(settings.tls().isPresent()).toString());
    security.token().ifPresent(token -> environment.put("TABLELOG_TOKEN", token));
    security
        .trustedCertificates()
        .ifPresent(file -> environment.put("TABLELOG_CA_FILE", file.toString()));
    return builder;
  }

  private synchronized boolean canConnect() {
    if (!hasConnected && connectionAttempts.tryAcquire()) {
      try {
        pingOwnAddress.run();
        hasConnected = true;
      } catch (RuntimeException e) {
        LOG.warn(
            "The maintenance worker and the sequencer commit directly, because this server cannot connect to its own address; check --advertised-address and TABLELOG_CA_FILE: {}",
            Throwables.getRootCause(e).getMessage());
      }
    }
    return hasConnected;
  }

  private static boolean hasRightOnAllTables(Caller caller, Right right) {
    return caller.rights().containsKey(Caller.ALL_TABLES)
        && caller.rights().keySet().stream().allMatch(table -> caller.hasRight(table, right));
  }
}
