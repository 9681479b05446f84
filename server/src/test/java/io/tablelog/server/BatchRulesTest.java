package io.tablelog.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.client.Append;
import io.tablelog.client.BatchId;
import io.tablelog.client.Catalog;
import io.tablelog.client.CommitOutcomeUnknownException;
import io.tablelog.client.Committed;
import io.tablelog.client.LeaseInfo;
import io.tablelog.client.PredecessorException;
import io.tablelog.client.PreviousBatch;
import io.tablelog.client.Table;
import io.tablelog.client.TablelogException;
import io.tablelog.client.Transaction;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.SchemaChange;
import io.tablelog.core.service.TableService;
import io.tablelog.parquet.store.FileStores;
import io.tablelog.parquet.write.WriterOptions;
import io.tablelog.sequencer.ChangeBatch;
import io.tablelog.sequencer.ChangeShard;
import io.tablelog.sequencer.KeyedTable;
import io.tablelog.sequencer.ShardedCommit;
import java.io.IOException;
import java.io.Serializable;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Tests that change batches have the fencing, failover, discovery and timeouts of commits. */
@Tag("slow")
class BatchRulesTest extends SequencingFixture {
  private static final Map<String, ?> ROW = Map.of("id", 1, "tag", "a");
  private static final Duration SHORT_TIMEOUT = Duration.ofSeconds(5);

  @Test
  void keepsATimedOutBatchFromOverwritingALaterShardedOne() throws Exception {
    List<Node> nodes = startNodes(1);
    Table table = openClient(nodes).createTable(TABLE, KEYED_DEFINITION);
    Table writer = openWithShortTimeout(nodes);
    CompletableFuture<Committed> older =
        nodes
            .get(0)
            .stallAtUpload(
                () ->
                    CompletableFuture.supplyAsync(
                        () -> KeyedTable.of(writer).commitWithoutBatchId(createBatch("older"))));
    assertThatThrownBy(older::join).hasCauseInstanceOf(CommitOutcomeUnknownException.class);

    retryUntilDecided(() -> commitShard(writer, createBatch("newer")));
    nodes.get(0).resumeUploads();

    waitForIdleSequencers(table);
    assertThat(readTags(table, 1)).containsExactly("newer");
  }

  @Test
  void withdrawsATimedOutBatchWithoutAnId() throws Exception {
    List<Node> nodes = startNodes(1);
    Table table = openClient(nodes).createTable(TABLE, KEYED_DEFINITION);
    KeyedTable writer = KeyedTable.of(openWithShortTimeout(nodes));
    CompletableFuture<Committed> timedOut =
        nodes
            .get(0)
            .stallAtUpload(
                () ->
                    CompletableFuture.supplyAsync(
                        () -> writer.commitWithoutBatchId(createBatch("late"))));
    assertThatThrownBy(timedOut::join).hasCauseInstanceOf(CommitOutcomeUnknownException.class);

    // A saturated machine may close the lease only after the report.
    waitUntil(
        () -> table.getLeases().stream().noneMatch(lease -> lease.kind() == LeaseInfo.Kind.APPEND));
    nodes.get(0).resumeUploads();

    waitForIdleSequencers(table);
    assertThat(readTags(table, 1)).isEmpty();
  }

  @Test
  void keepsATimedOutBatchFromCommittingAfterItsRetryWasRefused() throws Exception {
    List<Node> nodes = startNodes(2);
    Node first = nodes.get(0);
    Table table = openClient(nodes).createTable(TABLE, KEYED_DEFINITION);
    KeyedTable writer = KeyedTable.of(openWithShortTimeout(nodes));
    ChangeBatch refused = createBatch("refused");
    BatchId batch = BatchId.of("a", 1);
    PreviousBatch previous = new PreviousBatch(0, "");
    CompletableFuture<Committed> timedOut =
        first.stallAtUpload(() -> writer.commitBatchAsync(refused, batch, previous));
    assertThatThrownBy(timedOut::join).hasCauseInstanceOf(CommitOutcomeUnknownException.class);
    first.sequencerProxy.close();

    assertThatThrownBy(() -> retryUntilDecided(() -> writer.commitBatch(refused, batch, previous)))
        .isInstanceOf(PredecessorException.class);
    // The paused copy now has its predecessor.
    upsertRow(table, "a", 0, ROW).join();
    first.resumeUploads();

    waitForIdleSequencers(table);
    assertThat(readTags(table, 1)).containsExactly("a");
  }

