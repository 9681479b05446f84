package io.tablelog.client;

import static com.google.common.base.Preconditions.checkState;

import io.tablelog.client.internal.Internal;
import io.tablelog.client.internal.commit.DefinitionChecks;
import io.tablelog.client.internal.commit.PendingCommit;
import io.tablelog.client.internal.migration.MigrationStep;
import io.tablelog.client.internal.session.TableSession;
import io.tablelog.client.internal.support.Blocking;
import io.tablelog.client.internal.support.ExternalStores;
import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.expression.Predicate;
import io.tablelog.core.expression.PredicateCodec;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.FileList;
import io.tablelog.core.format.DataChange;
import io.tablelog.core.lease.HeldLease;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.message.Creation;
import io.tablelog.core.message.ReadResponse;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.TableDefinitionCodec;
import io.tablelog.core.schema.TableProperties;
import io.tablelog.storage.ObjectStore;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Creates a table together with its first files, or replaces a table's definition and rows. Nothing
 * is visible, and nothing is dropped, before the commit. A replacement is a new table: handles of
 * the old one fail as after a drop. It keeps the batch ids of the old one, whose retained versions
 * can be read and restored.
 *
 * <p>The batch id stays committed when the table is later dropped or replaced, so a rerun is a
 * duplicate, and never replaces what others have written since. The commit is refused with {@link
 * TableExistsException} or {@link TableDroppedException} if another writer has created, dropped or
 * replaced the table meanwhile.
 */
public final class TableCreation implements TableWrite {
  private final AsyncCatalog catalog;
  private final TableSession session;
  private final PendingCommit commit;

  /** The request without its files. Guarded by the lock of {@link #commit}. */
  private final CommitRequest.Builder request = CommitRequest.newBuilder();

  /** One for each recorded read. Guarded by the lock of {@link #commit}. */
  private final List<DefinitionCheck> wideningChecks = new ArrayList<>();

  /** The default checks, one for each recorded read. Guarded by the lock of {@link #commit}. */
  private final List<DefinitionCheck> replacedFieldChecks = new ArrayList<>();

  @Internal
  public TableCreation(
      AsyncCatalog catalog,
      TableSession session,
      HeldLease lease,
      ReadResponse head,
      long renameCount) {
    this.catalog = catalog;
    this.session = session;
    this.commit = new PendingCommit(session, lease, "create");
    Creation.Builder creation =
        request
            .setRenameCount(renameCount)
            .getCreationBuilder()
            .setDefinition(TableDefinitionCodec.encodeDefinition(session.getDefinition()));
    if (head.getExists()) {
      creation.setReplacedIncarnation(head.getIncarnation());
    } else {
      creation.setDroppedIncarnation(head.getIncarnation());
    }
    getChange().setTransactionLeaseId(lease.getId());
  }

  /** Returns the absolute path or URI of the table's root, without a trailing slash. */
  public String getLocation() {
    return session.getLocation();
  }

  /** Returns the store whose keys are relative to the table's root. */
  public ObjectStore getObjectStore() {
    return session.getParts().getObjectStore();
  }

  /**
   * Adds existing files in place, as {@link Table#importFiles} does. A creation imports at most one
   * {@code location}.
   */
  public void importFiles(String location, Collection<DataFile> files) {
    String normalized = ExternalStores.normalizeLocation(location);
    List<DataFile> imported = ExternalStores.normalizePaths(files);
    Blocking.awaitResult(catalog.checkOutsideTables(normalized, FileList.of(imported)));
    synchronized (commit) {
      commit.addFiles(imported);
      getChange().setKind(DataChange.Kind.IMPORT).setImportLocation(normalized);
    }
  }

  /**
   * Records that the new rows derive from {@code snapshot} of the replaced table. The commit
   * conflicts with any later change of a file that may match {@code predicate}.
   */
  public void recordRead(Snapshot snapshot, Predicate predicate) {
    synchronized (commit) {
      commit.checkModifiable();
      snapshot.checkOrigin(session, request.getCreation().getReplacedIncarnation());
      BoundPredicate bound = snapshot.bindPredicate(predicate);
      request.addReadPredicates(PredicateCodec.encodePredicate(bound));
      replacedFieldChecks.add(
          DefinitionCheck.rejectReplacedFields(snapshot.getDefinition().getSchema()));
      wideningChecks.add(
          DefinitionChecks.rejectWidenedFloats(
              snapshot.getDefinition().getSchema(), bound.getFieldIds()));
      if (request.getReadVersion() == 0 || snapshot.getVersion() < request.getReadVersion()) {
        request.setReadVersion(snapshot.getVersion());
      }
    }
  }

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
    checkState(
        TableProperties.allowsDeletionVectors(getDefinition())
            || files.stream().allMatch(file -> file.findDeletionVector().isEmpty()),
        "Table %s has the property deletion-vectors=false, but an added file has a vector",
        session.getName());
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
    return commit.sendRequest(batch, request::clone, this::createCheck);
  }

  private DefinitionCheck createCheck() {
    List<DefinitionCheck> checks = new ArrayList<>(wideningChecks);
    checks.add(
        commit.getDefinitionCheck(
            () -> DefinitionChecks.combineChecks(List.copyOf(replacedFieldChecks))));
    return DefinitionChecks.combineChecks(checks);
  }

  @Override
  public CompletableFuture<Committed> commitWithoutBatchIdAsync() {
    return commitBatchAsync(commit.generateBatchId());
  }

  /** The non-blocking form of {@link #close}. The future never fails. */
  public CompletableFuture<Void> closeAsync() {
    return commit.close();
  }

  @Override
  public void close() {
    Blocking.awaitRelease(closeAsync());
  }

  @Internal
  public MigrationStep toMigrationStep() {
    synchronized (commit) {
      return new MigrationStep(session, commit, request.clone());
    }
  }

  private DataChange.Builder getChange() {
    return request.getRecordBuilder().getEntryBuilder().getDataBuilder();
  }
}
