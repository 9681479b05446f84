package io.tablelog.core.engine;

import io.tablelog.storage.ObjectInfo;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Looks up files outside a table's own store. */
@FunctionalInterface
public interface ImportedFiles {
  /** Describes the file at the absolute {@code location}. The result is empty if it is absent. */
  CompletableFuture<Optional<ObjectInfo>> findFile(String location);
}
