package io.tablelog.sequencer;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.util.concurrent.RateLimiter;
import io.tablelog.client.BatchGroups;
import io.tablelog.client.Catalog;
import io.tablelog.client.GroupedBatch;
import io.tablelog.client.Table;
import io.tablelog.client.internal.sequencing.BatchResponses;
import io.tablelog.core.file.Upload;
import io.tablelog.core.format.GroupMember;
import io.tablelog.core.runtime.SystemScheduler;
import io.tablelog.core.service.ServiceException;
import io.tablelog.jobs.JobResult;
import io.tablelog.protocol.BatchRequest;
import io.tablelog.protocol.BatchResponse;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Commits the batches that servers forward, for all tables of a warehouse. It trusts the principal
 * of each request. Thread-safe. Internal to Tablelog's modules.
 */
public final class SequencerService {
  private static final Logger LOG = LoggerFactory.getLogger(SequencerService.class);
  private static final Duration TABLE_IDLE_TIMEOUT = Duration.ofMinutes(20);
  private static final Duration FAILED_CALL_RETENTION = Duration.ofMinutes(10);
  private static final int MAX_FAILED_CALL_COUNT = 32_768;

  /** Bounds an uploaded batch, whose encoding may be larger than its values. */
  private static final long MAX_ENCODING_OVERHEAD_BYTE_COUNT = 16 << 20;

  /** The futures and the queue entries of a waiting batch. */
  private static final int BATCH_OVERHEAD_BYTE_COUNT = 4096;

  /** A decoded change batch has its own definition, and a vector for each column. */
  private static final int HEAP_BYTES_PER_DEFINITION_BYTE = 32;

  private static final AtomicBoolean HAS_STARTED_CODE_WARM_UP = new AtomicBoolean();

  private record TableKey(String name, long incarnation) {}

  private record CallKey(TableKey table, GroupMember member) {
    CallKey(BatchRequest request) {
      this(new TableKey(request.getTable(), request.getIncarnation()), request.getMember());
    }
  }

  private final Catalog catalog;
  private final Map<String, String> environment;
  private final Executor executor = SystemScheduler.getInstance().getUrgentExecutor();
  private final Map<TableKey, CompletableFuture<Table>> tables =
      CacheBuilder.newBuilder()
          .expireAfterAccess(TABLE_IDLE_TIMEOUT)
          .<TableKey, CompletableFuture<Table>>build()
          .asMap();
  private final Map<CallKey, CompletableFuture<BatchResponse>> pendingCalls =
      new ConcurrentHashMap<>();

  /** The calls with an attempt that ended as undecided, which their clients send again. */
  private final Cache<CallKey, Boolean> failedCalls =
      CacheBuilder.newBuilder()
          .expireAfterAccess(FAILED_CALL_RETENTION)
          .maximumSize(MAX_FAILED_CALL_COUNT)
          .build();

  private final Map<Table, AppendCombiner> combiners =
      CacheBuilder.newBuilder()
          .expireAfterAccess(TABLE_IDLE_TIMEOUT)
          .<Table, AppendCombiner>build()
          .asMap();
  private final Set<TableKey> warmingTables = ConcurrentHashMap.newKeySet();
  private final RateLimiter logLimiter = RateLimiter.create(1);

  private volatile boolean hasReceivedChanges;

  /** {@code environment} has the {@code AWS_*} variables for imported files. */
  public SequencerService(Catalog catalog, Map<String, String> environment) {
    this.catalog = catalog;
    this.environment = environment;
  }

  /** Returns the heap that {@code request} takes while it waits for its group. */
  public static long estimateHeapBytes(BatchRequest request) {
    long definitionByteCount =
        request.getKind() == BatchRequest.Kind.APPEND
            ? 0
            : ChangeBatchCodec.readDefinitionLength(request.getContent());
    return BATCH_OVERHEAD_BYTE_COUNT
        + request.getSerializedSize()
        + request.getValueByteCount()
        + HEAP_BYTES_PER_DEFINITION_BYTE * definitionByteCount;
  }

