package io.tablelog.core.engine;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.reflect.Reflection;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tablelog.core.checkpoint.StateLoader;
import io.tablelog.core.expression.PredicateCodec;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.ColumnStatistics;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.FileList;
import io.tablelog.core.file.Upload;
import io.tablelog.core.format.BatchKey;
import io.tablelog.core.format.DataChange;
import io.tablelog.core.format.Entry;
import io.tablelog.core.format.LogRecord;
import io.tablelog.core.format.OpenLease;
import io.tablelog.core.format.PredicateProto;
import io.tablelog.core.head.HeadProbe;
import io.tablelog.core.head.LogFollower;
import io.tablelog.core.head.OldStateMemory;
import io.tablelog.core.head.VersionResolver;
import io.tablelog.core.index.FileSets;
import io.tablelog.core.lease.RefusalException;
import io.tablelog.core.log.LogCache;
import io.tablelog.core.log.LogFile;
import io.tablelog.core.log.LogReader;
import io.tablelog.core.message.Accepted;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.message.CommitResponse;
import io.tablelog.core.message.ReadRequest;
import io.tablelog.core.message.ReadResponse;
import io.tablelog.core.part.PartCache;
import io.tablelog.core.part.PartStore;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.runtime.ManualScheduler;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.TableDefinitionCodec;
import io.tablelog.core.schema.Value;
import io.tablelog.core.service.RequestContext;
import io.tablelog.core.service.ServiceException;
import io.tablelog.core.state.TableState;
import io.tablelog.core.state.TableVersion;
import io.tablelog.storage.MemoryObjectStore;
import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.PrefixedObjectStore;
import io.tablelog.storage.StorageException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The states of a pool's tables stay within one limit, in virtual time. */
class StateMemoryTest {
  private static final long MAX_STATE_BYTE_COUNT = 8 << 20;
  private static final int COMMIT_COUNT = 70;
  private static final int FILES_PER_COMMIT = 100;
  private static final List<String> TABLE_NAMES =
      IntStream.range(0, 8).mapToObj(index -> "t" + index).toList();

  private final ManualScheduler scheduler = new ManualScheduler();
  private final ObjectStore store = new MemoryObjectStore(scheduler::getWallTime);
  private final Random random = new Random(1);

  @Test
  void discardsTheTablesThatItHasWritten() {
    EnginePool server = startServer(MAX_STATE_BYTE_COUNT);

    TABLE_NAMES.forEach(name -> writeTable(server, name));

    assertThat(sumTailBytes(server)).isLessThan(MAX_STATE_BYTE_COUNT * 6 / 10);
    ReadRequest earlierVersion = ReadRequest.newBuilder().setTable("t0").setVersion(3).build();
    assertThat(awaitResult(server.readSnapshot(earlierVersion)).getFileCount())
        .isEqualTo(2 * FILES_PER_COMMIT);
  }

  @Test
  void discardsPolledTablesUntilTheyHaveCheckpoints() {
    EnginePool writer = startServer(Long.MAX_VALUE);
    TABLE_NAMES.forEach(name -> writeTable(writer, name));
    assertThat(sumTailBytes(writer)).isGreaterThan(MAX_STATE_BYTE_COUNT);
    EnginePool server = startServer(MAX_STATE_BYTE_COUNT);

    for (int pollIndex = 0; pollIndex < TABLE_NAMES.size(); pollIndex++) {
      assertThat(
              awaitResult(
                  Futures.mapConcurrently(
                      TABLE_NAMES,
                      TABLE_NAMES.size(),
                      name ->
                          server.readSnapshot(ReadRequest.newBuilder().setTable(name).build()))))
          .allMatch(head -> head.getFileCount() == COMMIT_COUNT * FILES_PER_COMMIT);
      assertThat(sumTailBytes(server)).isLessThan(MAX_STATE_BYTE_COUNT * 6 / 10);
      scheduler.runFor(Duration.ofMinutes(2));
    }

    assertThat(server.listEngines()).hasSameSizeAs(TABLE_NAMES);
  }

