package io.tablelog.core.cleanup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.core.file.StatisticsSelection;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.runtime.LazyValues;
import io.tablelog.core.service.ServiceException;
import io.tablelog.core.state.TableVersion;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;

/**
 * Finds the Puffin objects that the oldest retained version uses. Several files can share one, so
 * the removal of a vector does not make its object garbage. A later version can use an object of an
 * expired version only if the oldest retained version does, or through a restore.
 */
final class RetainedVectors {
  /**
   * The Puffin objects of a larger table are left to the full sweep, which reads all files anyway.
   */
  private static final long MAX_SCANNED_FILE_COUNT = 200_000;

  private final CleanupContext context;
  private final Supplier<CompletableFuture<Predicate<String>>> usage;

  RetainedVectors(CleanupContext context, CleanupSnapshot snapshot) {
    this.context = context;
    this.usage = LazyValues.memoizeResult(() -> readUsage(snapshot.retention().getVersion()));
  }

  /** Yields a test that is false only for the paths that the version does not use. */
  CompletableFuture<Predicate<String>> loadUsage() {
    return usage.get();
  }

  private CompletableFuture<Predicate<String>> readUsage(long version) {
    // A concurrent pass may have expired the version.
    return Futures.recoverFailure(
        Futures.callOperation(() -> context.engine().runAtVersion(version, this::scanVersion)),
        ServiceException.class,
        failure ->
            failure.getCode() == ServiceException.Code.VERSION_UNAVAILABLE
                ? completedFuture(path -> true)
                : CompletableFuture.failedFuture(failure));
  }

  private CompletableFuture<Predicate<String>> scanVersion(TableVersion version) {
    boolean hasVectors = version.header().getDeletedRowCount() > 0;
    if (!hasVectors || version.header().getFileCount() > MAX_SCANNED_FILE_COUNT) {
      return completedFuture(path -> hasVectors);
    }
    Set<String> paths = new HashSet<>();
    return version
        .files()
        .visitFiles(
            StatisticsSelection.NONE,
            file -> file.listVectorParts().forEach(part -> paths.add(part.path())))
        .thenApply(unused -> paths::contains);
  }
}
