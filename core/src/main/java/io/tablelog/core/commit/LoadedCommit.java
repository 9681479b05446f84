package io.tablelog.core.commit;

import static io.tablelog.core.commit.Refusals.requireCondition;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Iterables;
import com.google.common.util.concurrent.MoreExecutors;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.Partition;
import io.tablelog.core.format.DataChange;
import io.tablelog.core.format.FileSet;
import io.tablelog.core.format.GroupMember;
import io.tablelog.core.format.LogRecord;
import io.tablelog.core.index.FileSets;
import io.tablelog.core.index.LoadedSet;
import io.tablelog.core.log.FormatFeature;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.part.DamagedPartException;
import io.tablelog.core.part.PartStore;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.schema.PartitionField;
import io.tablelog.core.schema.PartitionSpec;
import io.tablelog.core.schema.Value;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A request whose file lists have been read and verified.
 *
 * @param record the request's record, with the uploads that it consumes
 * @param partitionSpecs the specifications of the added files
 * @param needsVersion2 whether the files use anything that format version 1 lacks
 * @param damage why a staged part could not be read. Cleanup deletes those of a closed lease.
 */
record LoadedCommit(
    LogRecord record,
    VerifiedLists lists,
    ReadSet readSet,
    RemovalMatches removalMatches,
    RowIdAssignment rowIds,
    Set<PartitionSpec> partitionSpecs,
    boolean needsVersion2,
    @Nullable DamagedPartException damage) {

  /** {@code previous} is an attempt that {@code request} amends, or null. */
  static CompletableFuture<LoadedCommit> loadCommit(
      CommitRequest request, PartStore parts, RecentAttempts.@Nullable Attempt previous) {
    DataChange change = request.getRecord().getEntry().getData();
    if (!request.getRecord().getEntry().hasData()) {
      return completedFuture(
          new LoadedCommit(
              request.getRecord(),
              VerifiedLists.createEmpty(change),
              new ReadSet(request, ChangedFiles.NONE),
              new RemovalMatches(ChangedFiles.NONE),
              RowIdAssignment.NONE,
              Set.of(),
              /* needsVersion2= */ false,
              null));
    }
    Function<Function<DataChange, FileSet>, CompletableFuture<LoadedSet>> loadSet =
        getSet ->
            previous == null
                ? FileSets.loadVerified(getSet.apply(change), parts)
                : FileSets.loadAmended(
                    getSet.apply(previous.change()), getSet.apply(change), parts);
    Executor executor =
        isStaged(request)
            ? parts.getScheduler().getUrgentExecutor()
            : MoreExecutors.directExecutor();
    CompletableFuture<LoadedSet> addedSet = loadSet.apply(DataChange::getAdded);
    CompletableFuture<LoadedSet> removedSet = loadSet.apply(DataChange::getRemoved);
    CompletableFuture<VerifiedLists> lists =
        addedSet.thenCompose(
            added ->
                removedSet.thenComposeAsync(
                    removed ->
                        previous == null
                            ? VerifiedLists.verifyAll(change, added, removed, executor)
                            : completedFuture(
                                VerifiedLists.verifyDifference(previous, change, added, removed)),
                    executor));
    return Futures.recoverFailure(
        lists.thenCombine(
            addedSet.thenApplyAsync(RowIdAssignment::new, executor),
            (verified, rowIds) -> createCommit(request, verified, rowIds, null)),
        DamagedPartException.class,
        damage ->
            completedFuture(
                createCommit(
                    request, VerifiedLists.createEmpty(change), RowIdAssignment.NONE, damage)));
  }

  ChangedFiles getFiles() {
    return lists.getFiles();
  }

  long getTransactionLeaseId() {
    return record.getEntry().getData().getTransactionLeaseId();
  }

  static boolean isStaged(CommitRequest request) {
    DataChange change = request.getRecord().getEntry().getData();
    return change.getAdded().getPartsCount() + change.getRemoved().getPartsCount() > 0;
  }

  private static LoadedCommit createCommit(
      CommitRequest request,
      VerifiedLists lists,
      RowIdAssignment rowIds,
      @Nullable DamagedPartException damage) {
    ChangedFiles files = lists.getFiles();
    Additions additions = lists.additions();
    requireCondition(
        !additions.hasMultipartVectors()
            || FormatFeature.listRequired(request).contains(FormatFeature.VECTOR_PARTS),
        "A request that adds a deletion vector of several parts must name %s in required_features",
        FormatFeature.VECTOR_PARTS.getStoredName());
    requireCondition(
        !request.getRepeatsImport()
            || Iterables.all(files.getAdded(), file -> file.findUpload() != null),
        "A request with repeats_import can only add uploaded files");
    LogRecord.Builder record = request.getRecord().toBuilder();
    // These are conditions of the request, like its read predicates.
    for (GroupMember.Builder member :
        record.getEntryBuilder().clearPredecessor().getMembersBuilderList()) {
      member.clearPredecessor().clearMayUseAnyLease().clearAuthorizedName();
    }
    DataChange change =
        record
            .getEntryBuilder()
            .getDataBuilder()
            .clearAssignedRowIdCount()
            .clearAddedPositions()
            .setReplacedFileCount(additions.getReplacedFileCount())
            .clearUploads()
            .addAllUploads(additions.listUploads())
            .build();
    return new LoadedCommit(
        record.build(),
        lists,
        new ReadSet(request, files),
        new RemovalMatches(files),
        rowIds,
        checkPartitions(files),
        usesVersion2(change, files),
        damage);
  }

  private static boolean usesVersion2(DataChange change, ChangedFiles files) {
    return change.getReplacedFileCount() > 0
        || change.getAdded().getDeletedRowCount() > 0
        || FileSets.isAmended(change.getAdded())
        || FileSets.isAmended(change.getRemoved())
        || Iterables.any(files.getAll(), DataFile::omitsStatistics);
  }

  /** Refuses a value that its transform cannot produce, and returns the added specifications. */
  private static Set<PartitionSpec> checkPartitions(ChangedFiles files) {
    Set<PartitionSpec> specs = new LinkedHashSet<>();
    Partition partition = null;
    PartitionSpec spec = null;
    for (DataFile file : files.getAdded()) {
      if (partition != null && file.isInPartition(partition)) {
        continue;
      }
      partition = file.getPartition();
      if (spec == null || !file.hasPartitionSpec(spec)) {
        spec = partition.getSpec();
        specs.add(spec);
      }
      for (int index = 0; index < spec.fields().size(); index++) {
        PartitionField field = spec.fields().get(index);
        Value value = field.isIdentity() ? null : partition.getValue(index);
        if (value != null) {
          field.checkValue(value);
        }
      }
    }
    return specs;
  }
}