  @Test
  void freesTheOlderVersionsOfOneTableForThoseOfOthers() {
    EnginePool writer = startServer(Long.MAX_VALUE);
    TABLE_NAMES.forEach(name -> writeTable(writer, name));
    OldStateMemory memory = new OldStateMemory(2 * MAX_STATE_BYTE_COUNT);
    List<VersionResolver> resolvers =
        TABLE_NAMES.stream().map(name -> createResolver(store, name, memory)).toList();
    TableVersion version = loadOlderVersion(resolvers.get(0));
    TableState state = loadOlderState(resolvers.get(0));
    assertThat(loadOlderVersion(resolvers.get(0))).isSameAs(version);
    assertThat(loadOlderState(resolvers.get(0))).isSameAs(state);

    resolvers.forEach(this::loadOlderVersion);

    assertThat(loadOlderState(resolvers.get(0))).isNotSameAs(state);
    TableVersion reloaded = loadOlderVersion(resolvers.get(0));
    assertThat(reloaded).isNotSameAs(version);
    assertThat(reloaded.header()).isEqualTo(version.header());
  }

  @Test
  void loadsTheRightOlderStateAfterALoadWithinAnother() {
    writeTable(startServer(Long.MAX_VALUE), "t0");
    List<VersionResolver> nestedResolvers = new ArrayList<>();
    ObjectStore reentrant =
        Reflection.newProxy(
            ObjectStore.class,
            (proxy, method, arguments) -> {
              if (!nestedResolvers.isEmpty() && arguments[0].equals("t0/" + LogFile.getKey(3))) {
                var unused =
                    nestedResolvers.remove(0).runAtSequence(3, CompletableFuture::completedFuture);
              }
              return method.invoke(store, arguments);
            });
    VersionResolver resolver = createResolver(reentrant, "t0", new OldStateMemory(Long.MAX_VALUE));
    nestedResolvers.add(resolver);

    assertThat(loadOlderState(resolver).getSequence()).isEqualTo(COMMIT_COUNT - 10);
    assertThat(nestedResolvers).isEmpty();
  }

  @Test
  void loadsOnlyAsManyTablesAtOnceAsFit() {
    StateMemory memory = new StateMemory(40 << 20, scheduler);
    List<CompletableFuture<Void>> startedLoads = new ArrayList<>();
    for (int index = 0; index < 4; index++) {
      var unused =
          memory.limitLoad(
              "catalog",
              /* isRetry= */ false,
              () -> {
                startedLoads.add(new CompletableFuture<>());
                return Iterables.getLast(startedLoads);
              });
    }
    assertThat(startedLoads).hasSize(2);

    startedLoads.get(0).completeExceptionally(new IllegalStateException("The load failed"));
    scheduler.runFor(Duration.ofMillis(1));
    assertThat(startedLoads).hasSize(3);
  }

  @Test
  void loadsATableWhileTheStoreAnswersNoRequestOfOthers() {
    writeTable(startServer(Long.MAX_VALUE), "healthy");
    EnginePool server = startServerWithFaultyReads("t\\d/.*", CompletableFuture::new);
    TABLE_NAMES.forEach(name -> repeatLoad(server, name));

    assertThat(awaitResult(server.getEngine("healthy").confirmHead()).getVersion())
        .isEqualTo(COMMIT_COUNT + 1);
  }

  @Test
  void loadsATableWhileOthersRepeatFailedLoads() {
    writeTable(startServer(Long.MAX_VALUE), "healthy");
    Duration readTimeout = Duration.ofSeconds(10);
    EnginePool server =
        startServerWithFaultyReads(
            "t\\d/log/.*",
            () ->
                scheduler
                    .completeAfter(readTimeout)
                    .thenRun(
                        () -> {
                          throw new StorageException("The read timed out", false);
                        }));
    TABLE_NAMES.forEach(name -> repeatLoad(server, name));
    scheduler.runFor(readTimeout.multipliedBy(TABLE_NAMES.size()).plusSeconds(1));

    assertThat(awaitResult(server.getEngine("healthy").confirmHead()).getVersion())
        .isEqualTo(COMMIT_COUNT + 1);
  }

