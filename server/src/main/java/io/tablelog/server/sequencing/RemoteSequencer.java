package io.tablelog.server.sequencing;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.util.concurrent.MoreExecutors;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.protocol.BatchConnection;
import io.tablelog.protocol.ConnectionSecurity;
import io.tablelog.protocol.GrpcConnection;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** A sequencer that an operator runs, usually on a machine of its own. */
public final class RemoteSequencer implements SequencerEndpoint {
  private final BatchConnection connection;

  /** The token in {@code environment} replaces that of {@code security}. */
  public RemoteSequencer(
      String address,
      String warehouse,
      ConnectionSecurity security,
      Map<String, String> environment,
      Scheduler scheduler) {
    ConnectionSecurity ownSecurity =
        new ConnectionSecurity(
            Optional.of(SequencerServer.requireToken(environment)),
            security.usesTls(),
            security.trustedCertificates());
    connection =
        new BatchConnection(
            "Sequencer " + address,
            new GrpcConnection(address, warehouse, ownSecurity, MoreExecutors.directExecutor()),
            scheduler,
            /* isSequencer= */ true);
  }

  @Override
  public CompletableFuture<BatchConnection> connectSequencer() {
    return completedFuture(connection);
  }

  @Override
  public boolean isReplacement() {
    return false;
  }

  @Override
  public boolean isWarm() {
    return true;
  }

  @Override
  public void close() {
    connection.close();
  }
}
