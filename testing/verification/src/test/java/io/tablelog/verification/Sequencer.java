package io.tablelog.verification;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.client.internal.commit.SequencerLease;
import io.tablelog.core.log.FormatFeature;
import io.tablelog.core.message.TokenPrincipals;
import io.tablelog.core.service.Caller;
import io.tablelog.core.service.RequestContext;
import io.tablelog.core.service.Right;
import io.tablelog.core.service.TableRequest;
import io.tablelog.core.service.TableService;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** A process that commits the batches of streams in groups. Several run at once. */
final class Sequencer {
  /** Sends requests with the admin right, which members of other principals need. */
  record AdminService(TableService service) implements TableService {
    @Override
    public <R> CompletableFuture<R> sendRequest(TableRequest<R> request, RequestContext context) {
      Caller caller =
          new Caller(
              "sequencer",
              Map.of(Cluster.TABLE, Right.ADMIN),
              TokenPrincipals.getDefaultInstance());
      return service.sendRequest(request.editCommit(caller::authorizeRequest), context);
    }
  }

  final Cluster.Client client;
  private final Simulation simulation;
  private final Cluster cluster;
  private final List<StreamBatch> queue = new ArrayList<>();
  private final List<Long> announcedAppends = new ArrayList<>();
  private CheckedTable table;
  private SequencerLease lease;

  Sequencer(Simulation simulation, Cluster.Client client) {
    this.simulation = simulation;
    this.cluster = simulation.cluster;
    this.client = client;
  }

  void enqueueBatch(StreamBatch batch) {
    queue.add(batch);
  }

  CompletableFuture<Void> runStep() {
    return loadTable()
        .thenCompose(unused -> client.node().completeAfter(Duration.ofSeconds(1)))
        .thenCompose(
            unused -> {
              queue.removeIf(batch -> batch.incarnation() != table.incarnation);
              Duration staleness =
                  simulation.settings.tick().multipliedBy(cluster.loop.drawChance(0.1) ? 2 : 0);
              return cluster.loop.drawChance(0.4)
                  ? commitChain(staleness)
                  : commitGroups(staleness);
            });
  }

  private CompletableFuture<Void> commitGroups(Duration staleness) {
    return CompletableFuture.allOf(
        createGroup(/* isAppend= */ true).commitAppends(),
        createGroup(/* isAppend= */ false).commitUpserts(staleness));
  }

  private CompletableFuture<Void> commitChain(Duration staleness) {
    return table
        .table
        .getSnapshot(Duration.ZERO)
        .thenCompose(
            snapshot -> client.node().completeAfter(staleness).thenApply(unused -> snapshot))
        .thenCompose(
            snapshot ->
                queue.isEmpty() || !FormatFeature.ATTEMPT_CHAINS.isEnabledIn(snapshot.getFormat())
                    ? commitGroups(Duration.ZERO)
                    : new ChainedGroups(
                            cluster, simulation.statistics, table, lease, announcedAppends)
                        .commitGroups(snapshot, takeChain()));
  }

  /** Splits the queue into consecutive groups. */
  private List<List<StreamBatch>> takeChain() {
    List<List<StreamBatch>> groups = new ArrayList<>();
    StreamBatch previous = null;
    for (StreamBatch batch : queue) {
      if (previous == null
          || previous.isAppend() != batch.isAppend()
          || cluster.loop.drawChance(0.7)) {
        groups.add(new ArrayList<>());
      }
      groups.get(groups.size() - 1).add(batch);
      previous = batch;
    }
    queue.clear();
    return groups;
  }

  private CompletableFuture<Void> loadTable() {
    return table != null && table.incarnation == cluster.model.getHead().incarnation()
        ? completedFuture(null)
        : CheckedTable.loadUpgradedTable(cluster, client)
            .thenAccept(
                loaded -> {
                  table = loaded;
                  lease = loaded.table.createSequencerLease();
                });
  }

  /** The batches that stay in the queue may be overtaken, or be refused by another sequencer. */
  private GroupCommit createGroup(boolean isAppend) {
    List<StreamBatch> taken = new ArrayList<>();
    queue.removeIf(
        batch -> batch.isAppend() == isAppend && cluster.loop.drawChance(0.7) && taken.add(batch));
    return new GroupCommit(cluster, simulation.statistics, table, taken);
  }
}