  @Test
  void loadsNoTableWhileScansKeepTooManyStates() {
    CompletableFuture<Void> scanAdmission = new CompletableFuture<>();
    EnginePool server = startServer(MAX_STATE_BYTE_COUNT);
    List<CompletableFuture<ReadResponse>> scans = startScans(server, scanAdmission);

    assertThat(scans).noneMatch(CompletableFuture::isDone);
    assertThat(sumTailBytes(server)).isLessThan(MAX_STATE_BYTE_COUNT);

    scanAdmission.complete(null);
    assertThat(awaitResult(Futures.collectResults(scans)))
        .allMatch(page -> !page.getFiles().isEmpty());
  }

  @Test
  void loadsNoTableWhileCommitsKeepTooManyStates() {
    CompletableFuture<Void> writeDelay = new CompletableFuture<>();
    EnginePool server = startServerWithDelayedWrites("/log/", writeDelay, new HashSet<>());
    List<CompletableFuture<CommitResponse>> responses = startCommits(server);

    assertThat(sumTailBytes(server)).isLessThan(MAX_STATE_BYTE_COUNT);

    writeDelay.complete(null);
    assertThat(awaitResult(Futures.collectResults(responses)))
        .allMatch(CommitResponse::hasAccepted);
  }

  @Test
  void keepsItsLimitWhileCommitsOutlastTheWaitOfLoads() {
    CompletableFuture<Void> writeDelay = new CompletableFuture<>();
    EnginePool server = startServerWithDelayedWrites("/log/", writeDelay, new HashSet<>());
    List<CompletableFuture<CommitResponse>> responses = startCommits(server);

    scheduler.runFor(Duration.ofMinutes(5));

    assertThat(sumTailBytes(server)).isLessThan(MAX_STATE_BYTE_COUNT);
    assertThat(Iterables.getLast(responses))
        .failsWithin(Duration.ZERO)
        .withThrowableThat()
        .havingCause()
        .hasFieldOrPropertyWithValue("code", ServiceException.Code.OVERLOADED);
    writeDelay.complete(null);
    assertThat(awaitResult(Futures.collectResults(startCommits(server))))
        .allMatch(CommitResponse::hasAccepted);
  }

  @Test
  void loadsNoTableWhileExportsKeepTooManyStates() {
    EnginePool writer = startServer(Long.MAX_VALUE);
    TABLE_NAMES.forEach(name -> writeTable(writer, name));
    EnginePool server = startServer(MAX_STATE_BYTE_COUNT);
    CompletableFuture<Void> exportDelay = new CompletableFuture<>();
    AtomicLong tailByteCount = new AtomicLong();
    List<CompletableFuture<Void>> exports = new ArrayList<>();
    for (String name : TABLE_NAMES) {
      exports.add(
          server
              .getEngine(name)
              .runAtHead(
                  head -> {
                    tailByteCount.addAndGet(head.tail().getByteCount());
                    return exportDelay;
                  }));
    }
    scheduler.runFor(Duration.ofSeconds(30));

    assertThat(tailByteCount).hasValueBetween(1, MAX_STATE_BYTE_COUNT);

    exportDelay.complete(null);
    assertThat(awaitResult(Futures.collectResults(exports))).hasSameSizeAs(TABLE_NAMES);
  }

  @Test
  void writesOneLargeCheckpointAtATime() {
    CompletableFuture<Void> writeDelay = new CompletableFuture<>();
    Set<String> writtenTables = new HashSet<>();
    EnginePool server = startServerWithDelayedWrites("/metadata/", writeDelay, writtenTables);
    List<CompletableFuture<Boolean>> checkpoints =
        Stream.of("t0", "t1").map(name -> server.getEngine(name).writeCheckpoint()).toList();
    scheduler.runFor(Duration.ofMillis(100));

    assertThat(writtenTables).hasSize(1);

    writeDelay.complete(null);
    assertThat(awaitResult(Futures.collectResults(checkpoints))).containsOnly(true);
  }

