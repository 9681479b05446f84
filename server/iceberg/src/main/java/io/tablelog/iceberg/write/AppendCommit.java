package io.tablelog.iceberg.write;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.tablelog.client.BatchId;
import io.tablelog.client.internal.support.ScratchDirectory;
import io.tablelog.core.engine.TableAccess.Authorization;
import io.tablelog.core.engine.TableEngine;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.Upload;
import io.tablelog.core.format.DataChange;
import io.tablelog.core.format.Entry;
import io.tablelog.core.format.FileSet;
import io.tablelog.core.format.GroupMember;
import io.tablelog.core.format.LogRecord;
import io.tablelog.core.format.TableHeader;
import io.tablelog.core.index.FileSets;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.message.CommitResponse;
import io.tablelog.core.message.MemberRefusal;
import io.tablelog.core.message.Refusal;
import io.tablelog.core.part.PartWriter;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.core.schema.TableDefinitionCodec;
import io.tablelog.core.schema.TableProperties;
import io.tablelog.core.service.ServiceException;
import io.tablelog.core.state.StagedObject;
import io.tablelog.core.state.StagedObject.Outcome;
import io.tablelog.core.state.TableState;
import io.tablelog.iceberg.metadata.IcebergLayout;
import io.tablelog.iceberg.metadata.MetadataEncoder;
import io.tablelog.parquet.store.FileStores;
import io.tablelog.parquet.store.Transfers;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Commits one request. The entry's own batch is that of the manifest list. It has a member for each
 * new manifest and data file, and one for the client's batch id.
 *
 * <p>A refusal is committed too, under the batch of the manifest list, so no copy of a refused
 * request can land later.
 */
final class AppendCommit {
  private static final Logger LOG = LoggerFactory.getLogger(AppendCommit.class);
  static final String OPERATION = "append";
  private static final String REFUSAL_OPERATION = "refuse-append";
  private static final String DISCARD_OPERATION = "discard-repeated-batch";
  private static final int MAX_ATTEMPT_COUNT = 16;
  private static final int FILE_CONCURRENCY = 8;

  /** What all requests of a server share. */
  record Context(
      AppendCommitter committer,
      StagingLeases stagingLeases,
      CopyLeases copyLeases,
      FileStores stores,
      ScratchDirectory scratch,
      Scheduler scheduler) {}

  /** A request for the committer, and the upload of its copies. */
  private record PreparedAppend(CommitRequest.Builder request, Upload upload) {}

  private final Context context;
  private final TableEngine engine;
  private final Authorization authorization;
  private final Optional<BatchId> batchId;
  private final Optional<SparkEpoch> epoch;
  private final CommitRequirements requirements;
  private final List<StagedObject> earlierManifestLists;
  private final StagedObject manifestList;
  private TableState head;
  private int attemptCount;

  /** Blocks. */
  AppendCommit(
      Context context, TableEngine engine, Authorization authorization, AppendRequest request) {
    this.context = context;
    this.engine = engine;
    this.authorization = authorization;
    this.batchId = request.batchId();
    this.epoch = request.findEpoch();
    this.requirements = request.requirements();
    this.earlierManifestLists =
        request.listEarlierManifestLists().stream()
            .map(location -> StagingArea.parseLocation(engine.getStore(), location))
            .toList();
    this.manifestList = StagingArea.parseLocation(engine.getStore(), request.getManifestList());
    this.head = Transfers.awaitResult(engine.confirmHead());
  }

  /**
   * Completes once the request's rows are in the table. It fails with {@link
   * IllegalArgumentException} only if the request has not landed, and never will.
   *
   * @param executor runs the steps that block. The wait for a reservation occupies no thread.
   */
  CompletableFuture<Void> commitRequest(Executor executor) {
    return Futures.repeatStep(
        () ->
            CompletableFuture.completedFuture(null)
                .thenComposeAsync(unused -> startAttempt(executor), executor));
  }

