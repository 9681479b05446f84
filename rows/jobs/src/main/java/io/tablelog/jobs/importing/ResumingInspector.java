package io.tablelog.jobs.importing;

import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.jobs.ProgressListener;
import io.tablelog.jobs.compaction.LocalGroupCopier;
import io.tablelog.parquet.store.FileStores;
import io.tablelog.parquet.store.Transfers;
import io.tablelog.parquet.write.WriterOptions;
import io.tablelog.storage.ObjectInfo;
import java.nio.file.Path;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Inspects files in this process, and reads only the footers that its local journal lacks. */
public final class ResumingInspector implements SourceInspector {
  private static final int FOOTER_CONCURRENCY = 256;

  private final FileStores stores;
  private final Path journalDirectory;
  private final ProgressListener progress;
  private final @Nullable ZoneId timeZone;
  private final WriterOptions writerOptions;
  private final int copyThreadCount;

  /** {@code timeZone} is that of {@link FileInspector#inspectFile}. */
  public ResumingInspector(
      FileStores stores,
      Path journalDirectory,
      ProgressListener progress,
      @Nullable ZoneId timeZone,
      WriterOptions writerOptions,
      int maxThreadCount) {
    this.writerOptions = writerOptions;
    this.copyThreadCount = LocalGroupCopier.computeThreadCount(maxThreadCount);
    this.stores = stores;
    this.journalDirectory = journalDirectory;
    this.progress = progress;
    this.timeZone = timeZone;
  }

  @Override
  public List<InspectedFile> inspectFiles(ImportSource source, TableDefinition definition) {
    try (ImportJournal journal =
        new ImportJournal(getJournalPath(source), definition, source.directory(), timeZone)) {
      List<InspectedFile> files = new ArrayList<>();
      List<ObjectInfo> remaining = new ArrayList<>();
      for (ObjectInfo object : source.files()) {
        journal.findFile(object).ifPresentOrElse(files::add, () -> remaining.add(object));
      }
      AtomicLong completedCount = new AtomicLong(files.size());
      Function<ObjectInfo, CompletableFuture<InspectedFile>> inspect =
          object ->
              FileInspector.inspectFile(
                      stores,
                      definition,
                      source.directory(),
                      object.key(),
                      object.byteCount(),
                      timeZone)
                  .thenApply(
                      file -> {
                        journal.recordFile(object, file);
                        progress.reportProgress(
                            "Reading footers",
                            completedCount.incrementAndGet(),
                            source.files().size());
                        return file;
                      });
      files.addAll(Transfers.runConcurrently(remaining, FOOTER_CONCURRENCY, inspect));
      return files;
    }
  }

  @Override
  public List<DataFile> copyFiles(List<DataFile> files, CopyTarget target) {
    AtomicLong completedCount = new AtomicLong();
    Function<DataFile, List<DataFile>> copyFile =
        file -> {
          List<DataFile> copies = target.copyFile(file, stores, writerOptions);
          progress.reportProgress("Copying files", completedCount.incrementAndGet(), files.size());
          return copies;
        };
    return Transfers.runOnThreads(files, copyThreadCount, copyFile).stream()
        .flatMap(List::stream)
        .toList();
  }

  @Override
  public Optional<ZoneId> findTimeZone() {
    return Optional.ofNullable(timeZone);
  }

  @Override
  public void discardProgress(ImportSource source) {
    ImportJournal.deleteFile(getJournalPath(source));
  }

  private Path getJournalPath(ImportSource source) {
    return journalDirectory.resolve(
        "tablelog-import-" + ImportJournal.hashText(source.directory()));
  }
}
