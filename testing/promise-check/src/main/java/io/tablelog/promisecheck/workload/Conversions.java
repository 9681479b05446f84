package io.tablelog.promisecheck.workload;

import com.google.common.base.Throwables;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Streams;
import io.tablelog.client.BatchId;
import io.tablelog.client.Change;
import io.tablelog.client.CommitConflictException;
import io.tablelog.client.CommitOutcomeUnknownException;
import io.tablelog.client.Committed;
import io.tablelog.client.HistoryEntry;
import io.tablelog.client.LeaseClosedException;
import io.tablelog.client.SourceIdMismatchException;
import io.tablelog.client.Table;
import io.tablelog.client.TableUnavailableException;
import io.tablelog.client.VersionExpiredException;
import io.tablelog.client.VersionUnavailableException;
import io.tablelog.core.expression.Predicate;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.DeletionVector;
import io.tablelog.core.file.Partition;
import io.tablelog.data.input.RowSource;
import io.tablelog.jobs.SchemaChangedException;
import io.tablelog.promisecheck.history.Batch;
import io.tablelog.promisecheck.history.FileRef;
import io.tablelog.promisecheck.history.LogEntry;
import io.tablelog.promisecheck.history.Outcome;
import io.tablelog.promisecheck.history.Request;
import io.tablelog.promisecheck.history.Request.ReadChanges;
import io.tablelog.promisecheck.history.Response;
import io.tablelog.promisecheck.history.Row;
import io.tablelog.promisecheck.history.RowRange;
import io.tablelog.storage.ObjectNotFoundException;
import io.tablelog.storage.StorageException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Converts between the types of the API and those of the history. */
public final class Conversions {
  private Conversions() {}

  /** Reads a change feed to its end. */
  public static List<LogEntry> toLogEntries(Iterable<Change> changes) {
    List<LogEntry> entries = new ArrayList<>();
    for (Change change : changes) {
      entries.add(
          new LogEntry(
              change.entry().version(),
              LogEntry.Kind.valueOf(change.entry().kind().name()),
              toBatch(change.entry().batch()),
              toFileRefs(change.addedFiles()),
              toFileRefs(change.removedFiles())));
    }
    return entries;
  }

  /** Returns one entry without files for each batch of {@code history}, in their order. */
  public static List<LogEntry> toBatchEntries(Iterable<HistoryEntry> history) {
    List<LogEntry> entries = new ArrayList<>();
    for (HistoryEntry entry : history) {
      LogEntry.Kind kind = LogEntry.Kind.valueOf(entry.kind().name());
      List<BatchId> batches =
          entry.members().isEmpty()
              ? List.of(entry.batch())
              : entry.members().stream().map(HistoryEntry.Member::batch).toList();
      for (BatchId batch : batches) {
        entries.add(new LogEntry(entry.version(), kind, toBatch(batch), List.of(), List.of()));
      }
    }
    return entries;
  }

  private static Batch toBatch(BatchId batch) {
    return new Batch(batch.writerId(), batch.batchNumber(), batch.sourceId());
  }

  static List<FileRef> toFileRefs(List<DataFile> files) {
    return files.stream().map(Conversions::toFileRef).toList();
  }

  static FileRef toFileRef(DataFile file) {
    Partition partition = file.getPartition();
    return new FileRef(
        partition.equals(Partition.EMPTY)
            ? FileRef.ERASED_PARTITION
            : Math.toIntExact(Objects.requireNonNull(partition.getValue(0)).toLong()),
        file.getPhysicalPath(),
        file.findDeletionVector().map(DeletionVector::path).orElse(""),
        file.getDeletedRowCount(),
        file.findDeletionVector().map(DeletionVector::earlierParts).orElse(List.of()).stream()
            .map(DeletionVector.Part::path)
            .toList());
  }

  static BatchId toBatchId(Batch batch) {
    return BatchId.of(batch.writerId(), batch.number()).withSourceId(batch.sourceId());
  }

  static RowSource toRowSource(List<Row> rows) {
    return RowSource.ofRows(
        List.of("part", "id", "val"),
        rows.stream().map(row -> List.<Object>of(row.partition(), row.id(), row.value())).toList());
  }

  static Predicate toPredicate(int partition) {
    return partition == Request.ALL_PARTITIONS
        ? Predicates.alwaysTrue()
        : Predicates.equal("part", partition);
  }

  static Predicate toPredicate(RowRange range) {
    return Predicates.and(
        toPredicate(range.partition()), Predicates.between("id", range.minId(), range.maxId()));
  }

  /** Reads {@code feed} to its end. */
  public static Response readFeed(Table table, ReadChanges feed) {
    List<Change> changes =
        ImmutableList.copyOf(
            table.readChanges(
                feed.afterVersion(), feed.throughVersion(), toPredicate(feed.partition())));
    List<LogEntry> entries = toLogEntries(changes);
    return Streams.findLast(changes.stream().filter(Change::isRedacted))
        .map(change -> Response.createRedactedFeed(change.entry().version(), entries))
        .orElseGet(() -> Response.createResult(0, LogEntry.computeFeedDigest(entries)));
  }

  static Response toResponse(Committed committed) {
    return Response.createCommitted(committed.version(), committed.duplicate());
  }

  /** Classifies {@code failure} by its own type, as a caller's catch clause would. */
  static Response toResponse(RuntimeException failure) {
    Outcome outcome = classifyFailure(failure);
    return Response.createFailure(
        outcome,
        failure instanceof SourceIdMismatchException mismatch ? mismatch.getOriginalVersion() : 0,
        outcome == Outcome.UNEXPECTED_ERROR
            ? Throwables.getStackTraceAsString(failure)
            : failure.toString());
  }

  private static Outcome classifyFailure(RuntimeException failure) {
    if (failure instanceof CommitConflictException) {
      return Outcome.CONFLICT;
    } else if (failure instanceof LeaseClosedException) {
      return Outcome.LEASE_CLOSED;
    } else if (failure instanceof SourceIdMismatchException) {
      return Outcome.SOURCE_ID_MISMATCH;
    } else if (failure instanceof VersionExpiredException) {
      return Outcome.VERSION_EXPIRED;
    } else if (failure instanceof SchemaChangedException) {
      return Outcome.SCHEMA_CHANGED;
    } else if (failure instanceof CommitOutcomeUnknownException) {
      return Outcome.UNKNOWN;
    } else if (failure instanceof VersionUnavailableException) {
      return Outcome.VERSION_UNAVAILABLE;
    } else if (failure instanceof ObjectNotFoundException
        || failure.getCause() instanceof ObjectNotFoundException) {
      // ParquetFiles reads the store itself, whereas the client wraps the store's exception.
      return Outcome.FILE_MISSING;
    } else if (failure instanceof TableUnavailableException
        || (failure instanceof StorageException storageFailure && storageFailure.isRetryable())) {
      return Outcome.UNAVAILABLE;
    }
    return Outcome.UNEXPECTED_ERROR;
  }
}
