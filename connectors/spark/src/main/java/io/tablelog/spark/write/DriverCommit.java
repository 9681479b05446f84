package io.tablelog.spark.write;

import static io.tablelog.spark.session.Interrupts.callInterruptibly;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tablelog.client.BatchId;
import io.tablelog.client.CommitConflictException;
import io.tablelog.client.Committed;
import io.tablelog.client.DefinitionCheck;
import io.tablelog.client.FileAllocator;
import io.tablelog.client.TableWrite;
import io.tablelog.client.Transaction;
import io.tablelog.core.file.DataFile;
import io.tablelog.jobs.JobResult;
import io.tablelog.spark.read.ReadSet;
import io.tablelog.spark.session.DriverResources;
import io.tablelog.spark.session.TableVersion;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.apache.spark.sql.catalyst.plans.logical.AppendData;
import org.apache.spark.sql.catalyst.plans.logical.CollectMetrics;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.catalyst.plans.logical.OverwriteByExpression;
import org.jspecify.annotations.Nullable;

/** The driver's side of one commit: a blind append unless the write reads, removes or alters. */
final class DriverCommit {
  private final TableVersion target;
  private final String operation;
  private final ReadSet reads;
  private final @Nullable Replacement replacement;
  private final TableWrite write;
  private OptionalLong committedVersion = OptionalLong.empty();
  private @Nullable AppendRerun rerun;

  /** Begins the commit. It is closed at the latest when this thread's SQL execution ends. */
  DriverCommit(
      TableVersion target, String operation, ReadSet reads, @Nullable Replacement replacement) {
    target.checkWritable();
    this.target = target;
    this.operation = operation;
    this.reads = reads;
    this.replacement = replacement;

    this.write =
        callInterruptibly(
            () ->
                replacement == null && reads.isEmpty() && target.pendingChanges().isEmpty()
                    ? target.table().beginAppend()
                    : reads.beginTransaction());
    DriverResources.getCurrent().runAfterExecution(this::releaseLease);
    write.setOperation(operation);
    write.setDefinitionCheck(DefinitionCheck.rejectReplacedFields(target.getSchema()));
  }

  /** Ends the commit without blocking. It may be called repeatedly. */
  void releaseLease() {
    if (write instanceof Transaction transaction) {
      var unused = transaction.getAsync().close();
    } else {
      write.close();
    }
  }

  void setDefinitionCheck(DefinitionCheck check) {
    write.setDefinitionCheck(check);
  }

  /** Lets a conflict start {@code appendRerun}, if the running statement is a single write. */
  void allowRerun(AppendRerun appendRerun) {
    rerun = appendRerun;
  }

  FileAllocator getFileAllocator() {
    return write.getFileAllocator();
  }

  /**
   * Commits the files of the task attempts that Spark accepted. Other attempts wrote to other
   * paths, which no commit names. A named batch is committed even if it is empty, because its rerun
   * may not be. Any other empty write returns the version that it was planned on.
   */
  @CanIgnoreReturnValue
  Committed commitFiles(List<DataFile> files, Optional<BatchId> batch) {
    JobResult result = callInterruptibly(() -> sendCommit(files, batch));
    Committed committed = new Committed(result.version(), result.duplicate(), result.undone());
    releaseLease();
    if (committed.duplicate()) {
      ForeachBatchRetries.checkRetry(target.table(), batch, operation);
    }
    reads.recordCommit(result);
    if (batch.isPresent()
        || !target.pendingChanges().isEmpty()
        || result.added().fileCount() + result.removed().fileCount() > 0) {
      committedVersion = OptionalLong.of(result.version());
    }
    CommitReports.reportCommit(target.table().getName(), committed);
    CommitReports.storeRowCounts(result.rowCounts());
    return committed;
  }

  /**
   * Returns empty if {@link #commitFiles} may have returned the version of another job's commit.
   */
  OptionalLong findCommittedVersion() {
    return committedVersion;
  }

  private JobResult sendCommit(List<DataFile> files, Optional<BatchId> batch) {
    try {
      return replacement != null && write instanceof Transaction transaction
          ? replacement.commitFiles(transaction, target, reads, files, batch)
          : appendFiles(files, batch);
    } catch (CommitConflictException conflict) {
      LogicalPlan command = DriverResources.getCurrent().findExecution().orElseThrow().normalized();
      if (rerun != null && canRerun(command)) {
        releaseLease();
        return rerun.rerunAppend(target, command, batch, conflict);
      }
      throw conflict;
    }
  }

  private boolean canRerun(LogicalPlan command) {
    // An overwrite cannot catch up, so only a reservation helps it.
    boolean isSupported =
        command instanceof AppendData
            || (command instanceof OverwriteByExpression
                && Overwrites.ALL_ROWS.equals(replacement)
                && !WriteOptions.getRerunReservation().isZero());
    // An observation would describe the rows of the first run.
    return isSupported
        && !reads.isEmpty()
        && target.pendingChanges().isEmpty()
        && !command.exists(CollectMetrics.class::isInstance);
  }

  private JobResult appendFiles(List<DataFile> files, Optional<BatchId> batch) {
    write.addFiles(files);
    Committed committed =
        files.isEmpty() && batch.isEmpty() && target.pendingChanges().isEmpty()
            ? new Committed(target.snapshot().getVersion(), false)
            : batch.map(write::commitBatch).orElseGet(write::commitWithoutBatchId);
    return JobResult.createResult(committed, files, List.of(), 1);
  }
}
