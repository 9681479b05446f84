package io.tablelog.client.internal.backup;

import static io.tablelog.client.internal.support.Blocking.awaitResult;

import io.tablelog.client.Backup;
import io.tablelog.client.Catalog;
import io.tablelog.client.TablelogException;
import io.tablelog.client.internal.replica.Replica;
import io.tablelog.core.catalog.CatalogLog;
import io.tablelog.core.format.ReplicaState;
import io.tablelog.core.runtime.Futures;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The replicas of the tables that had a name before a rename gave it to another. No other backup
 * selects them, so that of the name copies their drop or rename, and applies their erasure.
 */
public record FormerReplicas(Catalog source, String name, List<Replica> replicas) {
  private static final Logger LOG = LoggerFactory.getLogger(FormerReplicas.class);

  public static FormerReplicas findReplicas(
      Catalog source, String name, Catalog target, Replica current) {
    String sourceWarehouse = source.getObjectStore().getLocation("");
    Map<Replica, ReplicaState> namesakes;
    try {
      // Another directory can take the name only after NAME/ has logged a rename or a release.
      namesakes =
          name.equals(current.directory())
                  && awaitResult(source.getEngine(name).confirmHead())
                          .getHeader()
                          .getNaming()
                          .getRenameCount()
                      == 0
              ? Map.of()
              : Replica.findByName(target, name, FormerReplicas::fetchIntactState);
    } catch (TablelogException failure) {
      if (!CatalogLog.isDenial(failure)) {
        throw failure;
      }
      LOG.warn(
          "Cannot search for the replicas of earlier tables named {}: {}",
          name,
          failure.getMessage());
      namesakes = Map.of();
    }
    return new FormerReplicas(
        source,
        name,
        namesakes.entrySet().stream()
            .filter(entry -> !entry.getKey().directory().equals(current.directory()))
            .filter(entry -> entry.getValue().getSourceWarehouse().equals(sourceWarehouse))
            .map(Map.Entry::getKey)
            .toList());
  }

  private static CompletableFuture<Optional<ReplicaState>> fetchIntactState(Replica replica) {
    return Futures.recoverFailure(
        replica.fetchState(),
        IllegalStateException.class,
        damage -> {
          LOG.warn("Cannot tell which table a replica belongs to: {}", damage.getMessage());
          return CompletableFuture.completedFuture(Optional.empty());
        });
  }

  /** A failure is logged, because it must not stop the backup of the table that has the name. */
  public void updateReplicas() {
    for (Replica replica : replicas) {
      try {
        if (hasName(replica.readState())) {
          try (Backup backup = new Backup(source, replica)) {
            backup.copyWithoutPin();
          }
          String newName = replica.readState().getTableName();
          if (!newName.equals(name)) {
            LOG.warn(
                "The replica {} is that of table {} now. Back up that table too, or delete the replica, which would keep its deleted rows",
                replica.getLocation(),
                newName);
          }
        }
      } catch (TablelogException | IllegalStateException | IllegalArgumentException failure) {
        LOG.warn(
            "Cannot update the replica {} of an earlier table named {}, which keeps its deleted rows: {}",
            replica.getLocation(),
            name,
            failure.getMessage());
      }
    }
  }

  private boolean hasName(ReplicaState state) {
    return state.getPromotionId().isEmpty() && state.getTableName().equals(name);
  }
}
