package io.tablelog.jobs.importing;

import static io.tablelog.core.schema.TableProperties.ICEBERG_SERVER_PLANNING;

import io.tablelog.client.BatchId;
import io.tablelog.client.Catalog;
import io.tablelog.client.Committed;
import io.tablelog.client.TableCreation;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.SchemaChange;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.jobs.Job;
import io.tablelog.jobs.JobResult;
import io.tablelog.jobs.StorageFailures;
import io.tablelog.parquet.store.FileStores;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Creates a table together with its imported files, so that a failure leaves no empty table. */
final class CreatingImportJob extends Job {
  private final Catalog catalog;
  private final String tableName;
  private final ImportSource source;
  private final TableDefinition definition;
  private final SourceInspector inspector;
  private final ImportPlan plan;
  private final BatchId derivedBatch;

  /** Inspects the files. */
  CreatingImportJob(
      Catalog catalog,
      String tableName,
      FileStores stores,
      ImportSource source,
      SourceInspector inspector,
      ImportMode mode) {
    this.catalog = catalog;
    this.tableName = tableName;
    this.source = source;
    this.definition = source.inferDefinition(stores);
    this.inspector = inspector;
    // A creation's batch id outlasts a drop, after which the same files may form a table again.
    String writerId = source.deriveWriterId(stores, definition, inspector.findTimeZone());
    this.derivedBatch = BatchId.of(writerId, streamCreations(catalog, tableName, writerId).count());
    this.plan = ImportPlan.createPlan(inspector.inspectFiles(source, definition), mode);
  }

  /** Returns the creations of {@code tableName} by the batches 0, 1, ... of {@code writerId}. */
  static Stream<Committed> streamCreations(Catalog catalog, String tableName, String writerId) {
    return Stream.iterate(0, number -> number + 1)
        .map(
            number ->
                catalog.findCreation(tableName, BatchId.of(writerId, number), ImportJob.OPERATION))
        .takeWhile(Optional::isPresent)
        .map(Optional::orElseThrow);
  }

  @Override
  public JobResult commitBatch(BatchId batch) {
    return catalog
        .findCreation(tableName, batch, ImportJob.OPERATION)
        .map(duplicate -> JobResult.createResult(duplicate, List.of(), List.of(), 0))
        .orElseGet(() -> StorageFailures.callTranslated(() -> createTable(batch)));
  }

  @Override
  public JobResult commitWithoutBatchId() {
    return commitBatch(derivedBatch);
  }

  private JobResult createTable(BatchId batch) {
    TableDefinition created =
        plan.needsServerPlanning()
            ? definition.applyChanges(SchemaChange.setProperty(ICEBERG_SERVER_PLANNING, "true"))
            : definition;
    try (TableCreation creation = catalog.beginCreate(tableName, created)) {
      List<DataFile> files =
          plan.prepareFiles(
              inspector,
              new CopyTarget(
                  created,
                  creation.getLocation(),
                  creation.getObjectStore(),
                  creation.getFileAllocator()));
      creation.setOperation(ImportJob.OPERATION);
      creation.importFiles(source.directory(), files);
      Committed committed = creation.commitBatch(batch);
      inspector.discardProgress(source);
      return JobResult.createResult(committed, files, List.of(), 1);
    }
  }
}
