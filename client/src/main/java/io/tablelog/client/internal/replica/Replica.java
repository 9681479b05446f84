package io.tablelog.client.internal.replica;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static io.tablelog.client.internal.support.Blocking.awaitResult;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.InvalidProtocolBufferException;
import io.tablelog.client.Catalog;
import io.tablelog.client.internal.connection.LocalEngines;
import io.tablelog.core.engine.TableEngine;
import io.tablelog.core.format.Baseline;
import io.tablelog.core.format.LogObject;
import io.tablelog.core.format.ReplicaState;
import io.tablelog.core.log.CorruptLogException;
import io.tablelog.core.log.LogFile;
import io.tablelog.core.log.LogHint;
import io.tablelog.core.log.StoreProbe;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.runtime.SystemScheduler;
import io.tablelog.core.service.TableService;
import io.tablelog.storage.ObjectInfo;
import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.PrefixedObjectStore;
import io.tablelog.storage.StorageException;
import io.tablelog.storage.StoredObject;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/**
 * The directory of a replica, and its state object. Until a promotion, two guards keep every
 * release from opening its log. Methods block. Thread-safe.
 */
public record Replica(ObjectStore warehouse, String directory) {
  /** Holds the first log object, while the guard has its key. */
  public static final String FIRST_OBJECT_KEY = "backup_first_log_object";

  private static final String STATE_KEY = "backup_state";
  private static final int SEARCH_CONCURRENCY = 128;

  private static final byte[] GUARD_OBJECT =
      LogFile.encodeBody(
          LogObject.newBuilder()
              .setSequence(1)
              .setFormatVersion(2)
              .addReaderFeatures(LogFile.REPLICA_FEATURE)
              .build());

  /** Makes a process start at the guard object, and stops a repair from writing a usable hint. */
  private static final long GUARD_HINT = 1_000_000_000_000_000_000L;

  /** Returns the key under which an unpromoted replica stores a log object. */
  public static String getLogKey(long sequence) {
    return sequence == 1 ? FIRST_OBJECT_KEY : LogFile.getKey(sequence);
  }

  /**
   * Returns the replicas in {@code catalog} whose last copy had {@code name}, also promoted ones.
   */
  public static Map<Replica, ReplicaState> findByName(
      Catalog catalog,
      String name,
      Function<Replica, CompletableFuture<Optional<ReplicaState>>> fetchState) {
    List<Replica> candidates =
        awaitResult(catalog.getAsync().listTableDirectories()).stream()
            .map(directory -> new Replica(catalog.getObjectStore(), directory))
            .toList();
    List<Optional<ReplicaState>> states =
        awaitResult(Futures.mapConcurrently(candidates, SEARCH_CONCURRENCY, fetchState));
    Map<Replica, ReplicaState> matches = new LinkedHashMap<>();
    for (int index = 0; index < candidates.size(); index++) {
      Replica candidate = candidates.get(index);
      states
          .get(index)
          .filter(state -> state.getTableName().equals(name))
          .ifPresent(state -> matches.put(candidate, state));
    }
    return matches;
  }

  public ObjectStore getStore() {
    return new PrefixedObjectStore(warehouse, directory);
  }

  public String getLocation() {
    return warehouse.getLocation(directory);
  }

  public Optional<ReplicaState> findState() {
    return awaitResult(fetchState());
  }

  public ReplicaState readState() {
    return findState().orElseThrow(this::reportMissingState);
  }

  private IllegalStateException reportMissingState() {
    return new IllegalStateException(getStore().getLocation(STATE_KEY) + " is missing");
  }

  public CompletableFuture<Optional<ReplicaState>> fetchState() {
    return getStore().getObject(STATE_KEY).thenApply(found -> found.map(this::parseState));
  }

  /** Yields the state, unless the directory has no replica or a promotion has removed its guard. */
  public CompletableFuture<Optional<ReplicaState>> fetchGuardedState() {
    return fetchGuard()
        .thenCompose(
            guard ->
                guard.isEmpty()
                    ? completedFuture(Optional.empty())
                    // A copier stores the guard before the state.
                    : fetchState()
                        .thenApply(
                            state ->
                                state.or(() -> Optional.of(ReplicaState.getDefaultInstance()))));
  }

  /** Returns the baseline that the log object at the published sequence of {@code state} names. */
  public Baseline readPublishedBaseline(ReplicaState state) {
    long sequence = state.getPublishedSequence();
    StoredObject stored =
        awaitResult(getStore().getObject(getLogKey(sequence)))
            .orElseThrow(() -> CorruptLogException.createForMissingObject(sequence));
    return LogFile.decodeBytes(sequence, stored.bytes()).body().getBaseline();
  }

  /** Stores the hint that guards the replica, unless it has a hint. */
  public void createGuardHint() {
    var unused =
        awaitResult(
            getStore().createIfAbsent(LogHint.KEY, Long.toString(GUARD_HINT).getBytes(US_ASCII)));
  }

