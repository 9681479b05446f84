package io.tablelog.promisecheck.workload;

import io.tablelog.client.Backup;
import io.tablelog.client.Catalog;
import io.tablelog.promisecheck.history.Digest;
import io.tablelog.promisecheck.history.KeyedRequest.CopyReplica;
import io.tablelog.promisecheck.history.KeyedRequest.Replica;
import io.tablelog.promisecheck.history.Outcome;
import io.tablelog.promisecheck.history.Response;
import org.jspecify.annotations.Nullable;

/** One backup of a client process. Other processes copy to the same replica. Not thread-safe. */
final class ReplicaCopier {
  private final Session session;
  private final Replica replica;
  private final Catalog target;
  private @Nullable Backup backup;

  ReplicaCopier(Session session, Replica replica, Catalog target) {
    this.session = session;
    this.replica = replica;
    this.target = target;
  }

  Response copyChanges() {
    return session.recordCall(
        new CopyReplica(replica),
        () -> {
          try {
            if (backup == null) {
              backup = Backup.openBackup(session.catalog, Workload.TABLE_NAME, target);
            }
            return Response.createResult(backup.copyChanges().version(), Digest.EMPTY);
          } catch (IllegalStateException e) {
            if (!String.valueOf(e.getMessage()).contains("has been promoted")) {
              throw e;
            }
            return Response.createFailure(Outcome.REPLICA_PROMOTED, 0, e.toString());
          }
        });
  }
}
