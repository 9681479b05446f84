package io.tablelog.client;

import io.tablelog.client.internal.Internal;
import io.tablelog.client.internal.session.BatchHistory;
import io.tablelog.client.internal.session.TableSession;
import io.tablelog.client.internal.session.WriterListing;
import io.tablelog.client.internal.support.Blocking;
import io.tablelog.client.internal.support.Failures;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.format.GroupMember;
import io.tablelog.core.message.ReadRequest;
import io.tablelog.core.message.ReadResponse;
import io.tablelog.core.message.TimestampedEntry;
import io.tablelog.core.service.TableNames;
import io.tablelog.core.service.TableService;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The calls for groups of batches that need no transaction. */
@Internal
public final class BatchGroups {
  private BatchGroups() {}

  /** Returns an id for a batch without one. {@code uniqueName} belongs to one table handle. */
  public static BatchId generateBatchId(String uniqueName, long batchNumber) {
    return BatchId.generateBatchId(uniqueName, batchNumber);
  }

  /** Loads the table that a client's batch names, or fails if it has been dropped. */
  public static CompletableFuture<Table> loadTable(Catalog catalog, String name, long incarnation) {
    return catalog
        .getAsync()
        .loadTable(TableNames.referToDirectory(name))
        .thenApply(
            table -> {
              if (table.getIncarnation() != incarnation) {
                throw table.getSession().createDroppedException();
              }
              return new Table(table, catalog);
            });
  }

  /** Looks for a batch in a version that a server has in memory, so it may miss a recent commit. */
  public static CompletableFuture<Optional<Committed>> findKnownDuplicate(
      Table table, GroupedBatch member) {
    return Failures.callTranslated(
        () ->
            new BatchHistory(table.getAsync().getSession())
                .findDuplicate(
                    TableSession.selectAtLeast(0),
                    member.getBatch(),
                    member.toProto().getOperation()));
  }

  /**
   * Fails with {@link OperationMismatchException} unless {@code operation} committed {@code batch}
   * in {@code version}.
   */
  public static CompletableFuture<Committed> confirmDuplicate(
      TableService service, String table, BatchId batch, String operation, long version) {
    return BatchHistory.confirmDuplicate(service, table, batch, operation, version, entry -> false);
  }

  /** Yields the entry of {@code version}, which may be redacted. */
  public static CompletableFuture<TimestampedEntry> readEntry(
      TableService service, String table, long version) {
    return BatchHistory.readEntry(service, table, version);
  }

  /** Like {@link Table#listWriterIds}, for a caller that sends its own read requests. */
  public static CompletableFuture<List<String>> listWriterIds(
      Function<ReadRequest.Builder, CompletableFuture<ReadResponse>> sendRead,
      String table,
      long incarnation) {
    return new WriterListing(sendRead, table, incarnation).listWriterIds("");
  }

  /** Validates and returns the member that a request to a sequencer describes. */
  public static GroupedBatch decodeMember(GroupMember member) {
    return GroupedBatch.fromProto(member);
  }

  /** Withdraws files of {@code append}, such as those of a group that was refused. */
  public static void cancelAdditions(Append append, Collection<DataFile> files) {
    append.cancelAdditions(files);
  }

  /** Waits for a batch's outcome. An interrupt throws {@link CommitOutcomeUnknownException}. */
  public static <T> T awaitCommit(CompletableFuture<T> outcome) {
    return Blocking.awaitCommit(outcome);
  }

  /**
   * Maps a batch's failure to a public exception. An outage becomes an unknown outcome, because an
   * earlier call may have sent the batch.
   */
  public static <T> CompletableFuture<T> translateFailure(Throwable failure) {
    RuntimeException translated = Failures.translateFailure(failure);
    return CompletableFuture.failedFuture(
        translated instanceof TableUnavailableException
            ? Failures.createUnknownOutcome(translated)
            : translated);
  }

  /** Like {@link AsyncTransaction#commitGroup}, but it needs no lease of its own. */
  public static CompletableFuture<Committed> commitAppend(
      Append append, List<GroupedBatch> members) {
    return append.commitGroup(members);
  }
}
