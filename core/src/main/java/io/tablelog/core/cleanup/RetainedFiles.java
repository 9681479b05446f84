package io.tablelog.core.cleanup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.hash.BloomFilter;
import com.google.common.hash.Funnels;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.StatisticsSelection;
import io.tablelog.core.file.Upload;
import io.tablelog.core.format.Entry;
import io.tablelog.core.index.FileIndex;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.service.ServiceException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * A superset of the paths in all retained versions, as Bloom filters. A false positive keeps an
 * orphan until the next full sweep, which draws another salt.
 */
final class RetainedFiles {
  private static final double FALSE_POSITIVE_RATE = 1e-5;
  private static final long MIN_FILTER_CAPACITY = 10_000;

  private static final int MAX_ATTEMPT_COUNT = 4;

  private final CleanupContext context;
  private final long filterCapacity;
  private final long salt;
  private final List<BloomFilter<Long>> filters = new ArrayList<>();
  private long pathCount;

  private RetainedFiles(CleanupContext context, long liveFileCount) {
    this.context = context;
    this.filterCapacity = Math.max(MIN_FILTER_CAPACITY, liveFileCount);
    this.salt = context.scheduler().nextRandomLong();
  }

  /**
   * Loads the live files and all that retained entries removed. Fails if any is unreadable. If a
   * concurrent pass expires a version meanwhile, the result is that of a later head.
   */
  static CompletableFuture<RetainedFiles> loadRetainedFiles(
      CleanupContext context, CleanupSnapshot snapshot) {
    return loadWithRetries(context, snapshot, 1);
  }

  private static CompletableFuture<RetainedFiles> loadWithRetries(
      CleanupContext context, CleanupSnapshot snapshot, int attemptCount) {
    return Futures.recoverFailure(
        Futures.callOperation(() -> loadSnapshot(context, snapshot)),
        ServiceException.class,
        failure -> {
          if (failure.getCode() != ServiceException.Code.VERSION_UNAVAILABLE
              || attemptCount == MAX_ATTEMPT_COUNT) {
            throw failure;
          }
          return CleanupSnapshot.readHead(context.engine())
              .thenCompose(head -> loadWithRetries(context, head, attemptCount + 1));
        });
  }

  private static CompletableFuture<RetainedFiles> loadSnapshot(
      CleanupContext context, CleanupSnapshot snapshot) {
    RetainedFiles files = new RetainedFiles(context, snapshot.state().getHeader().getFileCount());
    return context
        .engine()
        .runAtVersion(snapshot.state().getVersion(), version -> files.addIndex(version.files()))
        .thenCompose(
            unused ->
                new GarbageChain(context.engine().getLog())
                    .visitObjects(
                        snapshot.retention().getSequence(),
                        snapshot.state().getSequence(),
                        file ->
                            CleanupContext.runInOrder(
                                file.getEntries(),
                                entry ->
                                    entry.getVersion() > snapshot.retention().getVersion()
                                        ? files.addRemovedFiles(entry)
                                        : completedFuture(null))))
        .thenApply(unused -> files);
  }

  boolean mayContain(String path) {
    long hash = Upload.hashKey(path) + salt;
    return filters.stream().anyMatch(filter -> filter.mightContain(hash));
  }

  private CompletableFuture<Void> addRemovedFiles(Entry entry) {
    return entry.hasDrop()
        ? context
            .engine()
            .runAtVersion(entry.getVersion() - 1, version -> addIndex(version.files()))
        : context.visitFiles(entry.getData().getRemoved(), this::addFile);
  }

  private CompletableFuture<Void> addIndex(FileIndex index) {
    return index.visitFiles(StatisticsSelection.NONE, this::addFile);
  }

  private void addFile(DataFile file) {
    file.listObjectPaths().forEach(this::addPath);
  }

  private void addPath(String path) {
    if (pathCount++ % filterCapacity == 0) {
      filters.add(BloomFilter.create(Funnels.longFunnel(), filterCapacity, FALSE_POSITIVE_RATE));
    }
    filters.get(filters.size() - 1).put(Upload.hashKey(path) + salt);
  }
}
