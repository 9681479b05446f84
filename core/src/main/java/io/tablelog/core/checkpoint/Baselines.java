package io.tablelog.core.checkpoint;

import static com.google.common.base.Preconditions.checkState;

import io.tablelog.core.format.CheckpointManifest;
import io.tablelog.core.format.PartReference;
import io.tablelog.core.index.PartLayout;
import io.tablelog.core.part.DamagedPartException;
import io.tablelog.core.part.PartStore;
import io.tablelog.core.part.PartWriter;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.state.TableState;
import java.util.concurrent.CompletableFuture;

/**
 * Writes and reads baselines. A baseline has the form of a checkpoint without batches, but nothing
 * can replace it: the log objects that it summarizes are redacted.
 */
public final class Baselines {
  /** The prefix of all baselines. */
  public static final String KEY_PREFIX = PartStore.BASELINE_PREFIX;

  private static final int READ_CONCURRENCY = 4;

  private Baselines() {}

  /** Returns the prefix of the baseline that is written under {@code leaseId}. */
  public static String getKeyPrefix(long leaseId) {
    return KEY_PREFIX + leaseId + "/";
  }

  /** Writes a baseline of {@code state}, reads all of it back, and returns its manifest. */
  public static CompletableFuture<PartReference> writeBaseline(
      TableState state, PartStore parts, long leaseId) {
    return writeBaseline(state, state.getVersion(), parts, leaseId);
  }

  /**
   * Like the other form, for a state whose file index has been changed up to {@code indexVersion}.
   */
  public static CompletableFuture<PartReference> writeBaseline(
      TableState state, long indexVersion, PartStore parts, long leaseId) {
    PartWriter writer = PartWriter.createPrefixWriter(parts, getKeyPrefix(leaseId));
    return state
        .files()
        .writeCheckpoint(indexVersion, PartLayout.COLUMNS, writer, /* rewriteAll= */ true)
        .thenCompose(
            files -> {
              checkState(
                  files.getDigest() == state.getHeader().getFileDigest(),
                  "The baseline of sequence=%s does not match the log's file digest",
                  state.getSequence());
              return writer.writePart(
                  Manifests.describeState(state)
                      .setFiles(files.toBuilder().setVersion(state.getVersion()))
                      .build()
                      .toByteArray());
            })
        .thenCompose(manifest -> verifyParts(manifest, parts).thenApply(unused -> manifest));
  }

  /** Reads a baseline's manifest. Fails with {@link DamagedPartException}. */
  public static CompletableFuture<CheckpointManifest> readManifest(
      PartReference manifest, PartStore parts) {
    return parts
        .readPart(manifest)
        .thenApply(
            bytes ->
                Manifests.parseManifest(bytes)
                    .orElseThrow(
                        () -> new DamagedPartException(manifest.getKey(), "it is not a manifest")));
  }

  /** Reads all objects of a baseline from storage. Fails with {@link DamagedPartException}. */
  public static CompletableFuture<Void> verifyParts(PartReference manifest, PartStore parts) {
    return readManifest(manifest, parts)
        .thenCompose(
            content ->
                Futures.mapConcurrently(
                    content.getFiles().getPartsList(),
                    READ_CONCURRENCY,
                    part -> parts.readPart(part).thenAccept(bytes -> {})))
        .thenAccept(unused -> {});
  }
}
