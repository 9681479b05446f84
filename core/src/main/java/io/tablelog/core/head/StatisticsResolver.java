package io.tablelog.core.head;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.StatisticsSelection;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.service.ServiceException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Finds the statistics that descriptions omit, in the additions of their files. Thread-safe. */
public record StatisticsResolver(LogFollower follower, VersionResolver versions) {
  /**
   * Returns {@code files} in their order, with {@code statistics}. They must be live in {@code
   * version}, with any attributes. If that is not retained, a file may be returned unchanged.
   */
  public CompletableFuture<List<DataFile>> loadStatistics(
      List<DataFile> files, StatisticsSelection statistics, long version) {
    // The head is in memory, and keeps a removed file's addition until a checkpoint cancels it.
    return follower
        .runWithRecovery(head -> head.files().findAdditions(files, statistics))
        .thenCompose(
            recent ->
                findOlderAdditions(
                        files.stream().filter(file -> !recent.containsKey(file)).toList(),
                        statistics,
                        version)
                    .thenApply(
                        older ->
                            files.stream()
                                .map(
                                    file ->
                                        file.withStatisticsOf(
                                            recent.getOrDefault(
                                                file, older.getOrDefault(file, file))))
                                .toList()));
  }

  private CompletableFuture<Map<DataFile, DataFile>> findOlderAdditions(
      List<DataFile> files, StatisticsSelection statistics, long version) {
    if (files.isEmpty()) {
      return completedFuture(Map.of());
    }
    return Futures.recoverFailure(
        versions.runAt(version, target -> target.files().findAdditions(files, statistics)),
        ServiceException.class,
        failure ->
            failure.getCode() == ServiceException.Code.VERSION_UNAVAILABLE
                ? completedFuture(Map.of())
                : CompletableFuture.failedFuture(failure));
  }
}
