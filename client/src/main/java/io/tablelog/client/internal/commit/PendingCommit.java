package io.tablelog.client.internal.commit;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import io.tablelog.client.BatchId;
import io.tablelog.client.CommitOutcomeUnknownException;
import io.tablelog.client.CommitRefusedException;
import io.tablelog.client.Committed;
import io.tablelog.client.DefinitionCheck;
import io.tablelog.client.FileAllocator;
import io.tablelog.client.GroupedBatch;
import io.tablelog.client.LeaseClosedException;
import io.tablelog.client.TableDroppedException;
import io.tablelog.client.internal.session.StatisticsLoader;
import io.tablelog.client.internal.session.TableSession;
import io.tablelog.client.internal.support.Failures;
import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.DeletionVector;
import io.tablelog.core.file.RowCounts;
import io.tablelog.core.file.StatisticsSelection;
import io.tablelog.core.file.Upload;
import io.tablelog.core.format.DataChange;
import io.tablelog.core.format.Entry;
import io.tablelog.core.format.EntryPurpose;
import io.tablelog.core.format.FileSet;
import io.tablelog.core.format.RenewLease;
import io.tablelog.core.index.StagedFiles;
import io.tablelog.core.lease.HeldLease;
import io.tablelog.core.log.FormatFeature;
import io.tablelog.core.log.RowCountsCodec;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.message.FileAnnouncement;
import io.tablelog.core.part.PartWriter;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.schema.Utf8Text;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The files and the lease of one commit, from its beginning to its outcome. Thread-safe. */
public final class PendingCommit {
  /** A commit may send this many times as much inline as {@link #stageLists} leaves unstaged. */
  private static final int COMMIT_INLINE_FACTOR = 4;

  private final TableSession session;
  private final HeldLease lease;
  private final Upload upload;
  private final FileAllocator allocator;
  private final PendingFiles added;
  private final PendingFiles removed;

  /** The members of {@link #added} that {@link #replaceVector} derived from removed files. */
  private final FilesByPath vectorReplacements = new FilesByPath();

  /** Stays 0 unless the table's format lets staged lists be amended. */
  private long maxUnstagedByteCount;

  /** Whether the table lets a file that gets a new vector be added without its statistics. */
  private boolean allowsAddedPositions;

  /** The additions, even cancelled ones, that had a path from another allocator. */
  private final List<DataFile> foreignAdditions = new ArrayList<>();

  /** Matches every removed file that is not in {@link #unevaluatedRemovals}. */
  private @Nullable BoundPredicate matchedPredicate;

  private final List<DataFile> unevaluatedRemovals = new ArrayList<>();

  private volatile Consumer<FileAnnouncement> announcementListener = announcement -> {};
  private boolean hasAddedFiles;
  private boolean hasAddedVectors;
  private boolean hasAddedVectorParts;
  private boolean hasUnnumberedRemoval;
  private String operation;
  private @Nullable EntryPurpose purpose;
  private @Nullable DefinitionCheck definitionCheck;
  private @Nullable CompletableFuture<Void> release;
  private @Nullable Group group;
  private @Nullable RowCounts rowCounts;
  private @Nullable FileSet stagedAdditions;

  /** The members of the entry that has {@code batch}. */
  private record Group(BatchId batch, List<GroupedBatch> members) {}

  /** Set while a request may land. Until it is refused, only that request may be sent. */
  private @Nullable SentRequest sent;

  private boolean hasUnknownOutcome;

  private record SentRequest(
      BatchId batch, DefinitionCheck check, CompletableFuture<CommitRequest> request) {}

  /** Takes over one user of {@code lease}. */
  public PendingCommit(TableSession session, HeldLease lease, String operation) {
    this.session = session;
    this.lease = lease;
    this.upload = lease.allocateUpload();
    this.allocator = new FileAllocator(upload, session.getScheduler());
    this.operation = operation;
    this.added = new PendingFiles(this::createPartWriter);
    this.removed = new PendingFiles(this::createPartWriter);
  }

  public FileAllocator getFileAllocator() {
    return allocator;
  }

  public BatchId generateBatchId() {
    return BatchId.generateBatchId("lease-" + upload.leaseId(), upload.number());
  }

