package io.tablelog.maintenance;

import io.tablelog.client.Catalog;
import io.tablelog.client.TablelogException;
import io.tablelog.client.internal.migration.SourceErasure;
import io.tablelog.core.cleanup.ErasureDelay;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Erases Delta's commit files, and reports the other objects of an adopted source that keep a purge
 * incomplete.
 */
final class SourceFileSearch {
  private static final int MAX_NAMED_FILE_COUNT = 10;

  private SourceFileSearch() {}

  static Optional<ErasureDelay> findDelay(Catalog catalog, String reference) {
    try {
      return UnpinnedSteps.runStep(() -> searchSource(catalog, reference));
    } catch (TablelogException | IllegalStateException failure) {
      return createDelay(
          "Cannot search the adopted source for objects with deleted rows, or empty its Delta commit files: "
              + failure.getMessage());
    }
  }

  private static Optional<ErasureDelay> searchSource(Catalog catalog, String reference) {
    List<String> examples = new ArrayList<>();
    AtomicLong fileCount = new AtomicLong();
    SourceErasure.eraseCommitFiles(
        catalog,
        reference,
        location -> {
          if (fileCount.incrementAndGet() <= MAX_NAMED_FILE_COUNT) {
            examples.add(location);
          }
        });
    return examples.isEmpty()
        ? Optional.empty()
        : createDelay(
            "The adopted source has %d objects that no version lists, and that may hold deleted rows, such as %s. List all with `tablelog purge %s --list-source-files`, and delete them, or move those that something else uses"
                .formatted(fileCount.get(), String.join(", ", examples), reference));
  }

  private static Optional<ErasureDelay> createDelay(String message) {
    return Optional.of(new ErasureDelay(ErasureDelay.Cause.SOURCE_FILES, 0, message));
  }
}
