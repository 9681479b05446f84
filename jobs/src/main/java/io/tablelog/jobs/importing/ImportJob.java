package io.tablelog.jobs.importing;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.tablelog.client.BatchId;
import io.tablelog.client.Catalog;
import io.tablelog.client.Committed;
import io.tablelog.client.Table;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.jobs.FileStores;
import io.tablelog.jobs.Job;
import io.tablelog.jobs.JobResult;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Adds the Parquet files below a directory to a table, in one commit, without copying them. */
public final class ImportJob extends Job {
  private final Supplier<ImportSource> sourceSupplier;
  private final SourceInspector inspector;

  /** The files that were inspected before the table was created. */
  private final Map<TableDefinition, List<DataFile>> filesByDefinition;

  private ImportJob(
      Table table,
      Supplier<ImportSource> sourceSupplier,
      SourceInspector inspector,
      Map<TableDefinition, List<DataFile>> filesByDefinition) {
    super(table, "import");
    this.sourceSupplier = sourceSupplier;
    this.inspector = inspector;
    this.filesByDefinition = filesByDefinition;
  }

  /** Creates a job that lists {@code location} only if its batch is not committed. */
  public static ImportJob createJob(
      Table table, FileStores stores, String location, SourceInspector inspector) {
    return new ImportJob(
        table, () -> ImportSource.listDirectory(stores, location), inspector, Map.of());
  }

  /**
   * Inspects the files, creates a table with their columns and partitioning, and returns the job
   * that adds them.
   *
   * @throws IllegalArgumentException if a file is refused; no table is created
   */
  public static ImportJob createTableAndJob(
      Catalog catalog,
      String tableName,
      FileStores stores,
      String location,
      SourceInspector inspector) {
    ImportSource source = ImportSource.listDirectory(stores, location);
    String tablePrefix = catalog.getObjectStore().getLocation(tableName) + "/";
    checkArgument(
        source.files().stream()
            .noneMatch(file -> (source.directory() + "/" + file.key()).startsWith(tablePrefix)),
        "Cannot import %s: it has files inside %s, the directory of the new table",
        location,
        tablePrefix);
    TableDefinition definition = source.inferDefinition(stores);
    List<DataFile> files = inspector.inspectFiles(source, definition);
    Table table = catalog.createTable(tableName, definition);
    return new ImportJob(table, () -> source, inspector, Map.of(definition, files));
  }

  @Override
  protected JobResult runAttempt(@Nullable BatchId batch) {
    ImportSource source = sourceSupplier.get();
    return batch == null
        ? new ImportJob(table, () -> source, inspector, filesByDefinition)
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
    TableDefinition definition = table.getSnapshot().getDefinition();
    List<DataFile> inspected = filesByDefinition.get(definition);
    List<DataFile> files =
        (inspected == null ? inspector.inspectFiles(source, definition) : inspected)
            .stream().filter(file -> file.getRowCount() > 0).toList();
    Committed committed = table.importFiles(source.directory(), files, batch);
    inspector.discardProgress(source);
    return JobResult.createResult(committed, files, List.of(), 1);
  }
}
