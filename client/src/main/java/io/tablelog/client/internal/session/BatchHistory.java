package io.tablelog.client.internal.session;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Lists;
import io.tablelog.client.BatchId;
import io.tablelog.client.Committed;
import io.tablelog.client.CommittedBatch;
import io.tablelog.client.OperationMismatchException;
import io.tablelog.client.WriterInfo;
import io.tablelog.client.internal.support.Failures;
import io.tablelog.core.batch.SourceIds;
import io.tablelog.core.format.BatchRecord;
import io.tablelog.core.format.Entry;
import io.tablelog.core.format.GroupMember;
import io.tablelog.core.log.LogRedaction;
import io.tablelog.core.message.ChangesRequest;
import io.tablelog.core.message.ReadRequest;
import io.tablelog.core.message.ReadResponse;
import io.tablelog.core.message.Refusal;
import io.tablelog.core.message.TimestampedEntry;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.service.TableService;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Looks up committed batches, and decides whether a request is a retry: it is if it has the writer
 * id, batch number, source id and operation of a commit. The commit loop compares the first three.
 * The operation is only in the original log entry, which is never deleted, so the client compares
 * it afterwards.
 */
public final class BatchHistory {
  private static final Logger LOGGER = LoggerFactory.getLogger(BatchHistory.class);
  private static final int LOOKUP_CONCURRENCY = 32;

  private final TableSession session;

  public BatchHistory(TableSession session) {
    this.session = session;
  }

  public CompletableFuture<Optional<CommittedBatch>> findBatch(BatchId batch) {
    return lookUpBatch(batch)
        .thenApply(
            response ->
                response.hasBatch()
                    ? Optional.of(
                        new CommittedBatch(
                            batch.withSourceId(response.getBatch().getSourceId()),
                            response.getBatch().getVersion()))
                    : Optional.empty());
  }

  public CompletableFuture<Optional<CommittedBatch>> findLastBatch(String writerId) {
    return lookUpBatch(BatchId.of(writerId, 0))
        .thenCompose(
            response -> {
              checkState(
                  response.hasMaximumBatchNumber(),
                  "The server of table %s cannot look up the last batch of writerId=%s; upgrade the servers before their clients",
                  session.getName(),
                  writerId);
              return response.getMaximumBatchNumber() < 0
                  ? completedFuture(Optional.empty())
                  : findBatch(BatchId.of(writerId, response.getMaximumBatchNumber()));
            });
  }

  public CompletableFuture<Instant> readCommitTime(CommittedBatch commit) {
    return readEntry(session.getService(), session.getDirectory(), commit.version())
        .thenApply(entry -> Instant.ofEpochMilli(entry.getTimestampMs()));
  }

  public static CompletableFuture<TimestampedEntry> readEntry(
      TableService service, String table, long version) {
    return service
        .readChanges(
            ChangesRequest.newBuilder()
                .setTable(table)
                .setAfterVersion(version - 1)
                .setThroughVersion(version)
                .setAcceptsRedacted(true)
                .build())
        .thenApply(page -> page.getEntries(0));
  }

  public CompletableFuture<List<String>> listWriterIds(String prefix) {
    return new WriterListing(session::sendRead, session.getName(), session.getIncarnation())
        .listWriterIds(prefix);
  }

  public CompletableFuture<List<WriterInfo>> listWriters() {
    return listWriterIds("")
        .thenCompose(
            writerIds ->
                Futures.mapConcurrently(
                    Lists.reverse(writerIds),
                    LOOKUP_CONCURRENCY,
                    writerId -> findLastBatch(writerId).thenApply(Optional::orElseThrow)))
        .thenCompose(this::describeWriters);
  }

  /** Reads each version once, because a group's entry grows with the number of its writers. */
  private CompletableFuture<List<WriterInfo>> describeWriters(List<CommittedBatch> lastBatches) {
    Map<Long, CommittedBatch> batchesByVersion = new TreeMap<>();
    lastBatches.forEach(batch -> batchesByVersion.put(batch.version(), batch));
    return Futures.mapConcurrently(
            List.copyOf(batchesByVersion.values()),
            LOOKUP_CONCURRENCY,
            batch -> readCommitTime(batch).thenApply(time -> Map.entry(batch.version(), time)))
        .thenApply(ImmutableMap::copyOf)
        .thenApply(
            times ->
                lastBatches.stream()
                    .map(batch -> new WriterInfo(batch, requireNonNull(times.get(batch.version()))))
                    .toList());
  }

  public CompletableFuture<Optional<Committed>> findDuplicate(BatchId batch, String operation) {
    return findDuplicate(ReadRequest.newBuilder(), batch, operation);
  }

