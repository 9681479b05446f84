package io.tablelog.core.engine;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.core.format.DataChange;
import io.tablelog.core.format.Entry;
import io.tablelog.core.log.LogFile;
import io.tablelog.core.log.LogReader;
import io.tablelog.core.log.LogSearch;
import io.tablelog.core.message.ReadRequest;
import io.tablelog.core.message.RestoreList;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.state.TableState;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * Lists restores. The header names those that cleanup has not passed, and each log object's {@code
 * restore_bound_version} leads to the next older one.
 */
final class RestoreSearch {
  private static final int READ_CONCURRENCY = 16;
  private static final int MAX_STEP_COUNT = 64;

  private final LogReader log;
  private final long headSequence;

  /** Maps the version of each restore to the version that it restored. */
  private final Map<Long, Long> restores = new TreeMap<>();

  /** All restores after this version have been found. */
  private long afterVersion;

  private int stepCount;

  private RestoreSearch(TableState state, LogReader log) {
    this.log = log;
    this.headSequence = state.getSequence();
    this.afterVersion = state.getHeader().getCleanupProgress().getDeletedThrough().getVersion();
  }

  static CompletableFuture<RestoreList> listRestores(
      ReadRequest request, TableState state, LogReader log) {
    RestoreSearch search = new RestoreSearch(state, log);
    long targetVersion =
        request.hasRestoresAfterVersion()
            ? Math.max(0, request.getRestoresAfterVersion())
            : Long.MAX_VALUE;
    return Futures.mapConcurrently(
            state.getHeader().getRestoreSequencesList(), READ_CONCURRENCY, log::readFile)
        .thenAccept(files -> files.forEach(search::addRestores))
        .thenCompose(unused -> Futures.repeatStep(() -> search.extendSearch(targetVersion)))
        .thenApply(unused -> search.buildList());
  }

  /**
   * Yields whether to continue. The client reads the entries that an earlier release has logged.
   */
  private CompletableFuture<Boolean> extendSearch(long targetVersion) {
    if (afterVersion <= targetVersion || stepCount++ == MAX_STEP_COUNT) {
      return completedFuture(false);
    }
    return LogSearch.findVersion(log, headSequence, afterVersion)
        .thenCompose(log::readFile)
        .thenApply(
            file -> {
              addRestores(file);
              afterVersion = file.body().getVersion() - file.getEntries().size();
              if (file.body().hasRestoreBoundVersion()) {
                afterVersion = Math.min(afterVersion, file.body().getRestoreBoundVersion());
              }
              return file.body().hasRestoreBoundVersion();
            });
  }

  private void addRestores(LogFile file) {
    for (Entry entry : file.getEntries()) {
      if (entry.getData().getKind() == DataChange.Kind.RESTORE) {
        restores.put(entry.getVersion(), entry.getData().getRestoredVersion());
      }
    }
  }

  private RestoreList buildList() {
    RestoreList.Builder list = RestoreList.newBuilder().setAfterVersion(afterVersion);
    restores.forEach(
        (version, restored) ->
            list.addRestoresBuilder().setVersion(version).setRestoredVersion(restored));
    return list.build();
  }
}