  /** Yields whether another attempt is needed. */
  private CompletableFuture<Boolean> startAttempt(Executor executor) {
    checkState(
        attemptCount < MAX_ATTEMPT_COUNT,
        "The table changed during each of %s attempts",
        MAX_ATTEMPT_COUNT);
    if (attemptCount++ > 0) {
      refreshHead();
    }
    if (isDuplicate()) {
      return CompletableFuture.completedFuture(false);
    }
    return Futures.callOperation(
            () -> {
              PreparedAppend append = prepareAppend();
              return submitRequest(append.request())
                  .thenApplyAsync(response -> !isAccepted(response, append.upload()), executor);
            })
        .exceptionallyAsync(
            wrapped -> {
              Throwable failure = Futures.unwrapFailure(wrapped);
              if (failure instanceof IllegalArgumentException refusal && !isFinalRefusal(refusal)) {
                return true;
              }
              throw new CompletionException(failure);
            },
            executor);
  }

  private boolean isDuplicate() {
    Optional<String> outcome = getBatches().findOutcome(manifestList);
    if (outcome.equals(Optional.of(Outcome.APPENDED.name()))
        || outcome.equals(Optional.of(Outcome.DISCARDED.name()))) {
      return true;
    }
    if (isBatchCommitted()) {
      if (outcome.isEmpty()) {
        discardObjects();
      }
      return true;
    }
    checkArgument(
        outcome.isEmpty(),
        "This request has the outcome %s, and added no rows",
        outcome.orElse(""));
    return false;
  }

  /** Throws {@link IllegalArgumentException} if other work has committed the batch id. */
  private boolean isBatchCommitted() {
    BatchLookup batches = getBatches();
    if (epoch.isPresent()) {
      try {
        return epoch.get().isCommitted(batches);
      } catch (IllegalArgumentException refusal) {
        // Another copy of this request, and the next epoch, may have landed meanwhile.
        if (batches.hasOutcome(manifestList, Outcome.APPENDED)) {
          return true;
        }
        throw refusal;
      }
    }
    return batchId
        .flatMap(id -> Transfers.awaitResult(batches.findBatch(id.writerId(), id.batchNumber())))
        .map(original -> batches.confirmDuplicate(original, OPERATION))
        .isPresent();
  }

  /** The files of a rerun hold copies of committed rows, which a purge would otherwise leave. */
  private void discardObjects() {
    try {
      NewObjects objects = listNewObjects();
      Entry.Builder entry = createEntry(DISCARD_OPERATION, Outcome.DISCARDED);
      for (ManifestEntry file : objects.dataFiles()) {
        addMember(entry, file.object().createMember(Outcome.DISCARDED));
      }
      for (StagedObject object : objects.metadata()) {
        addMember(entry, object.createMember(Outcome.DISCARDED));
      }
      var unused = Transfers.awaitResult(submitRequest(createRequest(entry)));
    } catch (RuntimeException failure) {
      LOG.debug("Cleanup must expire the files of a repeated batch", failure);
    }
  }