  public synchronized void checkModifiable() {
    checkState(sent == null, "The commit has been sent, so it cannot be modified");
    checkState(release == null, "The commit is closed");
  }

  public synchronized void setPurpose(EntryPurpose purpose) {
    checkModifiable();
    this.purpose = purpose;
  }

  public synchronized void setOperation(String operation) {
    checkModifiable();
    Utf8Text.checkEncodable("operation", operation);
    this.operation = operation;
  }

  public synchronized void setRowCounts(RowCounts counts) {
    checkModifiable();
    rowCounts = counts;
  }

  public synchronized void setDefinitionCheck(DefinitionCheck check) {
    checkModifiable();
    definitionCheck = check;
  }

  public synchronized String getOperation() {
    return operation;
  }

  public synchronized DefinitionCheck getDefinitionCheck(Supplier<DefinitionCheck> defaultCheck) {
    return definitionCheck != null ? definitionCheck : defaultCheck.get();
  }

  void setAnnouncementListener(Consumer<FileAnnouncement> listener) {
    announcementListener = listener;
  }

  public synchronized void addFiles(Collection<DataFile> files) {
    checkModifiable();
    added.addFiles(describeAsNew(files));
    hasAddedFiles |= !files.isEmpty();
    hasAddedVectors |= files.stream().anyMatch(PendingCommit::hasVector);
    hasAddedVectorParts |= files.stream().anyMatch(file -> file.listVectorParts().size() > 1);
    files.stream()
        .filter(file -> !file.listObjectPaths().stream().allMatch(allocator::hasAllocated))
        .forEach(foreignAdditions::add);
  }

  /** Adds files of an earlier version, with their lineage. */
  public synchronized void addRestoredFiles(Collection<DataFile> files) {
    checkModifiable();
    added.addFiles(files);
  }

  /** Makes the commit add exactly {@code files}, whose parts {@link #createPartWriter} wrote. */
  public synchronized void setStagedAdditions(FileSet files) {
    checkModifiable();
    stagedAdditions = files;
  }

  public synchronized void replaceVector(
      DataFile file, DeletionVector vector, StatisticsSelection readStatistics) {
    checkModifiable();
    List<DataFile> replacement = List.of(file.withDeletionVector(vector));
    boolean isNewFile = added.containsPath(file) && !removed.containsPath(file);
    if (!isNewFile) {
      replaceRemovals(List.of(allowsAddedPositions ? readStatistics.projectFile(file) : file));
      vectorReplacements.addFiles(replacement);
    }
    added.removeFiles(replacement);
    added.addFiles(replacement);
    hasAddedVectors = true;
    hasAddedVectorParts |= !vector.earlierParts().isEmpty();
    if (!allocator.hasAllocated(vector.path())) {
      foreignAdditions.add(file);
    }
  }

  /**
   * Drops the lineage that a description has if it comes from a scan. A file with a vector keeps
   * it, because it may replace a live file.
   */
  public static List<DataFile> describeAsNew(Collection<DataFile> files) {
    return files.stream()
        .map(file -> file.findDeletionVector().isPresent() ? file : describeAsNew(file))
        .toList();
  }

  /** The statistics that a scan returned become all that the new file has. */
  private static DataFile describeAsNew(DataFile file) {
    return (file.omitsStatistics() ? file.toBuilder().build() : file).withoutLineage();
  }

  public synchronized void removeFiles(Collection<DataFile> files) {
    checkModifiable();
    removed.addFiles(files);
    cancelAdditions(
        files.stream().filter(file -> vectorReplacements.findFile(file) != null).toList());
    unevaluatedRemovals.addAll(files);
    hasUnnumberedRemoval |= !files.stream().allMatch(DataFile::hasLineage);
  }

  public synchronized void cancelAdditions(Collection<DataFile> files) {
    checkModifiable();
    added.removeFiles(files);
    vectorReplacements.removeFiles(files);
  }

  public synchronized void cancelRemovals(Collection<DataFile> files) {
    checkModifiable();
    removed.removeFiles(files);
  }

  /** Removes {@code files} instead of any other descriptions of their paths. */
  public synchronized void replaceRemovals(List<DataFile> files) {
    cancelRemovals(files);
    removeFiles(files);
  }

