package io.tablelog.spark.write;

import static com.google.common.base.Preconditions.checkState;

import io.tablelog.client.BatchId;
import io.tablelog.client.Catalog;
import io.tablelog.client.TableCreation;
import io.tablelog.client.TableExistsException;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.spark.convert.SparkSchemas;
import io.tablelog.spark.read.ReadSet;
import io.tablelog.spark.session.DriverResources;
import io.tablelog.spark.session.StreamingQueries;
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
        SparkSchemas.toSparkSchema(target.definition().getSchema().getFields()));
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
    return BatchIds.findBatchId(rawOptions)
        .flatMap(
            batch ->
                target.warehouse().getCatalog().findCreation(target.name(), batch, getOperation()))
        .map(
            duplicate ->
                () -> {
                  BatchId batch = BatchIds.takeBatchId(rawOptions).orElseThrow();
                  checkState(
                      target.warehouse().getCatalog().listTables().contains(target.name()),
                      "Batch %s was committed to table %s, which has since been dropped; use another batch id to create it again",
                      batch,
                      target.name());
                  StreamingQueries.advanceState();
                  CommitReports.reportCommit(target.name(), duplicate);
                });
  }

  /** Runs a statement that has no query. */
  public void commitWithoutRows() {
    planRerun().orElse(() -> toBatch().commit(new WriterCommitMessage[0])).run();
  }

  @Override
  public BatchWrite toBatch() {
    var conversion =
        InputColumns.addCheck(List.of(), options.findReplaceWhere(target.definition().getSchema()));
    Optional<BatchId> batch = BatchIds.takeBatchId(rawOptions);
    TableCreation creation = beginCreation();
    var table =
        new TableFiles(
            target.warehouse().getStorage(), creation.getLocation(), creation.getDefinition());
    return new FileBatchWrite(
        new TaskWriterFactory(
            table, creation.getFileAllocator(), options.getFileLimits(), conversion),
        files -> commitFiles(creation, files, batch));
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
    target.replaced().ifPresent(replaced -> ReadSet.findReads(replaced).recordReads(creation));
    return creation;
  }

  private void commitFiles(TableCreation creation, List<DataFile> files, Optional<BatchId> batch) {
    creation.addFiles(files);
    try {
      CommitReports.reportCommit(
          target.name(),
          batch.map(creation::commitBatch).orElseGet(creation::commitWithoutBatchId));
    } catch (TableExistsException e) {
      if (target.action() != ExistingTableAction.IGNORE) {
        throw e;
      }
    } finally {
      target.warehouse().evictHandle(target.name());
    }
  }
}
