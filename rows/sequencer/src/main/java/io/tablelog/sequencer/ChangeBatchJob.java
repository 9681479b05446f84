package io.tablelog.sequencer;

import io.tablelog.client.BatchGroups;
import io.tablelog.client.BatchId;
import io.tablelog.client.GroupedBatch;
import io.tablelog.client.Table;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.jobs.JobResult;
import io.tablelog.jobs.TableJob;
import io.tablelog.parquet.store.FileStores;
import io.tablelog.parquet.write.WriterOptions;
import io.tablelog.sequencer.index.IndexMemory;
import io.tablelog.sequencer.index.KeyIndex;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A job that reads its changes only if its batch has not committed, and then submits them. */
public final class ChangeBatchJob extends TableJob {
  private final Map<String, String> environment;
  private final Function<TableDefinition, ChangeBatch> readChanges;
  private final @Nullable WriterOptions ownWriterOptions;

  /**
   * Creates a job that does nothing until it is committed.
   *
   * @param environment has the {@code AWS_*} variables for imported files
   * @param ownWriterOptions null to use the process's sequencer if no server takes the batch.
   *     Otherwise the job runs one that ends with it, which suits a process that commits once and
   *     exits.
   */
  public ChangeBatchJob(
      Table table,
      Map<String, String> environment,
      Function<TableDefinition, ChangeBatch> readChanges,
      @Nullable WriterOptions ownWriterOptions) {
    super(table, Sequencer.OPERATION);
    this.environment = environment;
    this.readChanges = readChanges;
    this.ownWriterOptions = ownWriterOptions;
  }

  @Override
  protected boolean redoesConflicts() {
    return true;
  }

  @Override
  protected JobResult runAttempt(@Nullable BatchId batch) {
    // TableJob has just read the head to look up a batch, so the definition is current.
    ChangeBatch changes =
        readChanges.apply(
            batch == null ? table.getSnapshot().getDefinition() : table.getDefinition());
    GroupedBatch member =
        GroupedBatch.of(batch == null ? KeyedTable.generateBatchId() : batch, operation);
    if (ownWriterOptions == null) {
      return awaitResult(
          member, ChangeBatchRouter.submitBatch(table, environment, changes, member));
    }
    try (FileStores fileStores = new FileStores(environment);
        Sequencer sequencer =
            new Sequencer(
                table,
                fileStores,
                ownWriterOptions,
                new KeyIndex(table, fileStores, IndexMemory.SHARED))) {
      return awaitResult(member, ChangeBatchRouter.submitBatch(table, sequencer, changes, member));
    }
  }

  private JobResult awaitResult(GroupedBatch member, CompletableFuture<JobResult> outcome) {
    return BatchGroups.awaitCommit(
        outcome.thenCompose(
            result -> IgnoredChanges.completeCounts(table, member.getBatch(), result)));
  }
}
