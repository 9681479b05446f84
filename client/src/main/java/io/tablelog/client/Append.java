package io.tablelog.client;

import io.tablelog.core.file.DataFile;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.schema.TableDefinition;
import java.util.Collection;
import java.util.concurrent.CompletableFuture;

/**
 * A blind append. It reads nothing, so it never conflicts, and costs one log write.
 *
 * <pre>{@code
 * try (Append append = table.beginAppend()) {
 *   append.addFile(writeParquetFile(append.getFileAllocator().allocatePath()));
 *   Committed committed = append.commitBatch(BatchId.of("clicks", batchNumber));
 * }
 * }</pre>
 */
public final class Append implements TableWrite {
  private final TableSession session;
  private final PendingCommit commit;

  Append(TableSession session, PendingCommit commit) {
    this.session = session;
    this.commit = commit;
  }

  /** Returns the newest definition that the table handle has seen. */
  @Override
  public TableDefinition getDefinition() {
    return session.getDefinition();
  }

  @Override
  public FileAllocator getFileAllocator() {
    return commit.getFileAllocator();
  }

  @Override
  public void addFiles(Collection<DataFile> files) {
    commit.addFiles(files);
  }

  @Override
  public void setOperation(String operation) {
    commit.setOperation(operation);
  }

  @Override
  public CompletableFuture<Committed> commitBatchAsync(BatchId batch) {
    return commit.sendRequest(batch, CommitRequest::newBuilder);
  }

  @Override
  public CompletableFuture<Committed> commitWithoutBatchIdAsync() {
    return commitBatchAsync(commit.generateBatchId());
  }

  /** Releases the share of the handle's lease. Never blocks. */
  @Override
  public void close() {
    var unused = commit.close();
  }
}
