package io.tablelog.core.engine;

import io.tablelog.core.file.DeletionVector;
import io.tablelog.core.file.FileList;
import io.tablelog.core.file.Upload;
import io.tablelog.core.format.FileSet;
import io.tablelog.core.format.PartReference;
import io.tablelog.core.runtime.Futures;
import io.tablelog.storage.ObjectStore;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Looks up the objects of a commit. A copy of the store may have any of them but the newest. */
final class AddedObjects {
  private static final int CONCURRENCY = 64;

  private AddedObjects() {}

  /**
   * A staged list is newer than its files, and stands for them. A storage error, such as a role
   * that may not read data files, is no evidence.
   */
  static CompletableFuture<Optional<String>> findMissingKey(ObjectStore store, FileSet added) {
    List<String> keys =
        Stream.concat(
                added.getPartsList().stream().map(PartReference::getKey),
                FileList.fromBytes(added.getInlineFiles()).stream()
                    .map(
                        file ->
                            file.findDeletionVector()
                                .map(DeletionVector::path)
                                .orElse(file.getPhysicalPath())))
            .filter(key -> Upload.parseKey(key).isPresent())
            .distinct()
            .toList();
    return Futures.mapConcurrently(keys, CONCURRENCY, store::headObject)
        .thenApply(objects -> objects.indexOf(Optional.empty()))
        .exceptionally(failure -> -1)
        .thenApply(index -> index < 0 ? Optional.empty() : Optional.of(keys.get(index)));
  }
}