  @Test
  void keepsTheBatchOfAnotherClientFromCommittingAfterItsRerunWasRefused() throws Exception {
    List<Node> nodes = startNodes(2);
    Node first = nodes.get(0);
    Table table = openClient(nodes.subList(1, 2)).createTable(TABLE, KEYED_DEFINITION);
    ChangeBatch refused = createBatch("refused");
    BatchId batch = BatchId.of("a", 1);
    PreviousBatch previous = new PreviousBatch(0, "");
    // Like a killed process, this client leaves its lease open and sends nothing more.
    KeyedTable firstRun = KeyedTable.of(openWithShortTimeout(List.of(first)));
    CompletableFuture<Committed> timedOut =
        first.stallAtUpload(() -> firstRun.commitBatchAsync(refused, batch, previous));
    assertThatThrownBy(timedOut::join).hasCauseInstanceOf(CommitOutcomeUnknownException.class);

    assertThatThrownBy(() -> KeyedTable.of(table).commitBatch(refused, batch, previous))
        .isInstanceOf(PredecessorException.class);
    upsertRow(table, "a", 0, ROW).join();
    first.resumeUploads();

    waitForIdleSequencers(table);
    assertThat(readTags(table, 1)).containsExactly("a");
  }

  @Test
  void failsOverFromASequencerThatCannotReachTheStore() throws Exception {
    List<Node> nodes = startNodes(2);
    Table table = openClient(nodes).createTable(TABLE, KEYED_DEFINITION);
    upsertRow(table, "a", 0, ROW).join();
    nodes.forEach(node -> node.uploadCount.set(0));
    nodes.get(0).hasStorageOutage = true;

    upsertRow(table, "a", 1, Map.of("id", 1, "tag", "b")).join();

    nodes.get(0).hasStorageOutage = false;
    assertThat(nodes.get(1).uploadCount).hasPositiveValue();
    assertThat(readTags(table, 1)).containsExactly("b");
  }

  @Test
  void findsTheServerThatReplacesItsOnlyOne() throws Exception {
    TableServer first = startListedServer();
    Table table = closeLater(configureClient().build()).createTable(TABLE, KEYED_DEFINITION);
    upsertRow(table, "a", 0, ROW).join();
    first.close();
    TableServer second = startListedServer();

    upsertRow(table, "a", 1, Map.of("id", 1, "tag", "b")).join();

    assertThat(countBatches(second, "committed")).isOne();
  }

  @Test
  void explainsThatUpsertsWaitForAServerDespiteDirectFallback() throws Exception {
    TableServer server = startListedServer();
    openClient(server).createTable(TABLE, KEYED_DEFINITION);
    KeyedTable writer =
        KeyedTable.of(
            closeLater(
                    configureClient(server.getAddress())
                        .setDirectFallback(true)
                        .setRequestTimeout(SHORT_TIMEOUT)
                        .build())
                .loadTable(TABLE));
    retryUntilDecided(() -> writer.commitBatch(createBatch("a"), BatchId.of("a", 0)));
    server.close();

    assertThatThrownBy(() -> writer.commitBatch(createBatch("b"), BatchId.of("a", 1)))
        .isInstanceOf(CommitOutcomeUnknownException.class)
        .hasMessageContainingAll("wait for one even with direct fallback", "servers --remove");
  }

  @Test
  void waitsForAReservationBeyondTheRequestTimeout() throws Exception {
    List<Node> nodes = startNodes(1);
    Table table = openClient(nodes).createTable(TABLE, KEYED_DEFINITION);
    Table writer = openWithShortTimeout(nodes);
    retryUntilDecided(
        () -> KeyedTable.of(writer).commitBatch(createBatch("a"), BatchId.of("a", 0)));
    CompletableFuture<Committed> commit;

    try (Transaction statement = table.beginTransaction()) {
      statement.reserveRows(Predicates.alwaysTrue(), TableService.MAX_RESERVATION);
      commit = upsertRow(writer, "a", 1, Map.of("id", 1, "tag", "b"));
      // Each report takes half of the timeout.
      waitUntil(() -> commit.isDone() || countBatches(nodes.get(0).server, "delayed") >= 3);
      assertThat(commit).isNotDone();
    }

    assertThat(commit.join().duplicate()).isFalse();
    assertThat(readTags(table, 1)).containsExactly("b");
  }

