package io.tablelog.core.cleanup;

import static com.google.common.base.Preconditions.checkState;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.core.format.PartReference;
import io.tablelog.core.index.StagedRedaction;
import io.tablelog.core.log.CorruptLogException;
import io.tablelog.core.log.LogCache;
import io.tablelog.core.log.LogFile;
import io.tablelog.core.log.LogPacks;
import io.tablelog.core.log.LogReader;
import io.tablelog.core.log.LogRedaction;
import io.tablelog.core.part.PartStore;
import io.tablelog.core.runtime.Futures;
import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.StoredObject;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;

/**
 * Replaces log objects with their redacted forms. The caller has seen a baseline that covers them,
 * which is irreversible, so a redactor may be paused for any time.
 */
final class LogRedactor {

  /** With the default {@link StepLimits}, reading such a sample takes a few minutes. */
  private static final int STEPS_PER_SAMPLE = 250;

  private static final int OBJECTS_PER_STEP = 2048;

  private final ObjectStore store;
  private final PartStore parts;
  private final long maxSampleCount;
  private final boolean readsAllObjects;

  LogRedactor(CleanupContext context) {
    this.store = context.engine().getStore();
    this.parts = context.createPrivateParts();
    this.maxSampleCount = (long) STEPS_PER_SAMPLE * context.stepLimits().objectCount();
    this.readsAllObjects = context.options().erasesNow();
  }

  /** Redacts the objects in (afterSequence, throughSequence]. */
  CompletableFuture<Void> redactRange(long afterSequence, long throughSequence) {
    return Futures.mapConcurrently(
            LongStream.rangeClosed(afterSequence + 1, throughSequence).boxed().toList(),
            CleanupContext.CONCURRENCY,
            sequence -> redactObject(sequence, /* mayReplace= */ true))
        .thenAccept(unused -> {});
  }

  /**
   * Redacts the objects up to {@code redactedSequence} again if a restored backup has brought back
   * an original. A purge reads every object. A periodic sweep reads a sample of a long log, which
   * finds a restored range.
   */
  CompletableFuture<Void> redactRestoredObjects(long redactedSequence) {
    if (readsAllObjects) {
      return redactLog(redactedSequence);
    }
    long step = redactedSequence / maxSampleCount + 1;
    long offset = step == 1 ? 0 : Math.floorMod(parts.getScheduler().nextRandomLong(), step);
    LogReader uncached = new LogReader("", store, new LogCache(0));
    return Futures.mapConcurrently(
            LongStream.iterate(
                    redactedSequence - offset,
                    sequence -> sequence > 0,
                    sequence -> sequence - step)
                .boxed()
                .toList(),
            CleanupContext.CONCURRENCY,
            sequence ->
                uncached.readFile(sequence).thenApply(file -> LogRedaction.hasValues(file.body())))
        .thenCompose(
            results ->
                results.contains(true) ? redactLog(redactedSequence) : completedFuture(null));
  }

  /** The packs come first, because only an original log object makes a later pass repeat this. */
  private CompletableFuture<Void> redactLog(long lastSequence) {
    return LogPacks.clearPacks(store, lastSequence)
        .thenCompose(
            unused ->
                CleanupContext.runInOrder(
                    LongStream.iterate(
                            0, start -> start < lastSequence, start -> start + OBJECTS_PER_STEP)
                        .boxed()
                        .toList(),
                    start -> redactRange(start, Math.min(lastSequence, start + OBJECTS_PER_STEP))));
  }

  private CompletableFuture<Void> redactObject(long sequence, boolean mayReplace) {
    return store
        .getObject(LogFile.getKey(sequence))
        .thenComposeAsync(
            found -> {
              StoredObject stored =
                  found.orElseThrow(() -> CorruptLogException.createForMissingObject(sequence));
              LogFile file = LogFile.decodeBytes(sequence, stored.bytes());
              if (file.body().hasRedaction()) {
                return deleteOriginalParts(file);
              }
              if (!LogRedaction.hasValues(file.body())) {
                return completedFuture(null);
              }
              checkState(
                  mayReplace,
                  "The store refused to replace %s with If-Match, although it is unchanged",
                  LogFile.getKey(sequence));
              return writeCopies(file).thenCompose(copies -> replaceObject(stored, file, copies));
            },
            parts.getScheduler().getBackgroundExecutor());
  }

  private CompletableFuture<Map<PartReference, PartReference>> writeCopies(LogFile file) {
    Map<PartReference, PartReference> copies = new HashMap<>();
    return CleanupContext.runInOrder(
            LogRedaction.listStagedParts(file),
            part ->
                StagedRedaction.writeCopy(part, parts).thenAccept(copy -> copies.put(part, copy)))
        .thenApply(unused -> copies);
  }

  /**
   * The write is conditional, because a redactor that another one has overtaken finds the original
   * parts deleted, and would replace the references to their copies with damaged ones.
   */
  private CompletableFuture<Void> replaceObject(
      StoredObject stored, LogFile original, Map<PartReference, PartReference> copies) {
    long sequence = original.getSequence();
    byte[] bytes =
        LogFile.encodeBody(LogRedaction.redactObject(original, stored.lastModified(), copies));
    LogFile redacted = LogFile.decodeBytes(sequence, bytes);
    return store
        .replaceIfMatch(LogFile.getKey(sequence), bytes, stored.etag())
        .thenCompose(
            isReplaced ->
                isReplaced
                    ? deleteOriginalParts(redacted)
                    : redactObject(sequence, /* mayReplace= */ false));
  }

  private CompletableFuture<Void> deleteOriginalParts(LogFile redacted) {
    List<String> keys =
        LogRedaction.listStagedParts(redacted).stream()
            .map(copy -> StagedRedaction.findOriginalKey(copy.getKey()).orElseThrow())
            .toList();
    return keys.isEmpty() ? completedFuture(null) : store.deleteObjects(keys);
  }
}
