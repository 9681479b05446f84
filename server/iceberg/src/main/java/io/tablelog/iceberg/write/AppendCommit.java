package io.tablelog.iceberg.write;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Iterables;
import io.tablelog.client.BatchGroups;
import io.tablelog.client.BatchId;
import io.tablelog.client.OperationMismatchException;
import io.tablelog.core.engine.TableAccess.Authorization;
import io.tablelog.core.engine.TableEngine;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.FileList;
import io.tablelog.core.file.Upload;
import io.tablelog.core.format.BatchKey;
import io.tablelog.core.format.BatchRecord;
import io.tablelog.core.format.DataChange;
import io.tablelog.core.format.Entry;
import io.tablelog.core.format.GroupMember;
import io.tablelog.core.format.LogRecord;
import io.tablelog.core.format.TableHeader;
import io.tablelog.core.index.FileSets;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.message.CommitResponse;
import io.tablelog.core.message.MemberRefusal;
import io.tablelog.core.message.ReadRequest;
import io.tablelog.core.message.ReadResponse;
import io.tablelog.core.message.Refusal;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.core.schema.TableDefinitionCodec;
import io.tablelog.core.schema.TableProperties;
import io.tablelog.core.service.ServiceException;
import io.tablelog.core.state.StagedObject;
import io.tablelog.core.state.StagedObject.Outcome;
import io.tablelog.core.state.TableState;
import io.tablelog.parquet.store.FileStores;
import io.tablelog.parquet.store.ScratchDirectory;
import io.tablelog.parquet.store.Transfers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Commits one request, and blocks. The entry's own batch is that of the manifest list. It has a
 * member for each new manifest and data file, and one for the client's batch id.
 *
 * <p>A refusal is committed too, under the batch of the manifest list, so no copy of a refused
 * request can land later.
 */
final class AppendCommit {
  private static final Logger LOG = LoggerFactory.getLogger(AppendCommit.class);
  private static final String OPERATION = "append";
  private static final String REFUSAL_OPERATION = "refuse-append";
  private static final String DISCARD_OPERATION = "discard-repeated-batch";
  private static final int MAX_ATTEMPT_COUNT = 16;
  private static final int FILE_CONCURRENCY = 8;
  private static final int LOOKUP_CONCURRENCY = 64;

  /** What all requests of a server share. */
  record Context(
      AppendCommitter committer,
      StagingLeases stagingLeases,
      CopyLeases copyLeases,
      FileStores stores,
      ScratchDirectory scratch,
      Scheduler scheduler) {}

  /** The objects of a request that no earlier request has appended. */
  private record NewObjects(
      List<StagedObject> manifests,
      List<StagedObject> dataFiles,
      Map<StagedObject, Set<Integer>> partitionColumnIds) {}

  private final Context context;
  private final TableEngine engine;
  private final Authorization authorization;
  private final Optional<BatchId> batchId;
  private final Optional<BatchId> previousEpoch;
  private final StagedObject manifestList;
  private TableState head;

  AppendCommit(
      Context context, TableEngine engine, Authorization authorization, AppendRequest request) {
    this.context = context;
    this.engine = engine;
    this.authorization = authorization;
    this.batchId = request.batchId();
    this.previousEpoch = request.findPreviousEpoch();
    this.manifestList = StagingArea.parseLocation(engine.getStore(), request.getManifestList());
    this.head = Transfers.awaitResult(engine.confirmHead());
  }

  /**
   * Returns once the request's rows are in the table.
   *
   * @throws IllegalArgumentException only if the request has not landed, and never will
   */
  void commitRequest() {
    for (int attemptCount = 0; attemptCount < MAX_ATTEMPT_COUNT; attemptCount++) {
      if (isDuplicate()) {
        return;
      }
      try {
        if (tryCommit()) {
          return;
        }
      } catch (IllegalArgumentException refusal) {
        if (isFinalRefusal(refusal)) {
          throw refusal;
        }
      }
      refreshHead();
    }
    throw new IllegalStateException(
        "The table changed during each of " + MAX_ATTEMPT_COUNT + " attempts");
  }

