package io.tablelog.jobs.importing;

import static com.google.common.base.Preconditions.checkArgument;

import io.tablelog.client.BatchId;
import io.tablelog.client.Catalog;
import io.tablelog.client.Committed;
import io.tablelog.client.Table;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.jobs.Job;
import io.tablelog.jobs.JobResult;
import io.tablelog.jobs.TableJob;
import io.tablelog.parquet.store.FileStores;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Adds the Parquet files below a directory to a table, in one commit, without copying them. */
public final class ImportJob extends TableJob {
  static final String OPERATION = "import";

  private final FileStores stores;
  private final Supplier<ImportSource> sourceSupplier;
  private final SourceInspector inspector;

  private ImportJob(
      Table table,
      FileStores stores,
      Supplier<ImportSource> sourceSupplier,
      SourceInspector inspector) {
    super(table, OPERATION);
    this.stores = stores;
    this.sourceSupplier = sourceSupplier;
    this.inspector = inspector;
  }

  /** Creates a job that lists {@code location} only if its batch is not committed. */
  public static ImportJob createJob(
      Table table, FileStores stores, String location, SourceInspector inspector) {
    return new ImportJob(
        table, stores, () -> ImportSource.listDirectory(stores, location), inspector);
  }

  /**
   * Inspects the files, and returns the job that creates a table with their columns and
   * partitioning and adds them, in one step.
   *
   * @throws IllegalArgumentException if a file is refused
   */
  public static Job createTableAndJob(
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
    return new CreatingImportJob(catalog, tableName, stores, source, inspector);
  }

  @Override
  protected JobResult runAttempt(@Nullable BatchId batch) {
    if (batch != null) {
      return findOwnCreation(
              table.getCatalog().findCreation(table.getName(), batch, OPERATION).stream())
          .orElseGet(() -> importFiles(sourceSupplier.get(), batch));
    }
    ImportSource source = sourceSupplier.get();
    String writerId =
        source.deriveWriterId(
            stores, table.getSnapshot().getDefinition(), inspector.findTimeZone());
    return findOwnCreation(
            CreatingImportJob.streamCreations(table.getCatalog(), table.getName(), writerId))
        .orElseGet(
            () ->
                new ImportJob(table, stores, () -> source, inspector)
                    .commitBatch(BatchId.of(writerId, 0)));
  }

  /** Returns a duplicate if one of {@code creations} created this incarnation of the table. */
  private Optional<JobResult> findOwnCreation(Stream<Committed> creations) {
    return creations
        .filter(creation -> creation.version() == table.getSnapshot().getIncarnation() + 1)
        .findFirst()
        .map(creation -> JobResult.createResult(creation, List.of(), List.of(), 0));
  }

  private JobResult importFiles(ImportSource source, BatchId batch) {
    TableDefinition definition = table.getSnapshot().getDefinition();
    List<DataFile> files = inspector.inspectNonEmptyFiles(source, definition);
    Committed committed =
        table.importFiles(source.directory(), files, batch, requireFields(definition.getSchema()));
    inspector.discardProgress(source);
    return JobResult.createResult(committed, files, List.of(), 1);
  }
}
