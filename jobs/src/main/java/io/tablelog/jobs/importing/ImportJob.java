package io.tablelog.jobs.importing;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.tablelog.client.BatchId;
import io.tablelog.client.Committed;
import io.tablelog.client.Table;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.jobs.FileStores;
import io.tablelog.jobs.Job;
import io.tablelog.jobs.JobResult;
import io.tablelog.jobs.ProgressListener;
import io.tablelog.jobs.Transfers;
import io.tablelog.storage.ObjectInfo;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Adds the Parquet files below a directory to a table, in one commit, without copying them. An
 * interrupted import resumes from a local journal, and reads only the footers that it lacks.
 */
public final class ImportJob extends Job {
  private static final int FOOTER_CONCURRENCY = 256;

  private final FileStores stores;
  private final Supplier<ImportSource> sourceSupplier;
  private final Path journalDirectory;
  private final ProgressListener progress;

  /** Creates a job that calls {@code sourceSupplier} only if its batch is not committed. */
  public ImportJob(
      Table table,
      FileStores stores,
      Supplier<ImportSource> sourceSupplier,
      Path journalDirectory,
      ProgressListener progress) {
    super(table);
    this.stores = stores;
    this.sourceSupplier = sourceSupplier;
    this.journalDirectory = journalDirectory;
    this.progress = progress;
  }

  @Override
  protected JobResult runAttempt(@Nullable BatchId batch) {
    ImportSource source = sourceSupplier.get();
    return batch == null
        ? new ImportJob(table, stores, () -> source, journalDirectory, progress)
            .commitBatch(deriveBatchId(source))
        : importFiles(source, batch);
  }

  /** Makes a rerun on the same files a duplicate. With other files, the location is refused. */
  private static BatchId deriveBatchId(ImportSource source) {
    Hasher hasher = Hashing.murmur3_128().newHasher().putString(source.directory(), UTF_8);
    source
        .files()
        .forEach(file -> hasher.putString("\n" + file.key(), UTF_8).putLong(file.byteCount()));
    return BatchId.of("import-" + hasher.hash(), 0);
  }

  private JobResult importFiles(ImportSource source, BatchId batch) {
    String name = ImportJournal.hashText(table.getLocation() + "\n" + source.directory());
    Path journalPath = journalDirectory.resolve("tablelog-import-" + name);
    TableDefinition definition = table.getDefinition();
    try (ImportJournal journal = new ImportJournal(journalPath, definition, source.directory())) {
      List<DataFile> files = inspectFiles(source, definition, journal);
      Committed committed = table.importFiles(source.directory(), files, batch);
      journal.deleteFile();
      return JobResult.createResult(committed, files, List.of(), 1);
    }
  }

  private List<DataFile> inspectFiles(
      ImportSource source, TableDefinition definition, ImportJournal journal) {
    List<DataFile> files = new ArrayList<>();
    List<ObjectInfo> remaining = new ArrayList<>();
    source
        .files()
        .forEach(
            object ->
                journal.findFile(object).ifPresentOrElse(files::add, () -> remaining.add(object)));
    AtomicLong completedCount = new AtomicLong(files.size());
    Function<ObjectInfo, CompletableFuture<DataFile>> inspect =
        object ->
            FileInspector.inspectFile(
                    stores, definition, source.directory(), object.key(), object.byteCount())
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
    files.removeIf(file -> file.getRowCount() == 0);
    return files;
  }
}
