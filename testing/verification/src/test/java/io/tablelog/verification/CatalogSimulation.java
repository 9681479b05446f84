package io.tablelog.verification;

import io.tablelog.client.AsyncCatalog;
import io.tablelog.client.AsyncTable;
import io.tablelog.client.BatchId;
import io.tablelog.client.Committed;
import io.tablelog.client.SimulatedCatalogs;
import io.tablelog.client.TableNotFoundException;
import io.tablelog.client.TableWrite;
import io.tablelog.core.catalog.CatalogService;
import io.tablelog.core.catalog.RenameRule;
import io.tablelog.core.cleanup.CleanupOptions;
import io.tablelog.core.engine.EnginePool;
import io.tablelog.core.engine.EngineSettings;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.message.CommitResponse;
import io.tablelog.core.message.Refusal;
import io.tablelog.core.part.PartCache;
import io.tablelog.core.routing.ServerRouter;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.service.RequestContext;
import io.tablelog.core.service.TableRequest;
import io.tablelog.core.service.TableService;
import io.tablelog.core.verify.Verification;
import io.tablelog.storage.ObjectStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Processes that create, rename, drop and undrop a few names while they crash and pause. */
final class CatalogSimulation {
  static final TableDefinition DEFINITION = TableDefinition.parseText("id bigint");
  private static final List<String> NAMES = List.of("a", "b", "sales.a");
  private static final int ACTOR_COUNT = 3;
  private static final int OPERATION_COUNT = 25;

  record Client(Node node, EnginePool engines, AsyncCatalog catalog, List<AsyncTable> handles) {}

  final EventLoop loop;
  final SimulatedStorage storage;
  final NameModel model;

  /** The commit requests that the clients have sent, in order. */
  final List<CommitRequest> requests = new ArrayList<>();

  private int runningActorCount;

  CatalogSimulation(long seed) {
    loop = new EventLoop(seed);
    storage = new SimulatedStorage(loop);
    model = new NameModel(loop, storage);
  }

  Client startProcess() {
    Node node = new Node(loop, "process");
    StorageClient store = new StorageClient(storage, node);
    EnginePool engines =
        new EnginePool(
            store, node, EngineSettings.createDefault().withCheckpointInterval(8, Long.MAX_VALUE));
    TableService service =
        new TableService() {
          @Override
          public <R> CompletableFuture<R> sendRequest(
              TableRequest<R> request, RequestContext context) {
            CompletableFuture<R> response = createService(engines).sendRequest(request, context);
            if (request.message() instanceof CommitRequest commit) {
              requests.add(commit);
              var unused =
                  response.thenAccept(answer -> recordAnswer(commit, (CommitResponse) answer));
            }
            return response;
          }
        };
    AsyncCatalog catalog =
        SimulatedCatalogs.createCatalog(
            node,
            store,
            ServerRouter.createDirect(node, service),
            "owner",
            Duration.ofMinutes(10),
            new PartCache(1 << 20));
    return new Client(node, engines, catalog, new ArrayList<>());
  }

  /** While actors run, later repeats a request for a used name, as a paused server would. */
  private void recordAnswer(CommitRequest request, CommitResponse response) {
    if (response.getRefusal().getReason() == Refusal.Reason.TABLE_EXISTS
        && request.getRecord().hasEntry()
        && runningActorCount > 0) {
      model.refusalsByRequestId.put(
          request.getRecord().getEntry().getRequestId(), response.getRefusal());
      loop.scheduleTask(
          loop.drawDuration(Duration.ofSeconds(10)),
          () -> {
            var unused = sendCopy(request);
          });
    }
  }

  private static TableService createService(EnginePool engines) {
    return new CatalogService(engines, engines.getCatalogLog(), RenameRule.ALLOW_ALL);
  }

  /** Passes {@code request} to a new process, and discards the answer. */
  CompletableFuture<Boolean> sendCopy(CommitRequest request) {
    return createService(startProcess().engines())
        .submitCommit(request)
        .handle((response, failure) -> true);
  }

  void runActors() {
    storage.deliveryPolicy = this::injectFault;
    storage.heldRequestListener =
        effect -> loop.scheduleTask(loop.drawDuration(Duration.ofSeconds(10)), effect);
    for (runningActorCount = 0; runningActorCount < ACTOR_COUNT; runningActorCount++) {
      runOperations(startProcess(), OPERATION_COUNT);
    }
    loop.runUntil(() -> runningActorCount == 0, Duration.ofHours(1));
    storage.deliveryPolicy = request -> Delivery.NORMAL;
    loop.advanceTime(Duration.ofSeconds(30));
    checkRecovery();
  }

  /** Checks that a new process finds every table, and that every free name can be used at once. */
  private void checkRecovery() {
    Client process = startProcess();
    loop.awaitResult(listTables(process));
    loop.awaitResult(process.catalog().createNamespace("sales"));
    for (String name : NAMES) {
      loop.awaitResult(SimulatedCatalogs.dropView(process.catalog(), name));
      if (!model.getDirectoriesByName().containsKey(name)) {
        loop.awaitResult(process.catalog().createTable(name, DEFINITION));
      }
      String directory = loop.awaitResult(loadTable(process, name)).getDirectory();
      Verification result =
          loop.awaitResult(
              process.engines().getEngine(directory).verifyTable(storage.objects::headObject));
      loop.checkInvariant(result.isValid(), "a table is damaged", result);
    }
    loop.awaitResult(listTables(process));
  }

