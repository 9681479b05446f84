package io.tablelog.client;

import io.tablelog.client.internal.Internal;
import io.tablelog.client.internal.commit.DefinitionChecks;
import io.tablelog.client.internal.commit.PendingCommit;
import io.tablelog.client.internal.session.TableSession;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.schema.Schema;
import io.tablelog.core.schema.TableDefinition;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArraySet;

/**
 * A blind append. It reads nothing, and costs one log write. Its only conflict is a schema change
 * that gives the name of one of its fields to another field, or that turns off deletion vectors
 * which it adds.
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
  private final Schema initialSchema;

  /** The schemas that {@link #getDefinition} has returned. */
  private final Set<Schema> returnedSchemas = new CopyOnWriteArraySet<>();

  Append(TableSession session, PendingCommit commit) {
    this.session = session;
    this.commit = commit;
    this.initialSchema = session.getDefinition().getSchema();
  }

  /** Returns the newest definition that the table handle has seen. */
  @Override
  public TableDefinition getDefinition() {
    TableDefinition definition = session.getDefinition();
    returnedSchemas.add(definition.getSchema());
    return definition;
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
  public void setDefinitionCheck(DefinitionCheck check) {
    commit.setDefinitionCheck(check);
  }

  @Override
  public void setOperation(String operation) {
    commit.setOperation(operation);
  }

  @Override
  public CompletableFuture<Committed> commitBatchAsync(BatchId batch) {
    return commit.sendRequest(batch, CommitRequest::newBuilder, this::createCheck);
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

  @Internal
  public void cancelAdditions(Collection<DataFile> files) {
    commit.cancelAdditions(files);
  }

  /** An append reads nothing, so its read version only bounds the versions of its predecessors. */
  @Internal
  public CompletableFuture<Committed> commitGroup(List<GroupedBatch> members) {
    return Futures.recoverFailure(
        commit.sendGroup(
            members,
            batch ->
                commit.sendRequest(
                    batch,
                    () -> CommitRequest.newBuilder().setReadVersion(session.getHighestVersion()),
                    this::createCheck)),
        CommitConflictException.class,
        conflict -> {
          if (!conflict.hasUnreadPredecessor()) {
            throw conflict;
          }
          session.recordVersion(conflict.getConflictingVersion());
          return commitGroup(members);
        });
  }

  private DefinitionCheck createCheck() {
    return DefinitionChecks.combineChecks(
        List.of(commit.getDefinitionCheck(this::createDefaultCheck), commit.createVectorCheck()));
  }

  private DefinitionCheck createDefaultCheck() {
    List<Schema> written =
        returnedSchemas.isEmpty() ? List.of(initialSchema) : List.copyOf(returnedSchemas);
    return DefinitionChecks.combineChecks(
        written.stream().map(DefinitionCheck::rejectReplacedFields).toList());
  }
}
