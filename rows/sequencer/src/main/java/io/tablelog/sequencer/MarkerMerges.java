package io.tablelog.sequencer;

import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.MarkerFiles;
import io.tablelog.core.file.Partition;
import io.tablelog.core.runtime.Futures;
import io.tablelog.parquet.store.DamagedObjectException;
import io.tablelog.sequencer.pipeline.PipelineLoop;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Merges a sequencer's marker files in the background, one merge at a time. Groups do not change
 * those files, so a merge needs no position in their order. Not thread-safe.
 */
final class MarkerMerges {
  private static final Logger LOG = LoggerFactory.getLogger(MarkerMerges.class);

  private final SequencerContext context;
  private final Set<Partition> partitions = new HashSet<>();
  private CompletableFuture<Void> merge = CompletableFuture.completedFuture(null);

  MarkerMerges(SequencerContext context) {
    this.context = context;
  }

  /** Completes when the running merge ends, and never fails. */
  CompletableFuture<Void> getCompletion() {
    return merge;
  }

  void recordCommit(List<DataFile> addedFiles) {
    addedFiles.stream()
        .filter(MarkerFiles::isMarkerFile)
        .map(DataFile::getPartition)
        .forEach(partitions::add);
    if (partitions.isEmpty() || !merge.isDone()) {
      return;
    }
    List<Partition> merged = List.copyOf(partitions);
    partitions.clear();
    MarkerCompactor compactor =
        new MarkerCompactor(context.table(), context.fileStores(), context.writerOptions());
    merge =
        CompletableFuture.runAsync(() -> compactor.compactPartitions(merged), PipelineLoop.THREADS)
            .exceptionally(
                failure -> {
                  logFailure(Futures.unwrapFailure(failure));
                  return null;
                });
  }

  private void logFailure(Throwable failure) {
    String name = context.table().getName();
    // Unlike a conflict or an outage, an unreadable file fails each later merge too.
    if (failure instanceof DamagedObjectException) {
      LOG.warn("Cannot merge the markers of table {}: {}", name, failure.getMessage());
    }
    LOG.debug("The markers of table {} are left to a later merge", name, failure);
  }
}
