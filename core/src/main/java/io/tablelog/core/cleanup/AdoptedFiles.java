package io.tablelog.core.cleanup;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Deletes the files that a table owns outside its own store. */
@FunctionalInterface
public interface AdoptedFiles {
  /** For a process without access to other stores, whose pass fails at such a file. */
  AdoptedFiles INACCESSIBLE =
      locations ->
          CompletableFuture.failedFuture(
              new IllegalStateException(
                  "This process cannot delete the adopted file " + locations.get(0)));

  /** Deletes the files at the absolute {@code locations}, and ignores absent ones. */
  CompletableFuture<Void> deleteFiles(List<String> locations);
}