  private Delivery injectFault(SimulatedStorage.Request request) {
    Node node = request.node();
    boolean isWrite = request.method().isWrite();
    if (loop.drawChance(isWrite ? 0.02 : 0.001)) {
      node.crashNode();
    } else if (loop.drawChance(isWrite ? 0.05 : 0.003)) {
      node.pauseNode();
      loop.scheduleTask(loop.drawDuration(Duration.ofSeconds(8)), node::resumeNode);
    }
    return loop.drawChance(0.03) ? loop.drawElement(List.of(Delivery.values())) : Delivery.NORMAL;
  }

  private void runOperations(Client process, int remainingCount) {
    if (remainingCount == 0) {
      runningActorCount--;
      return;
    }
    CompletableFuture<Object> ended = new CompletableFuture<>();
    process.node().crashListeners.add(() -> ended.complete(null));
    Futures.observeOutcome(
        startOperation(process),
        ended::complete,
        failure -> {
          if (!String.valueOf(failure.getMessage()).contains("Namespace sales does not exist")) {
            Failures.checkExpected(loop, failure);
          }
          ended.complete(null);
        });
    var unused =
        ended.thenRun(
            () ->
                loop.scheduleTask(
                    Duration.ZERO,
                    () ->
                        runOperations(
                            process.node().isCrashed() ? startProcess() : process,
                            remainingCount - 1)));
  }

  private CompletableFuture<?> startOperation(Client process) {
    AsyncCatalog catalog = process.catalog();
    String name = loop.drawElement(NAMES);
    return switch (loop.random.nextInt(22)) {
      case 0, 1, 2 -> catalog.createTable(name, DEFINITION).thenAccept(process.handles()::add);
      case 3 ->
          catalog
              .beginCreate(name, DEFINITION)
              .thenCompose(creation -> commitFile(creation, creation.getObjectStore(), "creator"));
      case 4, 5, 6, 7 ->
          catalog.renameTable(
              drawName(/* prefersUsed= */ true), drawName(/* prefersUsed= */ false));
      case 8, 9, 10 -> catalog.dropTable(name);
      case 11, 12 -> catalog.undropTable(drawName(/* prefersUsed= */ false));
      case 13 -> loadTable(process, name).thenAccept(process.handles()::add);
      case 14 -> listTables(process);
      case 15, 16, 17 ->
          process.handles().isEmpty()
              ? loadTable(process, name).thenCompose(this::appendFile)
              : appendFile(loop.drawElement(process.handles()));
      case 18 ->
          catalog
              .resolveDirectory(name)
              .thenCompose(
                  directory ->
                      SimulatedCatalogs.cleanupTable(
                          catalog,
                          process.engines().getEngine(directory),
                          CleanupOptions.DEFAULT.withRetention(Duration.ZERO).withFullSweep(true)));
      case 19 -> catalog.createNamespace("sales");
      case 20 -> loop.drawChance(0.5) ? catalog.dropNamespace("sales") : catalog.upgradeWarehouse();
      default ->
          loop.drawChance(0.3)
              ? SimulatedCatalogs.createView(catalog, name)
              : SimulatedCatalogs.dropView(catalog, name);
    };
  }

  private String drawName(boolean prefersUsed) {
    List<String> preferred =
        NAMES.stream()
            .filter(name -> model.getDirectoriesByName().containsKey(name) == prefersUsed)
            .toList();
    return loop.drawElement(preferred.isEmpty() || loop.drawChance(0.2) ? NAMES : preferred);
  }

  CompletableFuture<Committed> appendFile(AsyncTable table) {
    return table
        .beginAppend()
        .thenCompose(append -> commitFile(append, table.getObjectStore(), "loader"));
  }

  /** Draws from few batch numbers, so that many commits are blind reruns. */
  private CompletableFuture<Committed> commitFile(
      TableWrite write, ObjectStore store, String writerId) {
    String path = write.getFileAllocator().allocatePath();
    return store
        .putObject(path, new byte[1])
        .thenCompose(
            unused -> {
              write.addFiles(
                  List.of(DataFile.builder().setPath(path).setByteCount(1).setRowCount(1).build()));
              return write.commitBatchAsync(BatchId.of(writerId, loop.random.nextInt(2)));
            });
  }

  private CompletableFuture<AsyncTable> loadTable(Client process, String name) {
    int startSize = model.history.size();
    return process
        .catalog()
        .loadTable(name)
        .whenComplete(
            (table, failure) -> {
              if (failure == null
                  || Futures.unwrapFailure(failure) instanceof TableNotFoundException) {
                String directory = failure == null ? table.getDirectory() : "";
                loop.checkInvariant(
                    model.listStatesSince(startSize).stream()
                        .anyMatch(state -> state.getOrDefault(name, "").equals(directory)),
                    "a load is not linearizable",
                    name,
                    directory);
              }
            });
  }

  /** A listing has each name that a table kept throughout it, and none that no table had. */
  CompletableFuture<List<String>> listTables(Client process) {
    int startSize = model.history.size();
    return process
        .catalog()
        .listTables()
        .thenApply(
            names -> {
              List<Map<String, String>> states = model.listStatesSince(startSize);
              names.forEach(
                  name ->
                      loop.checkInvariant(
                          states.stream().anyMatch(state -> state.containsKey(name)),
                          "a listed table does not exist",
                          name));
              states
                  .get(0)
                  .forEach(
                      (name, directory) ->
                          loop.checkInvariant(
                              names.contains(name)
                                  || states.stream()
                                      .anyMatch(state -> !directory.equals(state.get(name))),
                              "a table is not listed",
                              name));
              return names;
            });
  }
}