  private boolean isDuplicate() {
    Optional<String> outcome = Transfers.awaitResult(findOutcome(manifestList.getBatchKey()));
    if (outcome.equals(Optional.of(Outcome.APPENDED.name()))) {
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

  /** Throws {@link IllegalArgumentException} if another operation has committed the batch id. */
  private boolean isBatchCommitted() {
    Optional<BatchRecord> original =
        batchId.flatMap(id -> Transfers.awaitResult(findBatch(createBatchKey(id))));
    if (original.isEmpty()) {
      return false;
    }
    try {
      var unused =
          Transfers.awaitResult(
              BatchGroups.confirmDuplicate(
                  engine,
                  engine.getName(),
                  batchId.orElseThrow(),
                  OPERATION,
                  original.get().getVersion()));
    } catch (OperationMismatchException mismatch) {
      throw new IllegalArgumentException(mismatch.getMessage(), mismatch);
    }
    return true;
  }

  /** The files of a rerun hold copies of committed rows, which a purge would otherwise leave. */
  private void discardObjects() {
    try {
      NewObjects objects = listNewObjects();
      Entry.Builder entry = createEntry(DISCARD_OPERATION, Outcome.DISCARDED);
      for (StagedObject object : Iterables.concat(objects.manifests(), objects.dataFiles())) {
        addMember(entry, object.createMember(Outcome.DISCARDED));
      }
      var unused = sendRequest(createRequest(entry));
    } catch (RuntimeException failure) {
      LOG.debug("Cleanup must expire the files of a repeated batch", failure);
    }
  }

  /** Returns false if another request has changed what this one must commit. */
  private boolean tryCommit() {
    TableHeader header = head.getHeader();
    checkTable(header);
    if (!header.getPromotionId().isEmpty()) {
      previousEpoch.ifPresent(this::checkCommitted);
    }
    getStagingArea().checkLease(manifestList);
    CompletableFuture<CommitResponse> renewal =
        context.stagingLeases().renewLease(engine.getName(), manifestList.leaseId());
    NewObjects objects = listNewObjects();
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
            file ->
                copier.copyFile(
                    file.key(),
                    objects.partitionColumnIds().getOrDefault(file, Set.of()),
                    upload,
                    context.scheduler().createUniqueId()));
    // If the lease is closed, the commit is refused too.
    var unused = Transfers.awaitResult(renewal);
    CommitResponse response =
        sendRequest(
            createRequest(createAppend(objects, copies))
                .setRequiredDefinitionVersion(header.getDefinitionVersion()));
    if (response.hasAccepted()) {
      return true;
    }
    switch (response.getRefusal().getReason()) {
      case LEASE_CLOSED ->
          context.copyLeases().discardLease(engine.getName(), header.getIncarnation(), upload);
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

  /** A stream's checkpoint can be ahead of a replica that was promoted without a fence. */
  private void checkCommitted(BatchId epoch) {
    checkArgument(
        Transfers.awaitResult(findBatch(createBatchKey(epoch))).isPresent(),
        "The table is a promoted replica, and lacks epoch %s of writerId=%s; rewind the stream's checkpoint to the batch after the one that `tablelog writers` shows",
        epoch.batchNumber(),
        epoch.writerId());
  }

  /** Commits {@code refusal}, unless the request's rows have landed since the attempt began. */
  private boolean isFinalRefusal(IllegalArgumentException refusal) {
    refreshHead();
    if (refusal instanceof MissingObjectException missing
        && Transfers.awaitResult(findOutcome(missing.getObject().getBatchKey())).isPresent()) {
      return false;
    }
    // Nothing lands in an incarnation that has ended, or after a fence.
    if (hasSameIncarnation() && !head.getHeader().hasFence() && !isBatchCommitted()) {
      CommitResponse response;
      try {
        response = sendRequest(createRequest(createEntry(REFUSAL_OPERATION, Outcome.REFUSED)));
      } catch (IllegalArgumentException failure) {
        throw new IllegalStateException("Cannot commit the refusal: " + refusal, failure);
      }
      refreshHead();
      if (!response.hasAccepted()) {
        return false;
      }
    }
    return !Transfers.awaitResult(findOutcome(manifestList.getBatchKey()))
            .equals(Optional.of(Outcome.APPENDED.name()))
        && !isBatchCommitted();
  }

  private NewObjects listNewObjects() {
    StagingArea staging = getStagingArea();
    List<StagedObject> manifests = selectNewObjects(staging.listManifests(manifestList));
    Map<StagedObject, Set<Integer>> dataFiles = new LinkedHashMap<>();
    for (StagedObject manifest : manifests) {
      dataFiles.putAll(staging.listDataFiles(manifest));
      StagingArea.checkFileCount(dataFiles.size());
    }
    return new NewObjects(manifests, selectNewObjects(List.copyOf(dataFiles.keySet())), dataFiles);
  }

  /** Looks up each object before any check, so an appended one need not exist or have a lease. */
  private List<StagedObject> selectNewObjects(List<StagedObject> objects) {
    List<Optional<String>> outcomes =
        Transfers.runConcurrently(
            objects, LOOKUP_CONCURRENCY, object -> findOutcome(object.getBatchKey()));
    List<StagedObject> newObjects = new ArrayList<>();
    for (int index = 0; index < objects.size(); index++) {
      StagedObject object = objects.get(index);
      if (outcomes.get(index).isEmpty()) {
        getStagingArea().checkLease(object);
        newObjects.add(object);
      } else {
        checkArgument(
            outcomes.get(index).get().equals(Outcome.APPENDED.name()),
            "%s has the outcome %s, and can no longer commit; write it again",
            engine.getStore().getLocation(object.key()),
            outcomes.get(index).get());
      }
    }
    return newObjects;
  }

  private Entry.Builder createAppend(NewObjects objects, List<DataFile> copies) {
    List<DataFile> added =
        copies.stream().filter(file -> file.getPhysicalRowCount() > 0).sorted().toList();
    Entry.Builder entry =
        createEntry(OPERATION, Outcome.APPENDED)
            .setData(DataChange.newBuilder().setAdded(FileSets.createInline(FileList.of(added))));
    if (batchId.isPresent()) {
      addMember(
          entry,
          GroupMember.newBuilder()
              .setWriterId(batchId.get().writerId())
              .setBatchNumber(batchId.get().batchNumber()));
    }
    for (StagedObject object : Iterables.concat(objects.dataFiles(), objects.manifests())) {
      addMember(entry, object.createMember(Outcome.APPENDED));
    }
    // The history shows the rows under the client's batch id, if there is one.
    if (!added.isEmpty()) {
      entry.getMembersBuilder(0).setAppendedRowCount(entry.getData().getAdded().getRowCount());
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

  private CommitResponse sendRequest(CommitRequest.Builder request) {
    request.setTable(engine.getName());
    while (true) {
      CommitResponse response;
      try {
        response = Transfers.awaitResult(context.committer().submitCommit(request.build()));
      } catch (ServiceException failure) {
        if (failure.getCode() == ServiceException.Code.INVALID_REQUEST) {
          throw new IllegalArgumentException(failure.getMessage(), failure);
        }
        throw failure;
      }
      if (!response.hasRetryAfterMs()) {
        return response;
      }
      Transfers.awaitResult(
          context.scheduler().completeAfter(Duration.ofMillis(response.getRetryAfterMs())));
    }
  }

  private CompletableFuture<Optional<String>> findOutcome(BatchKey key) {
    return findBatch(key).thenApply(batch -> batch.map(BatchRecord::getSourceId));
  }

  /** Yields a committed batch, from a state at least as new as {@link #head}. */
  private CompletableFuture<Optional<BatchRecord>> findBatch(BatchKey key) {
    return engine
        .readSnapshot(
            ReadRequest.newBuilder()
                .setTable(engine.getName())
                .setMinimumVersion(head.getVersion())
                .setMaxStalenessMs(Duration.ofMinutes(1).toMillis())
                .setKnownDefinitionVersion(head.getHeader().getDefinitionVersion())
                .setBatch(key)
                .build())
        .thenApply(
            response ->
                Optional.of(response).filter(ReadResponse::hasBatch).map(ReadResponse::getBatch));
  }

  private BatchKey createBatchKey(BatchId id) {
    return BatchKey.newBuilder()
        .setIncarnation(manifestList.incarnation())
        .setWriterId(id.writerId())
        .setBatchNumber(id.batchNumber())
        .build();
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
