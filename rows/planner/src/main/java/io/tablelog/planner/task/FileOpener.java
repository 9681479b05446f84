package io.tablelog.planner.task;

import io.tablelog.core.file.DataFile;
import io.tablelog.core.runtime.Futures;
import io.tablelog.parquet.read.OpenedFile;
import io.tablelog.parquet.read.TableReader;
import io.tablelog.parquet.store.Transfers;
import io.tablelog.planner.engine.TargetFile;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Opens the target's files, and reuses the reads that a hold's preview started. Thread-safe. */
public final class FileOpener {
  private final TableReader reader;
  private final TableReader prefetchReader;
  private volatile Map<String, CompletableFuture<OpenedFile>> prefetchedFiles = Map.of();

  public FileOpener(StatementPlan plan) {
    reader = plan.createReader();
    prefetchReader = plan.withHold().createReader();
  }

  /** Starts to read {@code files}, and discards the earlier ones. */
  public void prefetchFiles(List<DataFile> files) {
    Map<String, CompletableFuture<OpenedFile>> reads = new HashMap<>();
    for (DataFile file : files) {
      reads.put(
          file.getPhysicalPath(), Futures.callOperation(() -> prefetchReader.readFooter(file)));
    }
    prefetchedFiles = reads;
  }

  public TableReader getReader() {
    return reader;
  }

  public TargetFile openFile(DataFile file) {
    CompletableFuture<OpenedFile> prefetched = prefetchedFiles.get(file.getPhysicalPath());
    if (prefetched == null) {
      return TargetFile.openFile(reader, file);
    }
    // The bytes are immutable, but only the committed description has the file's row ids.
    return new TargetFile(
        reader,
        Transfers.awaitResult(
            prefetched
                .thenApply(opened -> new OpenedFile(file, opened.footer(), opened.ranges()))
                .exceptionallyCompose(failure -> reader.readFooter(file))));
  }
}