  /** Never blocks, and the future never fails. A copy of a pending request shares its outcome. */
  public CompletableFuture<BatchResponse> submitBatch(BatchRequest request) {
    TableKey tableKey = new TableKey(request.getTable(), request.getIncarnation());
    if (request.getKind() == BatchRequest.Kind.WARM_UP) {
      return warmUpTable(tableKey, request)
          .handle((unused, failure) -> declineBatch("A warm-up is not committed"));
    }
    CallKey key = new CallKey(request);
    CompletableFuture<BatchResponse> outcome =
        pendingCalls.computeIfAbsent(
            key,
            unused ->
                loadTable(tableKey)
                    .thenComposeAsync(table -> commitBatch(table, request), executor)
                    .exceptionally(failure -> reportFailure(request, failure)));
    return outcome.whenComplete((response, failure) -> pendingCalls.remove(key, outcome));
  }

  /** Returns whether {@link #submitBatch} would only join the work on an earlier copy. */
  public boolean isPending(BatchRequest request) {
    return pendingCalls.containsKey(new CallKey(request));
  }

  /**
   * Returns whether {@code request} is a change batch whose sequencer has finished a step of any
   * group after {@code sinceNanos}, which is a value of {@link System#nanoTime}. Returns false
   * after a failed attempt of {@code request}, because each retry repeats the same steps.
   */
  public boolean hasProgressSince(BatchRequest request, long sinceNanos) {
    CompletableFuture<Table> loaded =
        tables.get(new TableKey(request.getTable(), request.getIncarnation()));
    Table table = loaded == null ? null : loaded.exceptionally(failure -> null).getNow(null);
    return request.getKind() == BatchRequest.Kind.CHANGES
        && table != null
        && failedCalls.getIfPresent(new CallKey(request)) == null
        && SharedSequencers.hasProgressSince(table, sinceNanos);
  }

  private CompletableFuture<BatchResponse> commitBatch(Table table, BatchRequest request) {
    GroupedBatch member = BatchGroups.decodeMember(request.getMember());
    return switch (request.getKind()) {
      case CHANGES ->
          (request.hasContentKey()
                  ? commitUploadedChanges(table, request, member)
                  : commitChanges(table, request, member, request.getContent().toByteArray()))
              .thenApply(SequencerService::reportResult);
      case APPEND ->
          combiners
              .computeIfAbsent(table, AppendCombiner::new)
              .submitAppend(
                  AppendedRows.fromBytes(request.getContent(), request.getValueByteCount()), member)
              .thenApply(SequencerService::reportResult);
      case WARM_UP, UNRECOGNIZED -> completedFuture(declineBatch("The kind of batch is unknown"));
    };
  }

  private static BatchResponse reportResult(JobResult result) {
    return BatchResponse.newBuilder().setResult(BatchResults.encodeResult(result)).build();
  }

  private static BatchResponse declineBatch(String reason) {
    return BatchResponse.newBuilder().setDeclined(reason).build();
  }

  /** The input of a committed batch may have been deleted, so the lookup comes first. */
  private CompletableFuture<JobResult> commitUploadedChanges(
      Table table, BatchRequest request, GroupedBatch member) {
    return table
        .getAsync()
        .findDuplicate(member.getBatch(), request.getMember().getOperation())
        .thenCompose(
            original ->
                original.isPresent()
                    ? completedFuture(
                        JobResult.createResult(original.get(), List.of(), List.of(), 0))
                    : readContent(table, request)
                        .thenComposeAsync(
                            content -> commitChanges(table, request, member, content), executor));
  }

