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
import io.tablelog.storage.ObjectStore;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * The longest retention that anybody has chosen for a table. A pass without a retention of its own
 * uses it, so a default never shortens a choice. Each increase is a new numbered object, created if
 * absent, so concurrent increases lose nothing, and tables of every format version can have them.
 *
 * @param objectCount how often the period has been increased
 */
public record StoredRetention(int objectCount, Duration period) {
  private static final StoredRetention INITIAL =
      new StoredRetention(0, CleanupOptions.DEFAULT_RETENTION);

  /** Reads the retention of the table whose root is {@code store}. */
  public static CompletableFuture<StoredRetention> readRetention(ObjectStore store) {
    return INITIAL.readSuccessors(store);
  }

  /** Describes the first object that is damaged, or that a later one proves lost. */
  public static CompletableFuture<Optional<String>> findDamage(ObjectStore store) {
    CompletableFuture<Optional<String>> loss =
        store
            .listObjects(KEY_PREFIX, "")
            .thenCompose(
                page ->
                    readRetention(store)
                        .thenApply(
                            stored ->
                                page.objects().stream()
                                    .flatMap(
                                        object ->
                                            Stream.ofNullable(
                                                Longs.tryParse(
                                                    object.key().substring(KEY_PREFIX.length()))))
                                    .filter(number -> number > stored.objectCount())
                                    .findFirst()
                                    .map(
                                        number ->
                                            "Object %s is missing, although %s%d exists"
                                                .formatted(
                                                    stored.getSuccessorKey(),
                                                    KEY_PREFIX,
                                                    number))));
    return Futures.recoverFailure(
        loss,
        IllegalStateException.class,
        damage -> completedFuture(Optional.ofNullable(damage.getMessage())));
  }

  /**
   * Stores {@code chosenPeriod} unless the stored period is at least as long. An increase needs
   * {@link #commitBarrier} next.
   */
  public CompletableFuture<StoredRetention> raisePeriod(ObjectStore store, Duration chosenPeriod) {
    long chosenMs = TimeUnit.MILLISECONDS.convert(chosenPeriod);
    if (chosenMs <= period.toMillis()) {
      return completedFuture(this);
    }
    return store
        .createIfAbsent(getSuccessorKey(), Long.toString(chosenMs).getBytes(US_ASCII))
        .thenCompose(result -> readSuccessors(store))
        .thenCompose(stored -> stored.raisePeriod(store, chosenPeriod));
  }

  /** Completes when no decision that ignores the stored period can land any more. */
  public static CompletableFuture<Void> commitBarrier(TableService committer, String tableName) {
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
                object.isEmpty()
                    ? completedFuture(this)
                    : parseSuccessor(object.get().bytes()).readSuccessors(store));
  }

  private StoredRetention parseSuccessor(byte[] bytes) {
    Long periodMs = Longs.tryParse(new String(bytes, US_ASCII));
    if (periodMs == null || periodMs <= period.toMillis()) {
      throw new IllegalStateException(
          "Object %s is damaged: it must hold a number of milliseconds above %d"
              .formatted(getSuccessorKey(), period.toMillis()));
    }
    return new StoredRetention(objectCount + 1, Duration.ofMillis(periodMs));
  }

  private String getSuccessorKey() {
    return RetentionObjects.getSuccessorKey(objectCount);
  }
}