  @Test
  void waitsForATurnBeyondTheRequestTimeoutBesideConflictingAppends() throws Exception {
    List<Node> nodes = startNodes(1);
    Table table = openClient(nodes).createTable(TABLE, KEYED_DEFINITION);
    Table writer = openWithShortTimeout(nodes);
    retryUntilDecided(
        () -> KeyedTable.of(writer).commitBatch(createBatch("a"), BatchId.of("a", 0)));
    DataFile template = table.getSnapshot().scanFiles(Predicates.alwaysTrue()).get(0);
    byte[] content =
        table.getObjectStore().getObject(template.getPath()).join().orElseThrow().bytes();
    Runnable appendCopy =
        () -> {
          try (Append append = table.beginAppend()) {
            String path = append.getFileAllocator().allocatePath();
            table.getObjectStore().putObject(path, content).join();
            append.addFile(
                DataFile.builder()
                    .setPath(path)
                    .setByteCount(content.length)
                    .setRowCount(1)
                    .build());
            append.commitWithoutBatchId();
          }
        };
    CompletableFuture<Committed> commit;

    try (Transaction statement = table.beginTransaction()) {
      statement.reserveRewrites(Predicates.alwaysTrue(), TableService.MAX_RESERVATION);
      commit =
          nodes.get(0).stallAtUpload(() -> upsertRow(writer, "a", 1, Map.of("id", 1, "tag", "b")));
      appendCopy.run();
      nodes.get(0).resumeUploads();
      waitUntil(
          () -> {
            appendCopy.run();
            return commit.isDone() || countBatches(nodes.get(0).server, "delayed") >= 3;
          });
      assertThat(commit).isNotDone();
    }

    assertThat(commit.join().duplicate()).isFalse();
    assertThat(readTags(table, 1)).containsExactly("b");
  }

  @Test
  void updatesTheHandlesDefinitionAfterAnOutdatedBatch() throws Exception {
    List<Node> nodes = startNodes(1);
    Table table = openClient(nodes).createTable(TABLE, KEYED_DEFINITION);
    Table writer = openClient(nodes).loadTable(TABLE);
    table.alterTable(SchemaChange.dropColumn("city"));
    table.alterTable(SchemaChange.addColumn("city", PrimitiveType.STRING));
    Map<String, ?> row = Map.of("id", 1, "tag", "a", "city", "Oslo");

    assertThatThrownBy(() -> upsertRow(writer, "a", 0, row).join())
        .hasCauseInstanceOf(IllegalArgumentException.class);
    upsertRow(writer, "a", 0, row).join();

    assertThat(KeyedTable.of(table).lookUpRows(Map.of("city", "Oslo"))).hasSize(1);
  }

  @Test
  void reportsAMissingDataFileAsAFinalFailure() throws Exception {
    Table table = openClient(startNodes(1)).createTable(TABLE, KEYED_DEFINITION);
    upsertRow(table, "a", 0, ROW).join();
    String path = table.getSnapshot().scanFiles(Predicates.alwaysTrue()).get(0).getPath();
    table.getObjectStore().deleteObjects(List.of(path)).join();

    assertThatThrownBy(() -> upsertRow(table, "a", 1, ROW).join())
        .hasCauseExactlyInstanceOf(TablelogException.class)
        .hasMessageContaining(path);
  }

  private TableServer startListedServer() throws IOException {
    int port = startSequencer(configureClient("none"), Optional.empty());
    return startServer(
        configureServer()
            .setRegistersAddress(true)
            .setEnvironment(ENVIRONMENT)
            .setSequencerAddress("127.0.0.1:" + port));
  }

  private Table openWithShortTimeout(List<Node> nodes) {
    Catalog catalog = closeLater(configureClient(nodes).setRequestTimeout(SHORT_TIMEOUT).build());
    return catalog.loadTable(TABLE);
  }

  private static ChangeBatch createBatch(String tag) {
    return ChangeBatch.builder(KEYED_DEFINITION).addUpsert(Map.of("id", 1, "tag", tag)).build();
  }

  private static Committed commitShard(Table table, ChangeBatch changes) {
    try (FileStores fileStores = new FileStores(Map.of());
        Transaction transaction = table.beginTransaction()) {
      ChangeShard shard =
          new ChangeShard(changes, table.getObjectStore(), fileStores, WriterOptions.DEFAULT);
      ShardedCommit.Shards shards =
          new ShardedCommit.Shards() {
            @Override
            public int getShardCount() {
              return 1;
            }

            @Override
            public <T extends Serializable> List<T> runTasks(
                List<Integer> shardIndexes, ShardedCommit.Task<T> task) {
              return shardIndexes.stream().map(index -> task.computeResult(shard)).toList();
            }
          };
      return new ShardedCommit(table, transaction, shards).commitBatch(null, null, () -> {});
    }
  }

  /** A saturated machine may exceed the short timeout. */
  private static void retryUntilDecided(Supplier<Committed> commit) throws InterruptedException {
    waitUntil(
        () -> {
          try {
            return commit.get() != null;
          } catch (CommitOutcomeUnknownException timeout) {
            return false;
          }
        });
  }

  private static double countBatches(TableServer server, String outcome) {
    String prefix = "tablelog_sequencer_batches_total{outcome=\"" + outcome + "\"} ";
    return fetchPath(server, "/metrics")
        .body()
        .lines()
        .filter(line -> line.startsWith(prefix))
        .mapToDouble(line -> Double.parseDouble(line.substring(prefix.length())))
        .sum();
  }
}