  /** Creates the guards and the state, unless the directory holds anything else. */
  public ReplicaState createState(String sourceWarehouse, String tableName) {
    ObjectStore store = getStore();
    String firstKey = LogFile.getKey(1);
    List<ObjectInfo> objects = awaitResult(store.listObjects("", "")).objects();
    if (objects.isEmpty()) {
      var unused = awaitResult(store.createIfAbsent(firstKey, GUARD_OBJECT));
    }
    checkArgument(
        findGuard().isPresent(),
        "Cannot create a replica in %s, which holds a table or other objects; choose another warehouse",
        getLocation());
    awaitResult(new StoreProbe().verifyStore(store));
    createGuardHint();
    ReplicaState initial =
        ReplicaState.newBuilder()
            .setReplicaId(UUID.randomUUID().toString())
            .setSourceWarehouse(sourceWarehouse)
            .setTableName(tableName)
            .build();
    var unusedState = awaitResult(store.createIfAbsent(STATE_KEY, initial.toByteArray()));
    return readState();
  }

  /**
   * Applies {@code change}, which must be idempotent, to the stored state.
   *
   * @throws IllegalStateException if a promotion has begun
   */
  public ReplicaState updateState(UnaryOperator<ReplicaState> change) {
    return replaceState(state -> change.apply(requireUnpromoted(state)));
  }

  /** Like {@link #updateState}, but also after a promotion. */
  public ReplicaState replaceState(UnaryOperator<ReplicaState> change) {
    while (true) {
      StoredObject stored =
          awaitResult(getStore().getObject(STATE_KEY)).orElseThrow(this::reportMissingState);
      ReplicaState current = parseState(stored);
      ReplicaState next = change.apply(current);
      if (next.equals(current)
          || awaitResult(getStore().replaceIfMatch(STATE_KEY, next.toByteArray(), stored.etag()))) {
        return next;
      }
    }
  }

  public ReplicaState requireUnpromoted(ReplicaState state) {
    checkState(
        state.getPromotionId().isEmpty(),
        "The replica %s has been promoted, and takes no more copies",
        getLocation());
    return state;
  }

  /** Returns the guard object, unless a promotion has replaced it. */
  public Optional<StoredObject> findGuard() {
    return awaitResult(fetchGuard());
  }

  private CompletableFuture<Optional<StoredObject>> fetchGuard() {
    return getStore()
        .getObject(LogFile.getKey(1))
        .thenApply(found -> found.filter(object -> Arrays.equals(object.bytes(), GUARD_OBJECT)));
  }

  /** Opens the log, which ends at {@code headSequence}, to all processes. */
  public void removeGuards(long headSequence) {
    ObjectStore store = getStore();
    Optional<StoredObject> first = awaitResult(store.getObject(FIRST_OBJECT_KEY));
    Optional<StoredObject> guard = findGuard();
    if (guard.isPresent()) {
      checkState(first.isPresent(), "%s is missing", store.getLocation(FIRST_OBJECT_KEY));
      var unused =
          awaitResult(
              store.replaceIfMatch(LogFile.getKey(1), first.get().bytes(), guard.get().etag()));
      checkState(findGuard().isEmpty(), "The store refused to replace the guard of %s", directory);
    }
    if (awaitResult(LogHint.readHint(store)) == GUARD_HINT) {
      awaitResult(LogHint.writeHint(store, headSequence));
    }
    if (first.isPresent()) {
      // No role of the manual may delete this key, and erasure does not redact the copy.
      awaitResult(
          Futures.recoverFailure(
              store.deleteObjects(List.of(FIRST_OBJECT_KEY)),
              StorageException.class,
              failure ->
                  !failure.isRetryable()
                      ? store.putObject(FIRST_OBJECT_KEY, new byte[0])
                      : CompletableFuture.failedFuture(failure)));
    }
  }

  /** Runs {@code operation} with an engine whose log ends at the sequence that is published. */
  public <T> T runWithEngine(
      ReplicaState state, BiFunction<TableEngine, TableService, CompletableFuture<T>> operation) {
    LocalEngines engines =
        new LocalEngines(
            new PublishedView(warehouse, directory, state.getPublishedSequence()),
            SystemScheduler.getInstance(),
            /* hasServers= */ false);
    try {
      return awaitResult(operation.apply(engines.getPool().getEngine(directory), engines));
    } finally {
      engines.close();
    }
  }

  private ReplicaState parseState(StoredObject stored) {
    try {
      return ReplicaState.parseFrom(stored.bytes());
    } catch (InvalidProtocolBufferException malformed) {
      throw new IllegalStateException(getStore().getLocation(STATE_KEY) + " is damaged", malformed);
    }
  }
}