  private PreparedAppend prepareAppend() {
    TableHeader header = head.getHeader();
    checkTable(header);
    requirements.checkView(() -> encodeView(header));
    epoch.ifPresent(current -> current.checkPredecessor(getBatches()));
    getStagingArea().checkReadable(manifestList);
    CompletableFuture<CommitResponse> renewal =
        context.stagingLeases().renewLease(engine.getName(), manifestList.leaseId());
    NewObjects objects = listNewObjects();
    objects.checkRepeatedFiles(getBatches());
    checkArgument(
        batchId.isEmpty() || !objects.hasOnlyRepeatedFiles(),
        "The new batch id names only files whose names have been appended, and a name commits only once; if these files have other rows, upload them under new names");
    Upload upload = context.copyLeases().allocateUpload(engine.getName(), header.getIncarnation());
    var copier =
        new StagedFileCopier(
            TableDefinitionCodec.decodeDefinition(header.getDefinition()),
            engine.getStore(),
            context.stores(),
            context.scratch().getPath());
    List<DataFile> copies =
        Transfers.runOnThreads(
                objects.dataFiles(),
                FILE_CONCURRENCY,
                file -> copier.copyFile(file, upload, context.scheduler().createUniqueId()))
            .stream()
            .filter(file -> file.getPhysicalRowCount() > 0)
            .sorted()
            .toList();
    FileSet added =
        Transfers.awaitResult(
            FileSets.stageFiles(copies, new PartWriter(engine.getParts(), upload)));
    // If the lease is closed, the members of its files are refused too.
    var unused = Transfers.awaitResult(renewal);
    return new PreparedAppend(
        createRequest(createAppend(objects, added))
            .setRequiredDefinitionVersion(header.getDefinitionVersion()),
        upload);
  }

  /** Returns false if another request has changed what this one must commit. */
  private boolean isAccepted(CommitResponse response, Upload upload) {
    if (response.hasAccepted()) {
      return true;
    }
    switch (response.getRefusal().getReason()) {
      case LEASE_CLOSED ->
          context.copyLeases().discardLease(engine.getName(), manifestList.incarnation(), upload);
      case MEMBERS_REFUSED -> checkMembers(response.getRefusal());
      case DEFINITION_CHANGED, SOURCE_MISMATCH -> {}
      default -> throw new IllegalArgumentException(response.getRefusal().getMessage());
    }
    return false;
  }

  /** The next attempt finds every other reason of a member in the log. */
  private static void checkMembers(Refusal refusal) {
    for (MemberRefusal member : refusal.getMembersList()) {
      checkArgument(!member.hasInvalid(), "%s", member.getInvalid());
      checkState(!member.hasDenied(), "%s", member.getDenied());
    }
  }

  private void checkTable(TableHeader header) {
    checkArgument(hasSameIncarnation(), "The table has been dropped or replaced");
    checkArgument(
        !header.hasFence(),
        "The table's replica %s has been promoted, and replaces it; write to that warehouse",
        header.getFence().getReplicaLocation());
    checkArgument(
        !header.getDefinition().hasPrimaryKey(),
        "The table has a primary key, which a blind append could repeat; upsert through Tablelog's connectors");
    checkArgument(
        batchId.isPresent() || !TableProperties.requiresBatchId(header.getDefinition()),
        "The table has %s=true; set the snapshot properties %s and %s",
        TableProperties.REQUIRE_BATCH_ID,
        AppendRequest.WRITER_ID,
        AppendRequest.BATCH);
  }

  /** The request requires the definition version of {@code header}, which determines the view. */
  private byte[] encodeView(TableHeader header) {
    return MetadataEncoder.encodeWriteOnlyTable(
        new IcebergLayout(
            TableDefinitionCodec.decodeDefinition(header.getDefinition()), engine.getStore(), 2),
        header,
        StagedObject.getDirectory(manifestList.leaseId(), header.getIncarnation()),
        context.scheduler().createUniqueId(),
        List.of());
  }

  /** Commits {@code refusal}, unless the request's rows have landed since the attempt began. */
  private boolean isFinalRefusal(IllegalArgumentException refusal) {
    refreshHead();
    if (refusal instanceof MissingObjectException missing
        && getBatches().findOutcome(missing.getObject()).isPresent()) {
      return false;
    }
    // Nothing lands in an incarnation that has ended, or after a fence.
    if (hasSameIncarnation() && !head.getHeader().hasFence() && !isBatchCommitted()) {
      CommitResponse response;
      try {
        response =
            Transfers.awaitResult(
                submitRequest(createRequest(createEntry(REFUSAL_OPERATION, Outcome.REFUSED))));
      } catch (IllegalArgumentException failure) {
        throw new IllegalStateException("Cannot commit the refusal: " + refusal, failure);
      }
      refreshHead();
      if (!response.hasAccepted()) {
        return false;
      }
    }
    return !getBatches().hasOutcome(manifestList, Outcome.APPENDED) && !isBatchCommitted();
  }

