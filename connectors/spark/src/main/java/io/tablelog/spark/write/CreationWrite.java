package io.tablelog.spark.write;

import io.tablelog.client.BatchId;
import io.tablelog.client.Catalog;
import io.tablelog.client.Committed;
import io.tablelog.client.DefinitionCheck;
import io.tablelog.client.OperationMismatchException;
import io.tablelog.client.Table;
import io.tablelog.client.TableCreation;
import io.tablelog.client.TableExistsException;
import io.tablelog.client.TableNotFoundException;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.jobs.JobResult;
import io.tablelog.spark.convert.SparkSchemas;
import io.tablelog.spark.read.ReadSet;
import io.tablelog.spark.session.DriverResources;
import io.tablelog.spark.session.TableFiles;
import io.tablelog.spark.session.TableVersion;
import io.tablelog.spark.session.Warehouse;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.spark.sql.connector.write.BatchWrite;
import org.apache.spark.sql.connector.write.WriterCommitMessage;
import org.apache.spark.sql.execution.datasources.v2.FileBatchWrite;

/**
 * The write that creates a table with its first rows, or replaces it by one with another
 * definition.
 */
public final class CreationWrite extends PartitionedWrite implements RetryableWrite {
  private final Target target;
  private final Map<String, String> rawOptions;
  private final WriteOptions options;

  /** What a statement does if the table exists. */
  public enum ExistingTableAction {
    FAIL,
    IGNORE,
    REPLACE
  }

  /**
   * The new table.
   *
   * @param replaced the table that had this name when the statement began
   */
  public record Target(
      Warehouse warehouse,
      String name,
      TableDefinition definition,
      ExistingTableAction action,
      Optional<TableVersion> replaced) {}

  public CreationWrite(Target target, Map<String, String> rawOptions) {
    super(
        target.definition(),
        SparkSchemas.toSparkSchema(target.definition().getSchema().getFields()),
        /* hasCatalog= */ true);
    this.target = target;
    this.rawOptions = rawOptions;
    this.options = WriteOptions.parseOptions(rawOptions);
  }

  /**
   * A rerun finds the table, and so is an append or an overwrite. Its operation must be the same.
   */
  private String getOperation() {
    return target.action() == ExistingTableAction.REPLACE ? "overwrite" : "append";
  }

  @Override
  public String description() {
    return "create " + target.name();
  }

  @Override
  boolean shufflesRows() {
    return options.findShuffle().orElse(true);
  }

  @Override
  public Optional<Runnable> planRerun() {
    return planRerun(target.warehouse(), target.name(), rawOptions, getOperation());
  }

  /** Implements {@link #planRerun()} for the table that has or had {@code name}. */
  public static Optional<Runnable> planRerun(
      Warehouse warehouse, String name, Map<String, String> options, String operation) {
    return BatchIds.findBatchId(options)
        .flatMap(batch -> warehouse.getCatalog().findCreation(name, batch, operation))
        .map(
            duplicate ->
                () -> {
                  BatchId batch = BatchIds.takeBatchId(options).orElseThrow();
                  checkRetry(warehouse, name, batch, operation, duplicate);
                  KeepCommittedState.advanceState();
                  CommitReports.reportCommit(name, duplicate);
                });
  }

  private static void checkRetry(
      Warehouse warehouse, String name, BatchId batch, String operation, Committed duplicate) {
    Table table;
    try {
      table = warehouse.loadHead(name).table();
    } catch (TableNotFoundException e) {
      throw new IllegalStateException(
          "Batch %s was committed to table %s, which has since been dropped; use another batch id to create it again"
              .formatted(batch, name));
    }
    ForeachBatchRetries.checkCreationRetry(table, batch, operation, duplicate);
  }

  /** Without a query, a replacement that kept the columns was committed as a truncation. */
  public Optional<Runnable> planRerunWithoutRows() {
    try {
      return planRerun(target.warehouse(), target.name(), rawOptions, "delete");
    } catch (OperationMismatchException e) {
      return planRerun();
    }
  }

  /** Runs a statement that has no query. */
  public void commitWithoutRows() {
    toBatch().commit(new WriterCommitMessage[0]);
  }

  @Override
  public BatchWrite toBatch() {
    var conversion =
        InputColumns.addCheck(List.of(), options.findReplaceWhere(target.definition().getSchema()));
    Optional<BatchId> batch = BatchIds.takeBatchId(rawOptions);
    ReplayChecks.checkNewWrite(
        target.warehouse().getCatalog(), target.name(), target.name(), batch);
    TableCreation creation = beginCreation();
    Optional<ReadSet> reads = target.replaced().map(replaced -> recordReads(replaced, creation));
    var table =
        new TableFiles(
            target.warehouse().getStorage(), creation.getLocation(), creation.getDefinition());
    return new FileBatchWrite(
        new TaskWriterFactory(
            table, creation.getFileAllocator(), options.getFileLimits(), conversion),
        files -> commitFiles(creation, files, batch, reads));
  }

  private TableCreation beginCreation() {
    Catalog catalog = target.warehouse().getCatalog();
    TableCreation creation =
        target.replaced().isPresent()
            ? catalog.beginReplace(target.name(), target.definition())
            : catalog.beginCreate(target.name(), target.definition());
    DriverResources.getCurrent()
        .runAfterExecution(
            () -> {
              var unused = creation.closeAsync();
            });
    creation.setOperation(getOperation());

    return creation;
  }

  /** The new definition has a copy of the properties, and may have one of the columns. */
  private ReadSet recordReads(TableVersion replaced, TableCreation creation) {
    ReadSet reads = ReadSet.findReads(replaced, rawOptions, /* removesRows= */ true);
    reads.recordReads(creation);
    DefinitionCheck schemaCheck = reads.createSchemaCheck();
    Map<String, String> copiedProperties = replaced.getDefinition().getProperties();
    creation.setDefinitionCheck(
        current ->
            current.getProperties().equals(copiedProperties)
                ? schemaCheck.findConflict(current)
                : Optional.of(
                    "A property changed while the table was being replaced; run the statement again"));
    return reads;
  }

  private void commitFiles(
      TableCreation creation,
      List<DataFile> files,
      Optional<BatchId> batch,
      Optional<ReadSet> reads) {
    creation.addFiles(files);
    try {
      Committed committed =
          batch.map(creation::commitBatch).orElseGet(creation::commitWithoutBatchId);
      if (committed.duplicate() && batch.isPresent()) {
        checkRetry(target.warehouse(), target.name(), batch.get(), getOperation(), committed);
        KeepCommittedState.checkStoredState();
      }
      reads.ifPresent(validated -> validated.recordCommit(committed.version()));
      ReadSet.recordOwnReplacement(target.warehouse(), target.name());
      CommitReports.reportCommit(target.name(), committed);
      if (target.replaced().isEmpty()) {
        CommitReports.storeRowCounts(
            JobResult.createResult(committed, files, List.of(), 1).rowCounts());
      }
    } catch (TableExistsException e) {
      if (target.action() != ExistingTableAction.IGNORE) {
        throw e;
      }
    } finally {
      target.warehouse().evictHandle(target.name());
    }
  }
}