  /** Searches the version that {@code selection} names. */
  public CompletableFuture<Optional<Committed>> findDuplicate(
      ReadRequest.Builder selection, BatchId batch, String operation) {
    return lookUpBatch(selection, batch)
        .thenCompose(
            response ->
                findDuplicate(
                    session.getService(), session.getDirectory(), response, batch, operation));
  }

  /** Applies the retry rule to {@code response}, which answers a lookup of {@code batch}. */
  public static CompletableFuture<Optional<Committed>> findDuplicate(
      TableService service, String table, ReadResponse response, BatchId batch, String operation) {
    if (!response.hasBatch()) {
      return completedFuture(Optional.empty());
    }
    BatchRecord original = response.getBatch();
    Optional<Refusal> mismatch = SourceIds.findMismatch(original, batch.sourceId());
    if (mismatch.isPresent()) {
      throw Failures.translateRefusal(mismatch.get());
    }
    return confirmDuplicate(service, table, batch, operation, original.getVersion(), entry -> false)
        .thenApply(Optional::of);
  }

  private CompletableFuture<ReadResponse> lookUpBatch(BatchId batch) {
    return lookUpBatch(ReadRequest.newBuilder(), batch);
  }

  private CompletableFuture<ReadResponse> lookUpBatch(
      ReadRequest.Builder selection, BatchId batch) {
    return session.sendRead(selection.setBatch(batch.toKey(session.getIncarnation())));
  }

  /**
   * Returns the duplicate of {@code batch} in {@code version}, unless its operation differs.
   *
   * @param isOwnEntry recognizes the entry of a resent request, which is no duplicate to its
   *     caller. For a generated batch id, it gets only the batch key.
   */
  public static CompletableFuture<Committed> confirmDuplicate(
      TableService service,
      String table,
      BatchId batch,
      String operation,
      long version,
      Predicate<Entry> isOwnEntry) {
    if (batch.isGenerated()) {
      Entry key = Entry.newBuilder().setBatch(batch.toKey(TableSession.NO_INCARNATION)).build();
      return completedFuture(new Committed(version, !isOwnEntry.test(key)));
    }
    return readEntry(service, table, version)
        .thenCompose(
            timestamped -> {
              Entry entry = timestamped.getEntry();
              if (entry.getData().hasSource()) {
                // The source had the batch. Its operation is unknown, and no restore can undo it.
                return completedFuture(new Committed(version, true));
              }
              // The files of a creation follow its create entry.
              long dataVersion = entry.hasCreate() ? version + 1 : version;
              GroupMember original =
                  listBatches(entry).stream()
                      .filter(
                          member ->
                              member.getBatchNumber() == batch.batchNumber()
                                  && member.getWriterId().equals(batch.writerId()))
                      .findFirst()
                      .orElseThrow();
              checkOperation(batch, operation, original.getOperation(), dataVersion);
              return isOwnEntry.test(entry)
                  ? completedFuture(new Committed(dataVersion, false))
                  : RestoreHistory.findUndoingRestore(service, table, dataVersion)
                      .thenApply(restore -> describeDuplicate(table, batch, dataVersion, restore));
            });
  }

  /** Returns the entry's own batch in the form of a member, followed by its members. */
  public static List<GroupMember> listBatches(Entry entry) {
    GroupMember own =
        GroupMember.newBuilder()
            .setWriterId(entry.getBatch().getWriterId())
            .setBatchNumber(entry.getBatch().getBatchNumber())
            .setSourceId(entry.getSourceId())
            .setOperation(entry.getOperation())
            .build();
    return Stream.concat(Stream.of(own), entry.getMembersList().stream()).toList();
  }

  public static void checkOperation(
      BatchId batch, String operation, String original, long version) {
    if (!LogRedaction.removeComment(original).equals(LogRedaction.removeComment(operation))) {
      throw new OperationMismatchException(
          "Batch %s of writerId=%s was committed as version %s by operation=%s, not operation=%s; nothing was committed. Give each operation its own writer id or batch number"
              .formatted(batch.batchNumber(), batch.writerId(), version, original, operation),
          version);
    }
  }

  /** {@code restore} is the version that undid the batch, if any. */
  public static Committed describeDuplicate(
      String table, BatchId batch, long version, OptionalLong restore) {
    if (restore.isPresent()) {
      LOGGER.warn(
          "Batch {} of writerId={} is a duplicate, but the restore in version {} of table {} undid it; restore version {}, or use a new batch number, for an import with its rewrite option",
          batch.batchNumber(),
          batch.writerId(),
          restore.getAsLong(),
          table,
          version);
    }
    return new Committed(version, true, restore.isPresent());
  }
}
