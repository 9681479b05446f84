package io.tablelog.client;

import io.tablelog.client.internal.support.Blocking;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.TableDefinition;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** One commit in preparation. Its files stay invisible until it commits. Thread-safe. */
public sealed interface TableWrite extends AutoCloseable
    permits Append, TableCreation, Transaction {
  /** Returns the definition that new files must follow. */
  TableDefinition getDefinition();

  /** Returns the source of paths for new files. */
  FileAllocator getFileAllocator();

  /** Adds files that have been written completely, at paths from {@link #getFileAllocator}. */
  void addFiles(Collection<DataFile> files);

  /** Adds one file, as {@link #addFiles} does. */
  default void addFile(DataFile file) {
    addFiles(List.of(file));
  }

  /**
   * Names the operation, which the history shows. The default is "append" for an append and "write"
   * for a transaction. A retry must have the same name. Text after a colon is a comment, which may
   * differ, as in "merge: attempt 2".
   */
  void setOperation(String operation);

  /**
   * Replaces the check of the definition that the table has just before the commit. By default, an
   * append, and a transaction that adds files and is no compaction, {@linkplain
   * DefinitionCheck#rejectReplacedFields reject replaced fields}. A replacement has no default
   * check, and the creation of a table that does not exist runs none.
   */
  void setDefinitionCheck(DefinitionCheck check);

  /**
   * Commits exactly once: if {@code batch} is committed already, nothing changes and the result has
   * the original version. Retries until the catalog's request timeout.
   *
   * @throws CommitRefusedException if the commit did not happen
   * @throws CommitOutcomeUnknownException if it may have happened. The write can no longer be
   *     modified, and calling this method again sends the same request.
   */
  default Committed commitBatch(BatchId batch) {
    return Blocking.awaitCommit(commitBatchAsync(batch));
  }

  /**
   * Commits as {@link #commitBatch} does, but a rerun of the job commits its rows a second time.
   */
  default Committed commitWithoutBatchId() {
    return Blocking.awaitCommit(commitWithoutBatchIdAsync());
  }

  /** The non-blocking form of {@link #commitBatch}. Its callbacks must not block. */
  CompletableFuture<Committed> commitBatchAsync(BatchId batch);

  /** The non-blocking form of {@link #commitWithoutBatchId}. Its callbacks must not block. */
  CompletableFuture<Committed> commitWithoutBatchIdAsync();

  /** Releases the lease. Uncommitted files are left to cleanup. */
  @Override
  void close();
}
