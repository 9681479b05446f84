package io.tablelog.core.catalog;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.base.Strings;
import com.google.common.primitives.Longs;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.core.service.ServiceException;
import io.tablelog.storage.ObjectStore;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;

/** Follows the catalog's log from its checkpoint, or from the last state read. Thread-safe. */
final class CatalogReader {
  static final String CHECKPOINT_KEY = "checkpoint";

  /** The number of log objects between checkpoints, all of which a reader requests at once. */
  static final int CHECKPOINT_INTERVAL = 16;

  private static final String KEY_PREFIX = "0";
  private static final String GAP_DESCRIPTION =
      "is missing, although a later one exists; restore it from a backup";

  /** After this long without a read, the probe for later objects is as wide as in a load. */
  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(1);

  private final ObjectStore store;
  private final Scheduler scheduler;
  private volatile CatalogState known = CatalogState.EMPTY;
  private volatile long lastReadNanos;

  CatalogReader(ObjectStore store, Scheduler scheduler) {
    this.store = store;
    this.scheduler = scheduler;
  }

  static String getKey(long sequence) {
    return Strings.padStart(Long.toString(sequence), 20, '0');
  }

  CatalogState getKnownState() {
    return known;
  }

  @CanIgnoreReturnValue
  synchronized CatalogState recordState(CatalogState state) {
    if (state.getSequence() >= known.getSequence()) {
      known = state;
    }
    return state;
  }

  CompletableFuture<CatalogState> readHead() {
    CatalogState start = known;
    long startNanos = scheduler.getNanoTime();
    boolean wasIdle = startNanos - lastReadNanos > IDLE_TIMEOUT.toNanos();
    return (start.hasCatalog()
            ? advanceState(start, wasIdle ? CHECKPOINT_INTERVAL : 1)
            : completedFuture(Optional.<CatalogState>empty()))
        .thenCompose(head -> head.isPresent() ? completedFuture(head.get()) : loadHead(start))
        .thenApply(
            head -> {
              lastReadNanos = startNanos;
              return recordState(head);
            });
  }

  /**
   * Yields whether no object follows {@code head}, after which a write is not in a gap. Fails if a
   * later object exists, but the next one does not.
   */
  CompletableFuture<Boolean> isLastListed(CatalogState head) {
    long sequence = head.getSequence();
    return store
        .listObjects(KEY_PREFIX, getKey(sequence))
        .thenCompose(
            page ->
                page.objects().stream().noneMatch(object -> isLogKey(object.key()))
                    ? completedFuture(true)
                    : readFile(getKey(sequence + 1))
                        .thenApply(
                            next -> {
                              if (next.isEmpty()) {
                                throw createDamageException(sequence + 1, GAP_DESCRIPTION);
                              }
                              return false;
                            }));
  }

  private static boolean isLogKey(String key) {
    Long sequence = Longs.tryParse(key);
    return sequence != null && key.equals(getKey(sequence));
  }

  /** Starts again, because {@code discarded} is empty or belongs to a log that was deleted. */
  private CompletableFuture<CatalogState> loadHead(CatalogState discarded) {
    if (discarded.hasCatalog()) {
      known = CatalogState.EMPTY;
    }
    return readCheckpoint()
        .thenCompose(
            checkpoint ->
                advanceState(checkpoint, checkpoint.hasCatalog() ? CHECKPOINT_INTERVAL : 2)
                    .thenApply(
                        head ->
                            head.orElseThrow(
                                () ->
                                    createDamageException(
                                        checkpoint.getSequence(),
                                        "is missing, or differs from the checkpoint"))));
  }

  /** A damaged checkpoint is skipped, because the log is complete without it. */
  private CompletableFuture<CatalogState> readCheckpoint() {
    return Futures.recoverFailure(
            readFile(CHECKPOINT_KEY),
            ServiceException.class,
            damage -> completedFuture(Optional.empty()))
        .thenApply(
            found -> {
              CatalogState state = CatalogState.EMPTY.copyState();
              found
                  .map(CatalogFile::body)
                  .ifPresent(
                      checkpoint -> {
                        checkpoint.getRecordsList().forEach(state::applyRecord);
                        state.setPosition(
                            checkpoint.getSequence(), checkpoint.getPreviousChecksum());
                      });
              return state;
            });
  }

  /** Yields the head, or empty if the log lacks the last object of {@code start}. */
  private CompletableFuture<Optional<CatalogState>> advanceState(
      CatalogState start, int windowSize) {
    CompletableFuture<List<Optional<CatalogFile>>> window = readWindow(start, windowSize);
    CompletableFuture<Boolean> isInLog =
        start.hasCatalog()
            ? readFile(getKey(start.getSequence()))
                .thenApply(last -> last.isPresent() && last.get().checksum() == start.getChecksum())
            : completedFuture(true);
    return isInLog.thenCompose(
        matches ->
            matches
                ? window.thenCompose(files -> applyWindow(start, files, 0)).thenApply(Optional::of)
                : completedFuture(Optional.empty()));
  }

  /** The object {@code existingSequence} was seen before {@code files} were requested. */
  private CompletableFuture<CatalogState> applyWindow(
      CatalogState start, List<Optional<CatalogFile>> files, long existingSequence) {
    CatalogState state = files.get(0).isPresent() ? start.copyState() : start;
    files.stream().takeWhile(Optional::isPresent).forEach(file -> applyFile(state, file.get()));
    if (state.getSequence() < existingSequence) {
      throw createDamageException(state.getSequence() + 1, GAP_DESCRIPTION);
    }
    long lastSequence =
        files.stream()
            .flatMap(Optional::stream)
            .mapToLong(file -> file.body().getSequence())
            .max()
            .orElse(0);
    return lastSequence <= state.getSequence() && files.get(files.size() - 1).isEmpty()
        ? completedFuture(state)
        : readWindow(state, CHECKPOINT_INTERVAL)
            .thenCompose(next -> applyWindow(state, next, lastSequence));
  }

  private void applyFile(CatalogState state, CatalogFile file) {
    long sequence = state.getSequence() + 1;
    if (file.body().getSequence() != sequence
        || file.body().getPreviousChecksum() != state.getChecksum()) {
      throw createDamageException(sequence, "was written after another predecessor");
    }
    file.body().getRecordsList().forEach(state::applyRecord);
    state.setPosition(sequence, file.checksum());
  }

  private CompletableFuture<List<Optional<CatalogFile>>> readWindow(CatalogState start, int size) {
    return Futures.collectResults(
        LongStream.rangeClosed(start.getSequence() + 1, start.getSequence() + size)
            .mapToObj(sequence -> readFile(getKey(sequence)))
            .toList());
  }

  private CompletableFuture<Optional<CatalogFile>> readFile(String key) {
    return store
        .getObject(key)
        .thenApply(
            found ->
                found.map(
                    object -> CatalogFile.decodeBytes(store.getLocation(key), object.bytes())));
  }

  private ServiceException createDamageException(long sequence, String problem) {
    return CatalogFile.createDamageException(store.getLocation(getKey(sequence)), problem);
  }
}
