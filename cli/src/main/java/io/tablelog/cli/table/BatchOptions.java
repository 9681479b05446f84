package io.tablelog.cli.table;

import static com.google.common.base.Preconditions.checkArgument;

import io.tablelog.client.BatchId;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that make a commit happen exactly once. */
public final class BatchOptions {
  @Option(
      names = "--writer-id",
      order = 50,
      paramLabel = "ID",
      description = "The job's name, the same in every rerun.")
  private @Nullable String writerId;

  @Option(
      names = "--batch",
      order = 51,
      paramLabel = "N",
      description =
          "The batch number. A repeated writer id and batch number commits nothing, and returns the original version.")
  private @Nullable Long batchNumber;

  @Option(
      names = "--source-id",
      order = 52,
      paramLabel = "ID",
      description =
          "What the batch was computed from. The same batch with another source id is refused.")
  private @Nullable String sourceId;

  @Option(
      names = "--no-batch-id",
      order = 53,
      description = "Commit without a batch id, so that a rerun commits again.")
  private boolean optedOut;

  /** Returns the batch id, or empty only if the user opted out explicitly. */
  public Optional<BatchId> requireChoice() {
    Optional<BatchId> batch = findBatchId();
    checkArgument(
        batch.isPresent() || optedOut,
        "Pass --writer-id and --batch, so that a rerun commits nothing twice, or opt out with --no-batch-id");
    return batch;
  }

  public Optional<BatchId> findBatchId() {
    if (writerId == null && batchNumber == null && sourceId == null) {
      return Optional.empty();
    }
    checkArgument(!optedOut, "--no-batch-id excludes --writer-id, --batch and --source-id");
    if (writerId == null || batchNumber == null) {
      throw new IllegalArgumentException("A batch id needs both --writer-id and --batch");
    }
    checkArgument(!"".equals(sourceId), "--source-id is empty");
    BatchId batch = BatchId.of(writerId, batchNumber);
    return Optional.of(sourceId == null ? batch : batch.withSourceId(sourceId));
  }
}