  /** Returns the removed files that have no lineage and are not added again; none once sent. */
  public synchronized Set<DataFile> listUnnumberedRemovals() {
    return sent != null || !hasUnnumberedRemoval
        ? Set.of()
        : removed.listFiles().stream()
            .filter(file -> !file.hasLineage() && !added.containsPath(file))
            .collect(ImmutableSet.toImmutableSet());
  }

  /** Returns the additions that are not live files with another vector. */
  public synchronized List<DataFile> listNewFiles() {
    return added.listFiles().stream().filter(file -> !file.hasLineage()).toList();
  }

  public synchronized boolean hasAddedFiles() {
    return hasAddedFiles;
  }

  /** Rejects a definition that does not allow the deletion vectors which have been added. */
  public synchronized DefinitionCheck createVectorCheck() {
    return hasAddedVectors
        ? DefinitionChecks.requireVectorsAllowed(this::addsFirstVector)
        : DefinitionCheck.NONE;
  }

  /** Returns whether a path that has no deletion vector would get one. */
  private synchronized boolean addsFirstVector() {
    return added.listFiles().stream()
        .anyMatch(file -> hasVector(file) && !hasVector(removed.findFile(file)));
  }

  public static boolean hasVector(@Nullable DataFile file) {
    return file != null && file.findDeletionVector().isPresent();
  }

  public synchronized boolean removesFile(DataFile file) {
    return file.equals(removed.findFile(file));
  }

  /**
   * Returns whether a scan with {@code predicate} returns every removed file. It evaluates only the
   * files that were removed since the last call, because it runs during a hold.
   */
  public synchronized boolean removesOnlyMatches(BoundPredicate predicate) {
    StatisticsSelection filtered = StatisticsSelection.of(predicate.getFieldIds());
    List<DataFile> files =
        predicate.equals(matchedPredicate) ? unevaluatedRemovals : removed.listFiles();
    boolean allMatch =
        files.stream().allMatch(file -> predicate.mayMatch(file) && !filtered.isOmittedFrom(file));
    matchedPredicate = allMatch ? predicate : null;
    unevaluatedRemovals.clear();
    return allMatch;
  }

  /** Returns a writer to a new upload, so that a list which is never committed is an orphan. */
  public PartWriter createPartWriter() {
    return new PartWriter(session.getParts(), lease::allocateUpload);
  }

  public synchronized void allowAmendments() {
    maxUnstagedByteCount = StagedFiles.getMaxInlineByteCount(session.getParts());
  }

  public synchronized void allowAddedPositions() {
    allowsAddedPositions = true;
    added.allowRuns();
    removed.allowRuns();
  }

  public synchronized CompletableFuture<FileSet> stageRemovals() {
    return createSet(removed, maxUnstagedByteCount, CompletableFuture::completedFuture);
  }

  /** Stages what the commit that {@code request} starts would otherwise have to stage. */
  public synchronized CompletableFuture<Void> stageLists(CommitRequest.Builder request) {
    checkModifiable();
    return addFileSets(request, maxUnstagedByteCount);
  }

  /**
   * Commits the files in the request that {@code template} starts. The template runs under this
   * object's lock, so whatever else that lock guards is frozen together with the files. So does
   * {@code createCheck}.
   */
  public CompletableFuture<Committed> sendRequest(
      BatchId batch,
      Supplier<CommitRequest.Builder> template,
      Supplier<DefinitionCheck> createCheck) {
    return Futures.callOperation(
        () -> {
          boolean isFirstCall;
          SentRequest attempt;
          synchronized (this) {
            isFirstCall = sent == null;
            attempt = prepareRequest(batch, template, createCheck);
          }
          return attempt
              .request()
              .exceptionally(
                  failure -> {
                    forgetRequest(attempt);
                    throw Failures.translatePreparationFailure(failure);
                  })
              .thenCompose(
                  request -> {
                    long sentNanos = session.getScheduler().getNanoTime();
                    return session
                        .sendCommit(
                            request,
                            attempt.check(),
                            announcementListener,
                            entry ->
                                isFirstCall && BatchId.fromEntry(entry).equals(generateBatchId()))
                        .whenComplete(
                            (committed, failure) -> {
                              if (failure == null) {
                                recordCommit(
                                    request.getRecord().getEntry().getData(), committed, sentNanos);
                              } else {
                                recordFailure(attempt, Futures.unwrapFailure(failure));
                              }
                            });
                  });
        });
  }