  private static CompletableFuture<byte[]> readContent(Table table, BatchRequest request) {
    String key = request.getContentKey();
    GroupMember member = request.getMember();
    checkArgument(
        Upload.parseDataKey(key)
            .filter(
                upload ->
                    upload.leaseId() == member.getLeaseId()
                        && member.getUploadNumbersList().contains(upload.number()))
            .isPresent(),
        "contentKey=%s is not in an upload of the batch",
        key);
    return checkLeaseOwner(table, member)
        .thenCompose(unused -> table.getObjectStore().headObject(key))
        .thenCompose(
            head -> {
              checkArgument(
                  head.isEmpty()
                      || head.get().byteCount()
                          <= request.getValueByteCount() + MAX_ENCODING_OVERHEAD_BYTE_COUNT,
                  "The object %s is too large for valueByteCount=%s",
                  key,
                  request.getValueByteCount());
              return table.getObjectStore().getObject(key);
            })
        .thenCompose(
            object ->
                object.isPresent()
                    ? completedFuture(object.get().bytes())
                    // If the lease has closed, the renewal says so, and the client uploads again.
                    : table
                        .getAsync()
                        .renewLease(member.getLeaseId())
                        .thenCompose(
                            unused ->
                                failedFuture(
                                    new IllegalStateException(
                                        "The sequencer's store lacks %s; check the storage endpoint"
                                            .formatted(table.getObjectStore().getLocation(key))))));
  }

  /** The log checks this only after the input has been read, and not for a direct commit. */
  private static CompletableFuture<Void> checkLeaseOwner(Table table, GroupMember member) {
    if (member.getMayUseAnyLease()) {
      return completedFuture(null);
    }
    return table
        .getAsync()
        .getLeases()
        .thenAccept(
            leases -> {
              if (leases.stream()
                  .anyMatch(
                      lease ->
                          lease.id() == member.getLeaseId()
                              && !lease.principal().isEmpty()
                              && !lease.principal().equals(member.getPrincipal()))) {
                throw new ServiceException(
                    ServiceException.Code.PERMISSION_DENIED,
                    "leaseId=%d belongs to another principal".formatted(member.getLeaseId()));
              }
            });
  }

  private CompletableFuture<JobResult> commitChanges(
      Table table, BatchRequest request, GroupedBatch member, byte[] content) {
    hasReceivedChanges = true;
    return SharedSequencers.submitBatch(
        table, environment, decodeChanges(request, content), member);
  }

  private static ChangeBatch decodeChanges(BatchRequest request, byte[] content) {
    return ChangeBatchCodec.decodeBatch(content, null, request.getValueByteCount());
  }

  private CompletableFuture<?> warmUpTable(TableKey key, BatchRequest request) {
    if (!HAS_STARTED_CODE_WARM_UP.getAndSet(true)) {
      Thread thread =
          new Thread(
              () -> CodeWarmUp.commitGroups(() -> hasReceivedChanges),
              "tablelog-sequencer-warm-up");
      thread.setDaemon(true);
      thread.start();
    }
    if (!request.hasContent() || !warmingTables.add(key)) {
      return completedFuture(null);
    }
    return loadTable(key)
        .thenComposeAsync(
            table ->
                SharedSequencers.warmUp(
                    table, environment, decodeChanges(request, request.getContent().toByteArray())),
            executor)
        .whenComplete((unused, failure) -> warmingTables.remove(key));
  }

  private CompletableFuture<Table> loadTable(TableKey key) {
    return tables.compute(
        key,
        (unused, loaded) ->
            loaded != null && !loaded.isCompletedExceptionally()
                ? loaded
                : BatchGroups.loadTable(catalog, key.name(), key.incarnation()));
  }

  private BatchResponse reportFailure(BatchRequest request, Throwable failure) {
    BatchResponse response = BatchResponses.encodeFailure(failure);
    if (response.hasUndecided()) {
      failedCalls.put(new CallKey(request), true);
    }
    if ((response.hasFailure() || response.hasUndecided()) && logLimiter.tryAcquire()) {
      LOG.atError()
          .addKeyValue("table", request.getTable())
          .setCause(failure)
          .log("A batch failed");
    }
    return response;
  }
}
