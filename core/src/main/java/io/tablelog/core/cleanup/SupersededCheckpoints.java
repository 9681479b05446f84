package io.tablelog.core.cleanup;

import io.tablelog.core.format.CheckpointManifest;
import io.tablelog.core.format.PublishCheckpoint;
import io.tablelog.core.runtime.Futures;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Deletes the objects that {@code publications} made obsolete. */
record SupersededCheckpoints(
    CleanupContext context, CleanupSnapshot snapshot, List<PublishCheckpoint> publications) {
  CompletableFuture<Void> deleteParts() {
    Set<String> manifestKeys = Set.copyOf(listManifestKeys());
    return Futures.mapConcurrently(publications, CleanupContext.CONCURRENCY, this::readObsoleteKeys)
        .thenCompose(
            keyLists ->
                deleteKeys(
                    keyLists.stream()
                        .flatMap(List::stream)
                        .filter(key -> !manifestKeys.contains(key))
                        .toList()));
  }

  /**
   * Must follow {@link #deleteParts} of these and all earlier publications, because a resumed pass
   * needs the manifests to find those parts.
   */
  CompletableFuture<Void> deleteManifests() {
    return deleteKeys(listManifestKeys());
  }

  private List<String> listManifestKeys() {
    return publications.stream()
        .filter(PublishCheckpoint::hasPrevious)
        .map(publication -> publication.getPrevious().getManifest().getKey())
        .toList();
  }

  /** An absent manifest was processed by an earlier pass. Skipping one can only delete less. */
  private CompletableFuture<List<String>> readObsoleteKeys(PublishCheckpoint publication) {
    return context
        .findManifest(publication.getCheckpoint())
        .thenApply(
            found ->
                found.<List<String>>map(CheckpointManifest::getObsoleteKeysList).orElse(List.of()));
  }

  private CompletableFuture<Void> deleteKeys(List<String> keys) {
    Map<String, Long> byteCountsByKey = new LinkedHashMap<>();
    keys.stream().filter(snapshot::isUnderClosedLease).forEach(key -> byteCountsByKey.put(key, 0L));
    return context.deleter().deleteObjects(ObjectDeleter.Kind.CHECKPOINT_PART, byteCountsByKey);
  }
}