  @Test
  void loadsATableAlthoughScansOfOthersNeverEnd() {
    EnginePool server = startServer(MAX_STATE_BYTE_COUNT);
    List<CompletableFuture<ReadResponse>> scans = startScans(server, new CompletableFuture<>());
    CompletableFuture<ReadResponse> head =
        server.readSnapshot(
            ReadRequest.newBuilder().setTable(Iterables.getLast(TABLE_NAMES)).build());

    scheduler.runFor(StateMemory.READ_WAIT_TIMEOUT.multipliedBy(scans.size()));

    assertThat(awaitResult(head).getFileCount()).isEqualTo(COMMIT_COUNT * FILES_PER_COMMIT);
  }

  /** Writes all tables, and starts a scan of each that waits for {@code scanAdmission}. */
  private List<CompletableFuture<ReadResponse>> startScans(
      EnginePool server, CompletableFuture<Void> scanAdmission) {
    EnginePool writer = startServer(Long.MAX_VALUE);
    TABLE_NAMES.forEach(name -> writeTable(writer, name));
    RequestContext context =
        new RequestContext() {
          @Override
          public CompletableFuture<Void> admitScan() {
            return scanAdmission;
          }
        };
    PredicateProto longPredicate =
        PredicateCodec.encodePredicate(
            Predicates.in("a", Stream.generate(() -> "m" + createText()).limit(1_000).toList())
                .bindToSchema(TableDefinition.parseText("a string").getSchema()));
    List<CompletableFuture<ReadResponse>> scans = new ArrayList<>();
    for (String name : TABLE_NAMES) {
      ReadRequest.Builder request =
          ReadRequest.newBuilder().setTable(name).setPredicate(longPredicate);
      scans.add(server.getEngine(name).readSnapshot(request.build(), context));
      scheduler.runFor(Duration.ofMillis(100));
    }
    return scans;
  }

  /** Writes all tables. The server's writes of keys with {@code keyPart} wait for {@code delay}. */
  private EnginePool startServerWithDelayedWrites(
      String keyPart, CompletableFuture<Void> delay, Set<String> writtenTables) {
    EnginePool writer = startServer(Long.MAX_VALUE);
    TABLE_NAMES.forEach(name -> writeTable(writer, name));
    return startServer(
        Reflection.newProxy(
            ObjectStore.class,
            (proxy, method, arguments) -> {
              if (!method.getName().matches("createIfAbsent|putObject")
                  || !arguments[0].toString().contains(keyPart)) {
                return method.invoke(store, arguments);
              }
              String key = (String) arguments[0];
              byte[] bytes = (byte[]) arguments[1];
              writtenTables.add(key.substring(0, key.indexOf('/')));
              return method.getName().equals("putObject")
                  ? delay.thenCompose(unused -> store.putObject(key, bytes))
                  : delay.thenCompose(unused -> store.createIfAbsent(key, bytes));
            }),
        MAX_STATE_BYTE_COUNT);
  }

  private List<CompletableFuture<CommitResponse>> startCommits(EnginePool server) {
    List<CompletableFuture<CommitResponse>> responses = new ArrayList<>();
    for (String name : TABLE_NAMES) {
      CommitRequest.Builder request = CommitRequest.newBuilder().setTable(name);
      request.getRecordBuilder().getOpenLeaseBuilder().setTimeoutMs(60_000);
      responses.add(server.submitCommit(request.build()));
      scheduler.runFor(Duration.ofMillis(100));
    }
    return responses;
  }

  private void repeatLoad(EnginePool server, String name) {
    Futures.observeOutcome(
        server.getEngine(name).confirmHead(), state -> {}, failure -> repeatLoad(server, name));
  }

  /** The server loads three tables at once. Reads of matching keys get {@code response}. */
  private EnginePool startServerWithFaultyReads(
      String keyPattern, Supplier<CompletableFuture<?>> response) {
    return startServer(
        Reflection.newProxy(
            ObjectStore.class,
            (proxy, method, arguments) ->
                method.getName().equals("getObject") && arguments[0].toString().matches(keyPattern)
                    ? response.get()
                    : method.invoke(store, arguments)),
        50 << 20);
  }

