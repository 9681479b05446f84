package io.tablelog.jobs.importing;

import static com.google.common.base.Preconditions.checkArgument;
import static io.tablelog.core.schema.TableProperties.ICEBERG_SERVER_PLANNING;

import io.tablelog.client.BatchId;
import io.tablelog.client.Catalog;
import io.tablelog.client.Committed;
import io.tablelog.client.DefinitionCheck;
import io.tablelog.client.DurableLease;
import io.tablelog.client.FilesAlreadyAddedException;
import io.tablelog.client.Table;
import io.tablelog.client.TablelogException;
import io.tablelog.client.internal.commit.RepeatedImport;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.SchemaChange;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.jobs.Job;
import io.tablelog.jobs.JobResult;
import io.tablelog.jobs.TableJob;
import io.tablelog.jobs.revert.RevertJob;
import io.tablelog.parquet.store.FileStores;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Adds the Parquet files below a directory to a table, in one commit. */
public final class ImportJob extends TableJob {
  static final String OPERATION = "import";

  private static final Logger LOG = LoggerFactory.getLogger(ImportJob.class);
  private static final Duration COPY_LEASE_TIMEOUT = Duration.ofHours(1);

  private interface CommitFunction {
    Committed commitFiles(DurableLease lease, List<DataFile> files);
  }

  private final FileStores stores;
  private final Supplier<ImportSource> sourceSupplier;
  private final SourceInspector inspector;
  private final ImportMode mode;

  private ImportJob(
      Table table,
      FileStores stores,
      Supplier<ImportSource> sourceSupplier,
      SourceInspector inspector,
      ImportMode mode) {
    super(table, OPERATION);
    this.mode = mode;
    this.stores = stores;
    this.sourceSupplier = sourceSupplier;
    this.inspector = inspector;
  }

  /** Creates a job that lists {@code location} only if its batch is not committed. */
  public static ImportJob createJob(
      Table table, FileStores stores, String location, SourceInspector inspector, ImportMode mode) {
    return new ImportJob(
        table, stores, () -> ImportSource.listDirectory(stores, location), inspector, mode);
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
      SourceInspector inspector,
      ImportMode mode) {
    ImportSource source = ImportSource.listDirectory(stores, location);
    String tablePrefix = catalog.getObjectStore().getLocation(tableName) + "/";
    checkArgument(
        source.files().stream()
            .noneMatch(file -> (source.directory() + "/" + file.key()).startsWith(tablePrefix)),
        "Cannot import %s: it has files inside %s, the directory of the new table",
        location,
        tablePrefix);
    return new CreatingImportJob(catalog, tableName, stores, source, inspector, mode);
  }

  @Override
  protected JobResult runAttempt(@Nullable BatchId batch) {
    if (batch != null) {
      return findOwnCreation(
              table.getCatalog().findCreation(table.getReference(), batch, OPERATION).stream())
          .orElseGet(() -> importFiles(sourceSupplier.get(), batch));
    }
    ImportSource source = sourceSupplier.get();
    String writerId =
        source.deriveWriterId(
            stores, table.getSnapshot().getDefinition(), inspector.findTimeZone());
    return findOwnCreation(
            CreatingImportJob.streamCreations(table.getCatalog(), table.getReference(), writerId))
        .orElseGet(
            () ->
                new ImportJob(table, stores, () -> source, inspector, mode)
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
    checkArgument(
        !definition.getPartitioning().hasEvolved()
            && !definition.getPartitionSpec().hasTransforms(),
        "Cannot import into table %s, whose partitioning has a transform or has changed; append the files instead",
        table.getName());
    // A migrated table may read a file without field ids by other names than those of its columns.
    boolean copiesAll = mode == ImportMode.REWRITE && definition.hasUnmappedName();
    TableDefinition readDefinition = copiesAll ? definition.withoutPhysicalNames() : definition;
    List<InspectedFile> inspected = inspector.inspectFiles(source, readDefinition);
    ImportPlan plan =
        copiesAll ? ImportPlan.copyAllFiles(inspected) : ImportPlan.createPlan(inspected, mode);
    // The property precedes the files, so that no version has them without it.
    if (plan.needsServerPlanning()
        && !"true".equals(definition.getProperties().get(ICEBERG_SERVER_PLANNING))) {
      table.alterTable(SchemaChange.setProperty(ICEBERG_SERVER_PLANNING, "true"));
    }
    DefinitionCheck check = requireFields(definition.getSchema());
    CommitFunction commitInPlace =
        (lease, files) -> table.importFiles(source.directory(), files, batch, check);
    try {
      return plan.copiedFiles().isEmpty()
          ? finishImport(
              source,
              plan.keptFiles(),
              table.importFiles(source.directory(), plan.keptFiles(), batch, check))
          : copyAndCommit(source, readDefinition, plan, commitInPlace);
    } catch (FilesAlreadyAddedException overlap) {
      ImportPlan copies = ImportPlan.copyAllFiles(inspected);
      if (mode != ImportMode.REWRITE || copies.copiedFiles().isEmpty()) {
        throw overlap;
      }
      RepeatedImport repeated =
          RepeatedImport.prepareImport(table, source.directory())
              // The revert of a restore brings the imported rows back.
              .filter(
                  found ->
                      found.restoreVersions().stream()
                          .noneMatch(version -> RevertJob.isReverted(table, version)))
              .orElseThrow(() -> overlap);
      return copyAndCommit(
          source,
          readDefinition,
          copies,
          (lease, files) -> repeated.commitCopies(lease, files, batch, check));
    }
  }

  private JobResult copyAndCommit(
      ImportSource source, TableDefinition readDefinition, ImportPlan plan, CommitFunction commit) {
    DurableLease lease = table.openLease(COPY_LEASE_TIMEOUT);
    try (lease) {
      CopyTarget target =
          new CopyTarget(
              readDefinition,
              table.getLocation(),
              table.getObjectStore(),
              lease.createFileAllocator());
      List<DataFile> files = plan.prepareFiles(inspector, target);
      return finishImport(source, files, commit.commitFiles(lease, files));
    } finally {
      releaseLease(lease);
    }
  }

  private void releaseLease(DurableLease lease) {
    try {
      table.releaseLease(lease.getId());
    } catch (TablelogException e) {
      LOG.warn("leaseId={} stays open until it expires: {}", lease.getId(), e.toString());
    }
  }

  private JobResult finishImport(ImportSource source, List<DataFile> files, Committed committed) {
    inspector.discardProgress(source);
    return JobResult.createResult(committed, files, List.of(), 1);
  }
}