  private NewObjects listNewObjects() {
    return NewObjects.listObjects(
        getStagingArea(), getBatches(), manifestList, earlierManifestLists);
  }

  private Entry.Builder createAppend(NewObjects objects, FileSet added) {
    Entry.Builder entry =
        createEntry(OPERATION, Outcome.APPENDED).setData(DataChange.newBuilder().setAdded(added));
    if (batchId.isPresent()) {
      addMember(
          entry,
          GroupMember.newBuilder()
              .setWriterId(batchId.get().writerId())
              .setBatchNumber(batchId.get().batchNumber()));
    }
    for (ManifestEntry file : objects.dataFiles()) {
      addMember(
          entry,
          file.object().createMember(Outcome.APPENDED).setRequestId(file.computeFingerprint()));
    }
    for (StagedObject object : objects.metadata()) {
      addMember(entry, object.createMember(Outcome.APPENDED));
    }
    // The history shows the rows under the client's batch id, if there is one.
    if (added.getFileCount() > 0) {
      entry.getMembersBuilder(0).setAppendedRowCount(added.getRowCount());
    }
    return entry;
  }

  private Entry.Builder createEntry(String operation, Outcome outcome) {
    return Entry.newBuilder()
        .setOperation(operation)
        .setPrincipal(getPrincipal())
        .setBatch(manifestList.getBatchKey())
        .setSourceId(outcome.name())
        .setData(DataChange.getDefaultInstance());
  }

  private void addMember(Entry.Builder entry, GroupMember.Builder member) {
    entry.addMembers(
        member
            .setOperation(entry.getOperation())
            .setPrincipal(getPrincipal())
            .setAuthorizedName(authorization.name()));
  }

  private static CommitRequest.Builder createRequest(Entry.Builder entry) {
    return CommitRequest.newBuilder().setRecord(LogRecord.newBuilder().setEntry(entry));
  }

  /** Repeats {@code request} for as long as the committer delays it. */
  private CompletableFuture<CommitResponse> submitRequest(CommitRequest.Builder request) {
    CommitRequest built = request.setTable(engine.getName()).build();
    AtomicReference<CommitResponse> last = new AtomicReference<>();
    return Futures.repeatStep(
            () ->
                context
                    .committer()
                    .submitCommit(built)
                    .thenCompose(
                        response -> {
                          last.set(response);
                          return response.hasRetryAfterMs()
                              ? context
                                  .scheduler()
                                  .completeAfter(Duration.ofMillis(response.getRetryAfterMs()))
                                  .thenApply(unused -> true)
                              : CompletableFuture.completedFuture(false);
                        }))
        .thenApply(unused -> requireNonNull(last.get()))
        .exceptionallyCompose(
            wrapped ->
                CompletableFuture.failedFuture(
                    Futures.unwrapFailure(wrapped) instanceof ServiceException failure
                            && failure.getCode() == ServiceException.Code.INVALID_REQUEST
                        ? new IllegalArgumentException(failure.getMessage(), failure)
                        : wrapped));
  }

  private BatchLookup getBatches() {
    return new BatchLookup(engine, head, manifestList.incarnation());
  }

  private boolean hasSameIncarnation() {
    return head.getHeader().hasDefinition()
        && head.getHeader().getIncarnation() == manifestList.incarnation();
  }

  private void refreshHead() {
    head = Transfers.awaitResult(engine.confirmHead());
  }

  private StagingArea getStagingArea() {
    return new StagingArea(engine.getStore(), head, getPrincipal());
  }

  private String getPrincipal() {
    return authorization.caller().principal();
  }
}