  /** Calls {@code commitBatch} with the batch id under which the request has {@code members}. */
  public CompletableFuture<Committed> sendGroup(
      List<GroupedBatch> members, Function<BatchId, CompletableFuture<Committed>> commitBatch) {
    List<GroupedBatch> copy = List.copyOf(members);
    return MemberOutcomes.resolveOutcomes(
        Futures.callOperation(() -> commitBatch.apply(assignGroupBatch(copy))), session, copy);
  }

  /** A copy of a rejected request may still land, and must not pass for a later request. */
  private synchronized BatchId assignGroupBatch(List<GroupedBatch> members) {
    if (sent != null && group != null && group.members().equals(members)) {
      return group.batch();
    }
    checkModifiable();
    long byteCount = members.stream().mapToLong(GroupedBatch::getByteCount).sum();
    checkArgument(
        !members.isEmpty() && byteCount <= GroupedBatch.MAX_GROUP_BYTE_COUNT,
        "The group has %s members of %s bytes, but needs at least one, and at most %s bytes",
        members.size(),
        byteCount,
        GroupedBatch.MAX_GROUP_BYTE_COUNT);
    group =
        new Group(
            BatchId.generateBatchId(
                "group-" + upload.leaseId(),
                (group == null ? upload : lease.allocateUpload()).number()),
            members);
    return group.batch();
  }

  /** Renews the lease, and yields false if the log has closed it. */
  public CompletableFuture<Boolean> isLeaseOpen() {
    return Futures.recoverFailure(
        Failures.callTranslated(() -> lease.renewLease(RenewLease.newBuilder()))
            .thenApply(unused -> true),
        LeaseClosedException.class,
        closed -> CompletableFuture.completedFuture(false));
  }

  /** Gives up the lease. Idempotent; the future never fails. */
  public synchronized CompletableFuture<Void> close() {
    if (release == null) {
      release = lease.removeUser();
    }
    return release;
  }

  private synchronized SentRequest prepareRequest(
      BatchId batch,
      Supplier<CommitRequest.Builder> template,
      Supplier<DefinitionCheck> createCheck) {
    if (sent != null) {
      checkState(
          sent.batch().equals(batch),
          "The commit was sent as %s, so it cannot be sent as %s",
          sent.batch(),
          batch);
      return sent;
    }
    checkModifiable();
    CommitRequest.Builder request = template.get();
    if (hasAddedVectorParts) {
      request.addRequiredFeatures(FormatFeature.VECTOR_PARTS.getStoredName());
    }
    if (rowCounts != null) {
      request
          .getRecordBuilder()
          .getEntryBuilder()
          .setRowCounts(RowCountsCodec.encodeCounts(rowCounts));
    }
    if (addsPositions()) {
      request.addRequiredFeatures(FormatFeature.ADDED_POSITIONS.getStoredName());
    }
    if (group != null) {
      checkState(
          group.batch().equals(batch), "The commit is a group, so it cannot be sent as %s", batch);
      request
          .getRecordBuilder()
          .getEntryBuilder()
          .addAllMembers(Lists.transform(group.members(), GroupedBatch::toProto));
    }
    // The operation is the user's text, from which no purpose may be derived. That of a group
    // follows from its members.
    Entry.Builder labeled = request.getRecordBuilder().getEntryBuilder();
    if (purpose != null) {
      labeled.setPurpose(purpose);
    } else if (group == null && labeled.getPurposeValue() == 0) {
      labeled.setPurpose(EntryPurpose.GENERAL);
    }
    String label = operation;
    List<String> unknownPaths =
        foreignAdditions.stream()
            .flatMap(file -> Stream.ofNullable(added.findFile(file)))
            .flatMap(this::streamNewPaths)
            .filter(path -> !allocator.hasAllocated(path))
            .toList();
    CompletableFuture<CommitRequest> staged =
        new FilePresence(session)
            .checkPaths(unknownPaths, batch)
            .thenCombine(
                addFileSets(request, COMMIT_INLINE_FACTOR * maxUnstagedByteCount),
                (present, listed) -> session.labelRequest(request, batch, label));
    sent = new SentRequest(batch, createCheck.get(), staged);
    return sent;
  }

