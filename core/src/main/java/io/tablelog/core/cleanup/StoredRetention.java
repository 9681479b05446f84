package io.tablelog.core.cleanup;

import static com.google.common.base.Preconditions.checkState;
import static io.tablelog.core.log.RetentionObjects.KEY_PREFIX;
import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.primitives.Longs;
import io.tablelog.core.log.RetentionObjects;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.service.TableService;
import io.tablelog.storage.ObjectInfo;
import io.tablelog.storage.ObjectStore;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * The longest retention that anybody has chosen for a table. A pass without a retention of its own
 * uses it, so a default never shortens a choice. Each increase is a new numbered object, created if
 * absent, so concurrent increases lose nothing, and tables of every format version can have them.
 *
 * @param keyPrefix selects a series of {@link RetentionObjects}
 * @param objectCount how often the period has been increased
 */
public record StoredRetention(String keyPrefix, int objectCount, Duration period) {
  private static final String MARKER_SUFFIX = "_barrier";
  private static final StoredRetention INITIAL =
      new StoredRetention(KEY_PREFIX, 0, CleanupOptions.DEFAULT_RETENTION);
  private static final StoredRetention INITIAL_SHORT =
      new StoredRetention(RetentionObjects.SHORT_KEY_PREFIX, 0, Duration.ZERO);

  /** Reads the retention of the table whose root is {@code store}. */
  public static CompletableFuture<StoredRetention> readRetention(ObjectStore store) {
    return INITIAL.readSuccessors(store);
  }

  /** Reads the retention that applies to a pass with {@code options}. */
  static CompletableFuture<StoredRetention> readRetention(
      ObjectStore store, CleanupOptions options) {
    boolean hasShortDefault =
        options.retention().isEmpty()
            && options
                .defaultRetention()
                .filter(period -> period.compareTo(INITIAL.period()) <= 0)
                .isPresent();
    return readRetention(store)
        .thenCompose(
            stored ->
                hasShortDefault && stored.objectCount() == 0
                    ? INITIAL_SHORT.readSuccessors(store)
                    : completedFuture(stored));
  }

  /**
   * Stores the retention that {@code options} choose, unless the stored one is at least as long.
   * Completes when no decision that ignores the choice can land any more.
   */
  public static CompletableFuture<StoredRetention> storeRetention(
      ObjectStore store, TableService committer, String tableName, CleanupOptions options) {
    Duration chosenPeriod =
        options
            .retention()
            .or(options::defaultRetention)
            .filter(unused -> !options.dryRun())
            .orElse(Duration.ZERO);
    return readRetention(store, options)
        .thenCompose(stored -> stored.raisePeriod(store, chosenPeriod))
        .thenCompose(
            stored ->
                stored.objectCount() > 0
                        && chosenPeriod.compareTo(
                                (stored.isShort() ? INITIAL_SHORT : INITIAL).period())
                            > 0
                    ? stored.confirmBarrier(store, committer, tableName).thenApply(unused -> stored)
                    : completedFuture(stored));
  }

  boolean isShort() {
    return keyPrefix.equals(RetentionObjects.SHORT_KEY_PREFIX);
  }

  /** Describes the first object that is damaged, or that its marker or a later one proves lost. */
  public static CompletableFuture<Optional<String>> findDamage(ObjectStore store) {
    return INITIAL
        .findSeriesDamage(store)
        .thenCombine(
            INITIAL_SHORT.findSeriesDamage(store), (first, second) -> first.or(() -> second));
  }

  private CompletableFuture<Optional<String>> findSeriesDamage(ObjectStore store) {
    return Futures.recoverFailure(
        store
            .listObjects(keyPrefix, "")
            .thenCompose(
                page -> findLoss(store, page.objects().stream().map(ObjectInfo::key).toList())),
        IllegalStateException.class,
        damage -> completedFuture(Optional.ofNullable(damage.getMessage())));
  }

  /** Each of {@code listedKeys} was written after all objects up to its number. */
  private CompletableFuture<Optional<String>> findLoss(ObjectStore store, List<String> listedKeys) {
    String key = getSuccessorKey();
    return store
        .getObject(key)
        .thenCompose(
            object ->
                object.isPresent()
                    ? parseSuccessor(object.get().bytes()).findLoss(store, listedKeys)
                    : completedFuture(
                        listedKeys.stream()
                            .filter(this::isLaterKey)
                            .findFirst()
                            .map(
                                laterKey ->
                                    "Object %s is missing, although %s exists; restore it, or copy %s to it"
                                        .formatted(key, laterKey, key + MARKER_SUFFIX))));
  }

  private boolean isLaterKey(String key) {
    Long number = Longs.tryParse(key.substring(keyPrefix.length()).replace(MARKER_SUFFIX, ""));
    return number != null && number > objectCount;
  }

  private CompletableFuture<StoredRetention> raisePeriod(ObjectStore store, Duration chosenPeriod) {
    long chosenMs = TimeUnit.MILLISECONDS.convert(chosenPeriod);
    if (chosenMs <= period.toMillis()) {
      return completedFuture(this);
    }
    return store
        .createIfAbsent(getSuccessorKey(), encodePeriod(chosenMs))
        .thenCompose(result -> readSuccessors(store))
        .thenCompose(stored -> stored.raisePeriod(store, chosenPeriod));
  }

  /**
   * The writer of an increase may die before its barrier, so a marker object records the barrier.
   * The marker repeats the period, which therefore survives the loss of either object.
   */
  private CompletableFuture<Void> confirmBarrier(
      ObjectStore store, TableService committer, String tableName) {
    String markerKey = keyPrefix + objectCount + MARKER_SUFFIX;
    return store
        .headObject(markerKey)
        .thenCompose(
            marker ->
                marker.isPresent()
                    ? completedFuture(null)
                    : commitBarrier(committer, tableName)
                        .thenCompose(
                            unused -> store.putObject(markerKey, encodePeriod(period.toMillis()))));
  }

  private static CompletableFuture<Void> commitBarrier(TableService committer, String tableName) {
    return committer
        .submitCommit(
            CommitRequest.newBuilder()
                .setTable(tableName)
                .setRecord(RetentionObjects.BARRIER)
                .build())
        .thenAccept(
            response ->
                checkState(
                    response.hasAccepted(),
                    "Table %s did not accept the retention barrier: %s",
                    tableName,
                    response));
  }

  private CompletableFuture<StoredRetention> readSuccessors(ObjectStore store) {
    return store
        .getObject(getSuccessorKey())
        .thenCompose(
            object ->
                object.isPresent()
                    ? completedFuture(object)
                    : store.getObject(getSuccessorKey() + MARKER_SUFFIX))
        .thenCompose(
            object ->
                object.isEmpty()
                    ? completedFuture(this)
                    : parseSuccessor(object.get().bytes()).readSuccessors(store));
  }

  private static byte[] encodePeriod(long periodMs) {
    return Long.toString(periodMs).getBytes(US_ASCII);
  }

  private StoredRetention parseSuccessor(byte[] bytes) {
    Long periodMs = Longs.tryParse(new String(bytes, US_ASCII));
    if (periodMs == null || periodMs <= period.toMillis()) {
      throw new IllegalStateException(
          "Object %s is damaged: it must hold a number of milliseconds above %d"
              .formatted(getSuccessorKey(), period.toMillis()));
    }
    return new StoredRetention(keyPrefix, objectCount + 1, Duration.ofMillis(periodMs));
  }

  private String getSuccessorKey() {
    return RetentionObjects.getSuccessorKey(keyPrefix, objectCount);
  }
}
