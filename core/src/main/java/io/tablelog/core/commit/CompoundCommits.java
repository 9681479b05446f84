package io.tablelog.core.commit;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.core.format.BatchKey;
import io.tablelog.core.format.DropTable;
import io.tablelog.core.format.Entry;
import io.tablelog.core.format.KeepLease;
import io.tablelog.core.format.LogRecord;
import io.tablelog.core.format.TableHeader;
import io.tablelog.core.log.LogFile;
import io.tablelog.core.log.LogReader;
import io.tablelog.core.log.LogSearch;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.message.Creation;
import io.tablelog.core.service.ServiceException;
import io.tablelog.core.state.MigrationSources;
import io.tablelog.core.state.TableState;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Expands a request that changes the definition together with the files into ordinary records. They
 * share one log object, so the versions between them are never the head.
 */
public final class CompoundCommits {
  private CompoundCommits() {}

  /**
   * Returns the records to log for an accepted request, in order and without versions.
   *
   * @param record the request's record, with the uploads that it consumes
   * @param headVersion the version that the first entry follows
   */
  static List<LogRecord> listRecords(CommitRequest request, LogRecord record, long headVersion) {
    return switch (request.getDefinitionChangeCase()) {
      case CREATION -> listCreation(request.getCreation(), record.getEntry(), headVersion);
      case ALTERATION ->
          List.of(
              wrapEntry(
                  deriveEntry(record.getEntry(), getReadIncarnation(request))
                      .setAlter(request.getAlteration())),
              record);
      case DEFINITIONCHANGE_NOT_SET -> List.of(record);
    };
  }

  /**
   * Fails with VERSION_UNAVAILABLE if {@code target} is the version between the create entry and
   * the data entry of one request. It has no files, although the table was never empty.
   */
  public static CompletableFuture<Void> requireComplete(
      TableHeader target, TableState head, LogReader log) {
    long version = target.getVersion();
    if (MigrationSources.isLoading(target) && !MigrationSources.isLoading(head.getHeader())) {
      throw new ServiceException(
          ServiceException.Code.VERSION_UNAVAILABLE,
          "version=%d is not available, because its migration had not added all files yet"
              .formatted(version));
    }
    if (version != target.getIncarnation()) {
      return completedFuture(null);
    }
    return isCreatedWithRows(version, head, log)
        .thenAccept(
            createdWithRows -> {
              if (createdWithRows) {
                throw new ServiceException(
                    ServiceException.Code.VERSION_UNAVAILABLE,
                    "version=%d is not available, because the table was created together with its rows; read version %d"
                        .formatted(version, version + 1));
              }
            });
  }

  /**
   * Yields whether one request wrote the create entry of {@code incarnation} and the next entry.
   */
  public static CompletableFuture<Boolean> isCreatedWithRows(
      long incarnation, TableState head, LogReader log) {
    if (incarnation == 0 || incarnation == head.getVersion()) {
      return completedFuture(false);
    }
    LogFile first = log.findCached(1);
    CompletableFuture<LogFile> creation =
        first != null && first.body().getVersion() >= incarnation
            ? completedFuture(first)
            : LogSearch.findVersion(log, head.getSequence(), incarnation)
                .thenCompose(log::readFile);
    return creation.thenApply(
        file -> {
          List<BatchKey> keys =
              file.getEntries().stream()
                  .filter(
                      entry ->
                          entry.getVersion() == incarnation
                              || entry.getVersion() == incarnation + 1)
                  .map(entry -> entry.getBatch().toBuilder().clearIncarnation().build())
                  .toList();
          return keys.size() == 2 && keys.get(0).equals(keys.get(1));
        });
  }

  /** Returns the incarnation to which the read version of {@code request} belongs. */
  static long getReadIncarnation(CommitRequest request) {
    return request.hasCreation()
        ? request.getCreation().getReplacedIncarnation()
        : request.getRecord().getEntry().getBatch().getIncarnation();
  }

  private static List<LogRecord> listCreation(Creation creation, Entry data, long headVersion) {
    List<LogRecord> records = new ArrayList<>();
    long incarnation = headVersion + 1;
    if (creation.getReplacedIncarnation() != 0) {
      KeepLease.Builder keep =
          KeepLease.newBuilder().setLeaseId(data.getData().getTransactionLeaseId());
      records.add(LogRecord.newBuilder().setKeepLease(keep).build());
      records.add(
          wrapEntry(
              deriveEntry(data, creation.getReplacedIncarnation())
                  .setDrop(DropTable.getDefaultInstance())));
      incarnation++;
    }
    records.add(wrapEntry(data.toBuilder().setCreate(creation.getDefinition())));
    records.add(
        wrapEntry(
            data.toBuilder()
                .clearUndrop()
                .clearRestoredTable()
                .setBatch(data.getBatch().toBuilder().setIncarnation(incarnation))));
    return records;
  }

  /**
   * Starts an entry with the labels of {@code data}. Its batch key is unique, because a lease
   * commits one transaction, and clients number the batches that they generate from 1.
   */
  private static Entry.Builder deriveEntry(Entry data, long incarnation) {
    return data.toBuilder()
        .clearSourceId()
        .clearMembers()
        .clearRestoredTable()
        .setBatch(
            BatchKey.newBuilder()
                .setIncarnation(incarnation)
                .setWriterId("tablelog:lease-" + data.getData().getTransactionLeaseId()));
  }

  private static LogRecord wrapEntry(Entry.Builder entry) {
    return LogRecord.newBuilder().setEntry(entry).build();
  }
}