  private CompletableFuture<Void> addFileSets(
      CommitRequest.Builder request, long maxAmendedByteCount) {
    CommitRequest template = request.build();
    CompletableFuture<FileSet> additions =
        stagedAdditions != null
            ? CompletableFuture.completedFuture(stagedAdditions)
            : createSet(added, maxAmendedByteCount, files -> describeAdditions(files, template));
    return additions.thenAcceptBoth(
        createSet(removed, maxAmendedByteCount, CompletableFuture::completedFuture),
        (addedSet, removedSet) ->
            request
                .getRecordBuilder()
                .getEntryBuilder()
                .getDataBuilder()
                .setAdded(addedSet)
                .setRemoved(removedSet));
  }

  private boolean addsPositions() {
    return allowsAddedPositions && hasAddedVectors;
  }

  /** Omits the statistics of the files that get a new vector, and completes those of the others. */
  private synchronized CompletableFuture<List<DataFile>> describeAdditions(
      List<DataFile> files, CommitRequest request) {
    if (!addsPositions()
        || request.getRecord().getEntry().getData().getKind() == DataChange.Kind.RESTORE) {
      return StatisticsLoader.completeFiles(session, files, DataFile::omitsStatistics, request);
    }
    Set<DataFile> replacements = Sets.newIdentityHashSet();
    List<DataFile> described = new ArrayList<>(files);
    described.replaceAll(
        file -> {
          DataFile replaced = removed.findFile(file);
          if (replaced == null || !hasVector(file) || replaced.equals(file)) {
            return file;
          }
          DataFile replacement = StatisticsSelection.NONE.projectFile(file);
          replacements.add(replacement);
          return replacement;
        });
    return StatisticsLoader.completeFiles(
        session,
        described,
        file -> file.omitsStatistics() && !replacements.contains(file),
        request);
  }

  private CompletableFuture<FileSet> createSet(
      PendingFiles files,
      long maxAmendedByteCount,
      Function<List<DataFile>, CompletableFuture<List<DataFile>>> describeFiles) {
    return session
        .getStorageCalls()
        .callForCommit(
            () -> {
              synchronized (this) {
                return files.createSet(getMaxInlineByteCount(), maxAmendedByteCount, describeFiles);
              }
            });
  }

  /**
   * The log packs added positions, so more of them fit inline. Two sets and a group fit a record.
   */
  private long getMaxInlineByteCount() {
    long byteCount = StagedFiles.getMaxInlineByteCount(session.getParts());
    return addsPositions() ? byteCount * 7 / 2 : byteCount;
  }

  private synchronized Stream<String> streamNewPaths(DataFile addition) {
    return removed.containsPath(addition)
        ? addition.findDeletionVector().map(DeletionVector::path).stream()
        : addition.listObjectPaths().stream();
  }

  private void recordCommit(DataChange change, Committed committed, long sentNanos) {
    if (!committed.duplicate()) {
      if (change.getTransactionLeaseId() != 0) {
        lease.recordClosure();
      } else if (addsOwnFile(change)) {
        lease.recordRenewal(sentNanos);
      }
    }
    var unused = close();
  }

  /** The log renews only the leases whose uploads an entry consumes. */
  private synchronized boolean addsOwnFile(DataChange change) {
    return change.getAdded().getFileCount() > foreignAdditions.size();
  }

  private void recordFailure(SentRequest attempt, Throwable failure) {
    if (failure instanceof LeaseClosedException || failure instanceof TableDroppedException) {
      // The refusal may concern another lease, so this one is renewed for its remaining users.
      lease.retireLease();
    }
    forgetRejectedRequest(attempt, failure);
  }

  /** Only a refusal also holds for the copies that earlier calls have sent. */
  private synchronized void forgetRejectedRequest(SentRequest attempt, Throwable failure) {
    hasUnknownOutcome |= failure instanceof CommitOutcomeUnknownException;
    if (failure instanceof CommitRefusedException
        || (failure instanceof IllegalArgumentException && !hasUnknownOutcome)) {
      forgetRequest(attempt);
    }
  }

  private synchronized void forgetRequest(SentRequest attempt) {
    if (attempt.equals(sent)) {
      sent = null;
      hasUnknownOutcome = false;
    }
  }
}
