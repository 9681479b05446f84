package io.tablelog.core.cleanup;

import static com.google.common.base.Preconditions.checkState;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.core.format.PartReference;
import io.tablelog.core.index.StagedRedaction;
import io.tablelog.core.log.CorruptLogException;
import io.tablelog.core.log.LogFile;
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

  private final ObjectStore store;
  private final PartStore parts;

  LogRedactor(CleanupContext context) {
    this.store = context.engine().getStore();
    this.parts = context.createPrivateParts();
  }

  /** Redacts the objects in (afterSequence, throughSequence]. */
  CompletableFuture<Void> redactRange(long afterSequence, long throughSequence) {
    return Futures.mapConcurrently(
            LongStream.rangeClosed(afterSequence + 1, throughSequence).boxed().toList(),
            CleanupContext.CONCURRENCY,
            sequence -> redactObject(sequence, /* mayReplace= */ true))
        .thenAccept(unused -> {});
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