  private EnginePool startServer(long maxStateByteCount) {
    return startServer(store, maxStateByteCount);
  }

  private EnginePool startServer(ObjectStore warehouse, long maxStateByteCount) {
    return new EnginePool(
        warehouse,
        scheduler,
        EngineSettings.createDefault().withServerAddress("server:1"),
        PartCache.DEFAULT_PART_BYTE_COUNT,
        maxStateByteCount);
  }

  private VersionResolver createResolver(ObjectStore root, String name, OldStateMemory memory) {
    ObjectStore tableStore = new PrefixedObjectStore(root, name);
    LogReader log = new LogReader(name, tableStore, new LogCache(1 << 20));
    StateLoader loader =
        new StateLoader(log, new PartStore(tableStore, new PartCache(1 << 20), scheduler));
    LogFollower follower = new LogFollower(tableStore, log, loader);
    HeadProbe probe = new HeadProbe(follower, scheduler);
    var unused = awaitResult(probe.confirmHead());
    return new VersionResolver(follower, probe, log, loader, memory, scheduler);
  }

  @CanIgnoreReturnValue
  private TableVersion loadOlderVersion(VersionResolver resolver) {
    return awaitResult(resolver.runAt(COMMIT_COUNT - 10, CompletableFuture::completedFuture));
  }

  private TableState loadOlderState(VersionResolver resolver) {
    return awaitResult(
        resolver.runAtSequence(COMMIT_COUNT - 10, CompletableFuture::completedFuture));
  }

  private static long sumTailBytes(EnginePool pool) {
    return pool.listEngines().stream()
        .flatMap(engine -> engine.findState().stream())
        .mapToLong(state -> state.tail().getByteCount())
        .sum();
  }

  private void writeTable(EnginePool pool, String name) {
    commitRecord(
        pool,
        name,
        LogRecord.newBuilder()
            .setEntry(
                Entry.newBuilder()
                    .setBatch(BatchKey.newBuilder().setWriterId("creator"))
                    .setCreate(
                        TableDefinitionCodec.encodeDefinition(
                            TableDefinition.parseText(
                                "a string, b string, c string, d string, e string, f string")))));
    long leaseId =
        commitRecord(
                pool,
                name,
                LogRecord.newBuilder().setOpenLease(OpenLease.newBuilder().setTimeoutMs(60_000)))
            .getLeaseId();
    for (int batchNumber = 1; batchNumber <= COMMIT_COUNT; batchNumber++) {
      Upload upload = new Upload(leaseId, batchNumber);
      List<DataFile> files =
          Stream.generate(() -> createFile(upload)).limit(FILES_PER_COMMIT).toList();
      commitRecord(
          pool,
          name,
          LogRecord.newBuilder()
              .setEntry(
                  Entry.newBuilder()
                      .setBatch(
                          BatchKey.newBuilder()
                              .setIncarnation(1)
                              .setWriterId("writer")
                              .setBatchNumber(batchNumber))
                      .setData(
                          DataChange.newBuilder()
                              .setAdded(FileSets.createInline(FileList.of(files))))));
    }
  }

  private DataFile createFile(Upload upload) {
    DataFile.Builder file =
        DataFile.builder().setPath(upload.createDataKey(createText())).setRowCount(2);
    for (int fieldId = 1; fieldId <= 6; fieldId++) {
      file.addStatistics(
          new ColumnStatistics(
              fieldId,
              0,
              0,
              Value.ofString("a" + createText()),
              Value.ofString("z" + createText())));
    }
    return file.build();
  }

  private String createText() {
    return Long.toUnsignedString(random.nextLong(), 36);
  }

  @CanIgnoreReturnValue
  private Accepted commitRecord(EnginePool pool, String name, LogRecord.Builder record) {
    return RefusalException.requireAccepted(
        awaitResult(
            pool.submitCommit(
                CommitRequest.newBuilder().setTable(name).setRecord(record).build())));
  }

  private <T> T awaitResult(CompletableFuture<T> future) {
    scheduler.runFor(Duration.ofMillis(100));
    assertThat(future).isDone();
    return future.join();
  }
}
