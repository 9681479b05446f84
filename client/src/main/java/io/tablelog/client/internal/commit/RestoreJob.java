package io.tablelog.client.internal.commit;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Maps;
import io.tablelog.client.AsyncTransaction;
import io.tablelog.client.BatchId;
import io.tablelog.client.Change;
import io.tablelog.client.Committed;
import io.tablelog.client.Snapshot;
import io.tablelog.client.internal.session.ChangeReader;
import io.tablelog.client.internal.session.TableSession;
import io.tablelog.core.driver.CommitPolicy;
import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.Schema;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Commits the difference between the head and a retained version. */
public final class RestoreJob extends TransactionJob<Committed> {
  public static final String OPERATION = "restore";

  /** Reading one entry from the log costs about as much as scanning this many files. */
  private static final int FILES_PER_ENTRY = 100;

  private final TableSession session;
  private final AsyncTransaction transaction;
  private final Snapshot target;
  private final BatchId batch;
  private final Set<DataFile> additions = new LinkedHashSet<>();
  private final Set<DataFile> removals = new LinkedHashSet<>();

  /** The target's own descriptions of removed files. A restore may have renumbered them since. */
  private final Map<DataFile, DataFile> targetDescriptions = new HashMap<>();

  public RestoreJob(
      TableSession session, AsyncTransaction transaction, Snapshot target, BatchId batch) {
    super(transaction);
    this.batch = batch;
    this.session = session;
    this.transaction = transaction;
    this.target = target;
  }

  public CompletableFuture<Committed> commitRestore() {
    transaction.setOperation(OPERATION);
    transaction.setRestoredVersion(target.getVersion());
    transaction.recordRead(Predicates.alwaysTrue());
    return computeDifference()
        .thenCompose(
            unused ->
                driveJob(
                    CommitPolicy.createDefault(
                        CommitPolicy.Size.classifyCommit(
                            /* isCompaction= */ false, removals.size(), additions)),
                    session.getScheduler().getUrgentExecutor(),
                    /* startsExclusively= */ false));
  }

  private CompletableFuture<Void> computeDifference() {
    Snapshot head = transaction.getSnapshot();
    long entryCount = head.getVersion() - target.getVersion();
    if (entryCount <= FILES_PER_ENTRY
        || entryCount * FILES_PER_ENTRY < head.getFileCount() + target.getFileCount()) {
      return new ChangeReader(session)
          .forEachChange(
              target.getVersion(), head.getVersion(), BoundPredicate.ALWAYS_TRUE, this::undoChange);
    }
    return target
        .scanFilesAsync(Predicates.alwaysTrue())
        .thenAcceptBoth(
            head.scanFilesAsync(Predicates.alwaysTrue()),
            (targetFiles, headFiles) -> {
              additions.addAll(targetFiles);
              headFiles.forEach(this::undoAddition);
            });
  }

  private void undoChange(Change change) {
    for (DataFile file : change.removedFiles()) {
      if (!removals.remove(file)) {
        DataFile original = targetDescriptions.computeIfAbsent(file, Function.identity());
        additions.add(original.hasLineage() ? original : file);
      }
    }
    change.addedFiles().forEach(this::undoAddition);
  }

  private void undoAddition(DataFile file) {
    if (!additions.remove(file)) {
      removals.add(file);
    }
  }

  @Override
  protected CompletableFuture<@Nullable Committed> sendCommit() {
    checkColumns();
    transaction.addRestoredFiles(listAdditions());
    transaction.removeFiles(removals);
    return transaction.commitBatch(batch).thenApply(committed -> committed);
  }

  @Override
  public CompletableFuture<RoundSize> advanceReadVersion() {
    transaction.cancelAdditions(additions);
    transaction.cancelRemovals(removals);
    return transaction
        .advanceReadVersion()
        .thenApply(
            changes -> {
              changes.forEach(this::undoChange);
              return changes.isEmpty() ? RoundSize.EMPTY : RoundSize.SMALL;
            });
  }

  /** The advance has already updated the difference. */
  @Override
  public CompletableFuture<Void> runRound() {
    return CompletableFuture.completedFuture(null);
  }

  @Override
  protected String getSubject() {
    return "The restore";
  }

  @Override
  protected String describeRemedy() {
    return "Stop them, and restore again.";
  }

  /** A file that only gets an earlier vector keeps the row ids that it has in the head. */
  private List<DataFile> listAdditions() {
    Map<String, DataFile> removalsByPath = Maps.uniqueIndex(removals, DataFile::getPhysicalPath);
    return additions.stream()
        .map(
            file -> {
              DataFile current = removalsByPath.get(file.getPhysicalPath());
              return current == null || file.hasLineage()
                  ? file
                  : file.withAttributes(
                      file.getAttributes().withLineageOf(current.getAttributes()));
            })
        .toList();
  }

  /** A restore keeps the definition, so it cannot bring back the values of a dropped column. */
  private void checkColumns() {
    Schema current = transaction.getDefinition().getSchema();
    for (Field field : target.getDefinition().getSchema().getFieldsById().values()) {
      checkArgument(
          current.findField(field.id()).isPresent(),
          "Cannot restore version %s of table %s: its column '%s' has been dropped. Replace the table with a query on that version instead",
          target.getVersion(),
          session.getName(),
          field.name());
    }
  }
}
