package io.tablelog.core.cleanup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.core.checkpoint.Manifests;
import io.tablelog.core.file.Upload;
import io.tablelog.core.format.CheckpointReference;
import io.tablelog.core.format.Lease;
import io.tablelog.core.log.LogFile;
import io.tablelog.core.state.ConsumedUploads;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Decides whether an object under a closed lease's metadata prefix is garbage. A checkpoint reuses
 * only its predecessor's parts, so of those published before {@code retainedSequence}, only the
 * objects of the last one are still needed.
 *
 * @param oldestCheckpointKeys those objects, or empty if their manifest is unreadable
 */
record MetadataGarbage(long retainedSequence, Optional<Set<String>> oldestCheckpointKeys) {
  static CompletableFuture<MetadataGarbage> loadGarbage(
      CleanupContext context, CleanupSnapshot snapshot) {
    long sequence =
        Math.max(
            snapshot.retention().getSequence(),
            snapshot.getErasure().getBaseline().getFirstCheckpointSequence() + 1);
    CompletableFuture<Optional<Set<String>>> keys =
        sequence <= 1
            ? completedFuture(Optional.empty())
            : context
                .engine()
                .getLog()
                .readFile(sequence - 1)
                .thenCompose(file -> listKeys(context, file.body().getCheckpoint()));
    return keys.thenApply(loaded -> new MetadataGarbage(sequence, loaded));
  }

  /** Returns whether {@code key} is garbage, given the log object that closed its {@code lease}. */
  boolean containsKey(String key, Lease lease, LogFile closure) {
    Optional<Upload> upload = Upload.parseKey(key);
    if (upload.isEmpty()) {
      return false;
    }
    if (!ConsumedUploads.containsUpload(lease, upload.get().number())) {
      return true;
    }
    return belongsToCheckpoint(key, closure)
        && closure.getSequence() < retainedSequence
        && oldestCheckpointKeys.filter(keys -> !keys.contains(key)).isPresent();
  }

  /** Returns false for a key that is known not to be garbage, whichever object closed its lease. */
  boolean mayContainKey(String key) {
    return Upload.parseKey(key).isPresent()
        && oldestCheckpointKeys.filter(keys -> keys.contains(key)).isEmpty();
  }

  /** Returns whether {@code closure} published the upload that holds {@code key}. */
  static boolean belongsToCheckpoint(String key, LogFile closure) {
    Optional<Upload> upload = Upload.parseKey(key);
    return closure.body().getRecordsList().stream()
        .map(record -> record.getPublishCheckpoint().getCheckpoint().getManifest().getKey())
        .anyMatch(manifestKey -> Upload.parseKey(manifestKey).equals(upload));
  }

  private static CompletableFuture<Optional<Set<String>>> listKeys(
      CleanupContext context, CheckpointReference checkpoint) {
    if (!checkpoint.hasManifest()) {
      return completedFuture(Optional.empty());
    }
    return context
        .findManifest(checkpoint)
        .thenApply(
            found ->
                found.map(
                    manifest -> {
                      Set<String> keys = new HashSet<>(Manifests.listPartKeys(manifest));
                      keys.add(checkpoint.getManifest().getKey());
                      return keys;
                    }));
  }
}
