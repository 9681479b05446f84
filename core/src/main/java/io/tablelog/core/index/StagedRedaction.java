package io.tablelog.core.index;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.FileList;
import io.tablelog.core.file.FileRedaction;
import io.tablelog.core.format.PartReference;
import io.tablelog.core.part.DamagedPartException;
import io.tablelog.core.part.LoadPriority;
import io.tablelog.core.part.PartStore;
import io.tablelog.core.runtime.Futures;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Writes the redacted copy of a staged part. The copy's key is that of the original, a dot and the
 * copy's checksum, so concurrent writers never store different bytes under one key.
 */
public final class StagedRedaction {
  private static final char SEPARATOR = '.';

  private StagedRedaction() {}

  /**
   * Returns the reference to the copy of {@code part}, to which its edit has been applied. The copy
   * of a damaged part is absent, and so damaged too.
   */
  public static CompletableFuture<PartReference> writeCopy(PartReference part, PartStore store) {
    return Futures.recoverFailure(
        copyFiles(part, store),
        DamagedPartException.class,
        damage -> completedFuture(describeCopy(part, new byte[0]).build()));
  }

  /** Returns the key of the original part, if {@code key} is that of a copy. */
  public static Optional<String> findOriginalKey(String key) {
    int index = key.lastIndexOf(SEPARATOR);
    return index < 0 ? Optional.empty() : Optional.of(key.substring(0, index));
  }

  /** A part cannot be empty, so an edit that skips all files stays in the reference. */
  private static CompletableFuture<PartReference> copyFiles(PartReference part, PartStore store) {
    return PartCodec.loadPart(part, store, LoadPriority.BULK)
        .thenCompose(
            files ->
                files.added().getFileCount() > 0
                    ? TaskDispatcher.runInBackground(store, () -> writeFiles(part, files, store))
                    : copyFiles(PartEdits.clearEdit(part), store)
                        .thenApply(copy -> copy.toBuilder().setEdit(part.getEdit()).build()));
  }

  private static CompletableFuture<PartReference> writeFiles(
      PartReference original, FilePart files, PartStore store) {
    List<DataFile> redacted =
        files.added().getBlocks().stream()
            .flatMap(List::stream)
            .map(FileRedaction::redactFile)
            .sorted()
            .toList();

    FilePart part =
        new FilePart(new SortedFiles(List.of(FileList.of(redacted))), SortedFiles.EMPTY);
    byte[] bytes = PartCodec.encodeBody(part);
    PartReference copy =
        describeCopy(original, bytes)
            .setFiles(PartCodec.summarizePart(part, part.computeDigest(), 0))
            .build();
    return store.getObjectStore().putObject(copy.getKey(), bytes).thenApply(unused -> copy);
  }

  private static PartReference.Builder describeCopy(PartReference original, byte[] bytes) {
    long checksum = PartStore.computeChecksum(bytes, 0, bytes.length);
    return PartReference.newBuilder()
        .setKey(original.getKey() + SEPARATOR + Long.toHexString(checksum))
        .setByteCount(bytes.length)
        .setChecksum(checksum);
  }
}
