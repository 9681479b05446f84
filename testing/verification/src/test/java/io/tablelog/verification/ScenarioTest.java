package io.tablelog.verification;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.client.BatchId;
import io.tablelog.client.Committed;
import io.tablelog.core.cleanup.CleanupOptions;
import io.tablelog.core.cleanup.CleanupResult;
import io.tablelog.core.file.DataFile;
import io.tablelog.verification.SimulatedStorage.Request;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;

/** A scripted scenario on virtual time. The reference model checks it as it does a random seed. */
abstract class ScenarioTest {
  static final CleanupOptions NO_RETENTION = CleanupOptions.DEFAULT.withRetention(Duration.ZERO);

  final Cluster cluster = new Cluster(1);
  final EventLoop loop = cluster.loop;
  final SimulatedStorage storage = cluster.storage;
  final ReferenceModel model = cluster.model;
  final List<Runnable> heldRequests = new ArrayList<>();
  private long batchCount;

  @BeforeEach
  void createTable() {
    storage.heldRequestListener = heldRequests::add;
    loop.awaitResult(startCreator().catalog().createTable(Cluster.TABLE, Row.DEFINITION));
  }

  /** Checks from a new process that each retained version is readable and that its files exist. */
  @AfterEach
  void checkRetainedVersions() {
    storage.deliveryPolicy = request -> Delivery.NORMAL;
    CheckedTable reader = openTable();
    long head = model.getHead().number();
    long oldest = Math.max(reader.incarnation, model.protection.getOldestRetainedVersion());
    for (long version = oldest; version <= head; version += 1 + (head - oldest) / 20) {
      loop.awaitResult(reader.travelToVersion(RowFilter.ALL, version));
    }
    assertThat(loop.awaitResult(cluster.verifyTable(reader.client)).problems()).isEmpty();
  }

  /** Starts the client that creates the table, and so chooses its format version. */
  Cluster.Client startCreator() {
    return startClient();
  }

  Cluster.Client startClient() {
    return cluster.startClient("client", true);
  }

  /** Opens the table from a new process. */
  CheckedTable openTable() {
    return loop.awaitResult(CheckedTable.loadTable(cluster, startClient()));
  }

  static List<Row> createRows(String tag) {
    return List.of(new Row(1, tag, 1));
  }

  BatchId createBatchId() {
    return BatchId.of("scenario", batchCount++);
  }

  Committed appendRow(CheckedTable table, String tag) {
    return loop.awaitResult(table.appendRows(createBatchId(), createRows(tag)));
  }

  /** Appends from a process that then closes its lease, and returns the file. */
  DataFile appendAndClose(String tag) {
    CheckedTable writer = openTable();
    CheckedTable.PreparedAppend append = loop.awaitResult(writer.prepareAppend(createRows(tag)));
    loop.awaitResult(append.commitBatch(createBatchId()));
    loop.awaitResult(writer.client.catalog().close());
    return append.files().get(0);
  }

  RewriteJob prepareRewrite(CheckedTable table, RewriteJob.Plan plan) {
    RewriteJob job = loop.awaitResult(RewriteJob.beginJob(cluster, table, plan));
    loop.awaitResult(job.computeOutputs());
    return job;
  }

  Committed deleteRows(String tag) {
    RewriteJob.Plan plan = RewriteJob.Plan.createDeletion(RowFilter.matchTag(tag));
    return loop.awaitResult(prepareRewrite(openTable(), plan).commitBatch(createBatchId(), 0));
  }

  /** Runs one pass in a new process, as the command line does. */
  CleanupResult runCleanup(CleanupOptions options) {
    return loop.awaitResult(startClient().runCleanup(options));
  }

  boolean hasObject(DataFile file) {
    return storage.objects.headObject(StoredTable.PREFIX + file.getPath()).join().isPresent();
  }

  List<String> listGarbage() {
    return storage.listKeys(StoredTable.PREFIX).stream()
        .filter(key -> model.protection.findProtector(key).isEmpty())
        .toList();
  }

  /** Applies {@code delivery} to the next matching request, and runs {@code action} at its send. */
  void interceptOnce(Predicate<Request> condition, Delivery delivery, Runnable action) {
    storage.deliveryPolicy =
        request -> {
          if (!condition.test(request)) {
            return Delivery.NORMAL;
          }
          storage.deliveryPolicy = later -> Delivery.NORMAL;
          action.run();
          return delivery;
        };
  }

  /** Runs until {@code node} sends a matching request, and pauses it before the response. */
  void pauseAtRequest(Node node, Predicate<Request> condition, Delivery delivery) {
    boolean[] paused = {false};
    interceptOnce(
        request -> request.node().equals(node) && condition.test(request),
        delivery,
        () -> {
          node.pauseNode();
          paused[0] = true;
        });
    loop.runUntil(() -> paused[0], Duration.ofMinutes(1));
  }

  void assertFailure(CompletableFuture<?> future, Class<? extends Throwable> expectedType) {
    assertThatThrownBy(() -> loop.awaitResult(future)).hasCauseInstanceOf(expectedType);
  }

  /** Leaves a removed file, a superseded checkpoint, and an orphan under an abandoned lease. */
  void createGarbage() {
    CheckedTable table = openTable();
    for (int index = 0; index < 2; index++) {
      appendAndClose("a");
      loop.awaitResult(table.client.getEngine().writeCheckpoint());
    }
    deleteRows("a");
    loop.awaitResult(table.prepareAppend(createRows("b")));
    table.client.node().crashNode();
    loop.advanceTime(Duration.ofMinutes(16));
  }
}
