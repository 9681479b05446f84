package io.tablelog.server;

import io.tablelog.core.service.Caller;
import io.tablelog.core.service.Right;
import io.tablelog.protocol.ConnectionSecurity;
import io.tablelog.server.access.AccessPolicy;
import java.util.List;
import java.util.Map;

/** Configures the process of a server's maintenance worker. */
final class WorkerProcess {
  private WorkerProcess() {}

  /**
   * The worker is a client of {@code members} if the server's own token may write to every table.
   * Otherwise it commits directly, with the server's access to the store.
   */
  static ProcessBuilder createBuilder(
      ServerSettings settings, List<String> members, AccessPolicy policy) {
    ConnectionSecurity security = settings.peerSecurity();
    boolean usesServers =
        policy
            .authenticateToken(security.token().orElse(null))
            .filter(WorkerProcess::mayWriteAllTables)
            .isPresent();
    ProcessBuilder builder = new ProcessBuilder(settings.workerCommand());
    Map<String, String> environment = builder.environment();
    environment.putAll(settings.environment());
    environment.put("TABLELOG_WAREHOUSE", settings.warehouse());
    environment.put("TABLELOG_SERVERS", usesServers ? String.join(",", members) : "");
    environment.put(
        "TABLELOG_TLS", security.usesTls().orElse(settings.tls().isPresent()).toString());
    security.token().ifPresent(token -> environment.put("TABLELOG_TOKEN", token));
    security
        .trustedCertificates()
        .ifPresent(file -> environment.put("TABLELOG_CA_FILE", file.toString()));
    return builder;
  }

  private static boolean mayWriteAllTables(Caller caller) {
    return caller.rights().containsKey(Caller.ALL_TABLES)
        && caller.rights().keySet().stream().allMatch(table -> caller.hasRight(table, Right.WRITE));
  }
}
