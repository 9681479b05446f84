package io.tablelog.server;

import com.google.common.base.Throwables;
import io.tablelog.core.service.Caller;
import io.tablelog.core.service.Right;
import io.tablelog.protocol.ConnectionSecurity;
import io.tablelog.server.access.AccessPolicy;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Configures the process of a server's maintenance worker. The worker is a client of the members,
 * which enforce the rights of the server's own token. It commits directly, with the server's access
 * to the store, only if they would not serve it and no token limits it. Thread-safe.
 */
final class WorkerProcess {
  private static final Logger LOG = LoggerFactory.getLogger(WorkerProcess.class);

  private final ServerSettings settings;
  private final List<String> members;
  private final Runnable pingOwnAddress;
  private final AtomicBoolean hasWarnedOfMissingToken = new AtomicBoolean();

  /** Stays true, so that an overloaded server's worker does not start to compete with it. */
  private volatile boolean hasConnected;

  /** {@code pingOwnAddress} connects to the server as its worker would, and throws on failure. */
  WorkerProcess(ServerSettings settings, List<String> members, Runnable pingOwnAddress) {
    this.settings = settings;
    this.members = members;
    this.pingOwnAddress = pingOwnAddress;
  }

  ProcessBuilder createBuilder(AccessPolicy policy) {
    ConnectionSecurity security = settings.peerSecurity();
    boolean mayWrite =
        policy
            .authenticateToken(security.token().orElse(null))
            .filter(WorkerProcess::mayWriteAllTables)
            .isPresent();
    boolean isRestricted = security.token().isPresent() && !mayWrite;
    if (isRestricted) {
      LOG.warn(
          "This server's TABLELOG_TOKEN is unknown or lacks the write right on some tables, so its maintenance worker neither compacts them nor erases their deleted rows");
    } else if (!mayWrite && !hasWarnedOfMissingToken.getAndSet(true)) {
      LOG.warn(
          "TABLELOG_TOKEN is not set, so the maintenance worker commits directly, without a principal");
    }
    ProcessBuilder builder = new ProcessBuilder(settings.workerCommand());
    Map<String, String> environment = builder.environment();
    environment.putAll(settings.environment());
    environment.put("TABLELOG_WAREHOUSE", settings.warehouse());
    environment.put(
        "TABLELOG_SERVERS",
        isRestricted || (mayWrite && canConnect()) ? String.join(",", members) : "");
    environment.put(
        "TABLELOG_TLS", security.usesTls().orElse(settings.tls().isPresent()).toString());
    security.token().ifPresent(token -> environment.put("TABLELOG_TOKEN", token));
    security
        .trustedCertificates()
        .ifPresent(file -> environment.put("TABLELOG_CA_FILE", file.toString()));
    return builder;
  }

  private boolean canConnect() {
    if (!hasConnected) {
      try {
        pingOwnAddress.run();
        hasConnected = true;
      } catch (RuntimeException e) {
        LOG.warn(
            "The maintenance worker commits directly, because this server cannot connect to its own address; check --advertised-address and TABLELOG_CA_FILE: {}",
            Throwables.getRootCause(e).getMessage());
      }
    }
    return hasConnected;
  }

  private static boolean mayWriteAllTables(Caller caller) {
    return caller.rights().containsKey(Caller.ALL_TABLES)
        && caller.rights().keySet().stream().allMatch(table -> caller.hasRight(table, Right.WRITE));
  }
}
