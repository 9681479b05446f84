package io.tablelog.core.cleanup;

import io.tablelog.core.cleanup.UnlistedSourceFiles.Directory;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Accesses the files that a table owns outside its own store. */
public interface AdoptedFiles {
  /** For a process without access to other stores, whose pass fails at such a file. */
  AdoptedFiles INACCESSIBLE =
      new AdoptedFiles() {
        @Override
        public Directory getDirectory(String location) {
          throw new IllegalStateException("This process cannot open the adopted root " + location);
        }

        @Override
        public CompletableFuture<Void> deleteFiles(List<String> locations) {
          return CompletableFuture.failedFuture(
              new IllegalStateException(
                  "This process cannot delete the adopted file " + locations.get(0)));
        }
      };

  /** Opens {@code location}, which has no trailing slash, and may be a whole bucket. */
  Directory getDirectory(String location);

  /** Deletes the files at the absolute {@code locations}, and ignores absent ones. */
  CompletableFuture<Void> deleteFiles(List<String> locations);
}
