package io.tablelog.core.checkpoint;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Iterables;
import io.tablelog.core.file.Upload;
import io.tablelog.core.format.BatchMapManifest;
import io.tablelog.core.format.CheckpointManifest;
import io.tablelog.core.format.CheckpointReference;
import io.tablelog.core.format.FileIndexManifest;
import io.tablelog.core.format.PublishCheckpoint;
import io.tablelog.core.index.PartLayout;
import io.tablelog.core.part.PartStore;
import io.tablelog.core.part.PartWriter;
import io.tablelog.core.state.TableState;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Writes the objects of a checkpoint. They stay invisible until a log record publishes them. */
public final class CheckpointWriter {
  private CheckpointWriter() {}

  /** Writes a checkpoint of {@code state}, and returns the record that publishes it. */
  public static CompletableFuture<PublishCheckpoint> writeCheckpoint(
      TableState state, PartWriter writer) {
    return writeCheckpoint(state, writer, /* compactsFiles= */ false);
  }

  /** Like the other form. With {@code compactsFiles}, it keeps nothing of any removed file. */
  public static CompletableFuture<PublishCheckpoint> writeCheckpoint(
      TableState state, PartWriter writer, boolean compactsFiles) {
    // Only the current checkpoint's parts may be reused: cleanup may delete those of an older one.
    return writeParts(state, writer, /* rewriteAll= */ !state.hasCurrentBase(), compactsFiles)
        .thenCompose(manifest -> writeManifest(prepareForPublication(manifest, state), writer));
  }

  /** Writes the parts of a checkpoint of {@code state}, and returns its manifest. */
  static CompletableFuture<CheckpointManifest> writeParts(
      TableState state, PartWriter writer, boolean rewriteAll, boolean compactsFiles) {
    PartLayout layout =
        state.getHeader().getFormat().getVersion() >= 2 ? PartLayout.COLUMNS : PartLayout.ROWS;
    return state
        .files()
        .writeCheckpoint(state.getVersion(), layout, writer, rewriteAll || compactsFiles)
        .thenCombine(
            state
                .base()
                .batches()
                .writeCheckpoint(state.tail().listBatchesAfter(0), writer, rewriteAll),
            (files, batches) -> createManifest(state, files, batches));
  }

  private static CompletableFuture<PublishCheckpoint> writeManifest(
      CheckpointManifest manifest, PartWriter writer) {
    CheckpointReference previous = manifest.getHeader().getCheckpoint();
    boolean isCompacted =
        manifest.getHeader().hasErasure()
            && manifest.getFiles().getPartsList().stream()
                .allMatch(part -> part.getFiles().getRemovedByteCount() == 0);
    CheckpointReference.Builder checkpoint =
        CheckpointReference.newBuilder()
            .setSequence(manifest.getSequence())
            .setCompactedSequence(
                isCompacted ? manifest.getSequence() : previous.getCompactedSequence());
    return writer
        .writePart(manifest.toByteArray())
        .thenApply(
            written ->
                PublishCheckpoint.newBuilder()
                    .setCheckpoint(checkpoint.setManifest(written))
                    .setPrevious(previous)
                    .build());
  }

  /** A recovered state builds on spilled parts and on the baseline's, which no checkpoint owns. */
  private static CheckpointManifest prepareForPublication(
      CheckpointManifest manifest, TableState state) {
    checkState(
        Manifests.listPartKeys(manifest).stream().noneMatch(PartStore::isSpilled),
        "The checkpoint of sequence=%s refers to a part in a temporary file",
        state.getSequence());
    return manifest.toBuilder()
        .clearObsoleteKeys()
        .addAllObsoleteKeys(
            Iterables.filter(
                manifest.getObsoleteKeysList(), key -> key.startsWith(Upload.METADATA_PREFIX)))
        .build();
  }

  private static CheckpointManifest createManifest(
      TableState state, FileIndexManifest files, BatchMapManifest batches) {
    CheckpointManifest manifest =
        Manifests.describeState(state).setFiles(files).setBatches(batches).build();
    if (!Manifests.hasMatchingDigests(manifest)) {
      throw new IllegalStateException(
          "The checkpoint of sequence="
              + state.getSequence()
              + " does not match the log's digests");
    }
    Set<String> obsoleteKeys = new LinkedHashSet<>(Manifests.listPartKeys(state.base().manifest()));
    Manifests.listPartKeys(manifest).forEach(obsoleteKeys::remove);
    if (state.getHeader().hasCheckpoint()) {
      obsoleteKeys.add(state.getHeader().getCheckpoint().getManifest().getKey());
    }
    return manifest.toBuilder().addAllObsoleteKeys(obsoleteKeys).build();
  }
}
