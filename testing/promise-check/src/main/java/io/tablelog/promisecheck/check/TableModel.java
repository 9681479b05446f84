package io.tablelog.promisecheck.check;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.tablelog.promisecheck.history.Batch;
import io.tablelog.promisecheck.history.Call;
import io.tablelog.promisecheck.history.FileRef;
import io.tablelog.promisecheck.history.History;
import io.tablelog.promisecheck.history.LogEntry;
import io.tablelog.promisecheck.history.Request;
import io.tablelog.promisecheck.history.Request.AppendRows;
import io.tablelog.promisecheck.history.Request.CommitFiles;
import io.tablelog.promisecheck.history.Request.Merge;
import io.tablelog.promisecheck.history.Request.Overwrite;
import io.tablelog.promisecheck.history.Request.Restore;
import io.tablelog.promisecheck.history.Request.Write;
import io.tablelog.promisecheck.history.Row;
import io.tablelog.promisecheck.history.RowRange;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The expected table at each version. The log gives the order of the commits and their files. The
 * rows come only from the clients' requests, executed serially in that order.
 */
final class TableModel {
  /**
   * One version.
   *
   * @param origins the calls that may have made the entry; all have the same effect
   * @param earliestCommitNanos a lower bound of the time at which it was committed
   */
  record Version(
      LogEntry entry,
      List<Call> origins,
      PartitionedBag<FileRef> files,
      PartitionedBag<Row> rows,
      long earliestCommitNanos) {}

  private final List<Version> versions = new ArrayList<>();
  private final ListMultimap<FileRef, Call> fileCommits = ArrayListMultimap.create();
  private final ListMultimap<String, Call> jobs = ArrayListMultimap.create();
  private final Map<String, LogEntry> entriesByBatch = new HashMap<>();
  private final Map<String, LogEntry> entriesByAddedPath = new HashMap<>();

  /** Requires that the log's versions are 1, 2, 3 and so on. */
  TableModel(History history) {
    for (Call call : history.calls()) {
      if (call.request() instanceof CommitFiles commit) {
        fileCommits.put(commit.added(), call);
      } else if (call.request() instanceof Write write) {
        jobs.put(write.batch().getKey(), call);
      }
    }
    versions.add(
        new Version(
            new LogEntry(0, LogEntry.Kind.CREATE, Batch.NONE, List.of(), List.of()),
            List.of(),
            new PartitionedBag<>(FileRef::partition),
            new PartitionedBag<>(Row::partition),
            Long.MIN_VALUE));
    history.summary().log().forEach(this::applyEntry);
  }

  long getHeadVersion() {
    return versions.size() - 1L;
  }

  boolean hasVersion(long version) {
    return version >= 1 && version <= getHeadVersion();
  }

  Version getVersion(long version) {
    return versions.get(Math.toIntExact(version));
  }

  /** Returns the versions in ({@code afterVersion}, {@code throughVersion}] that exist. */
  List<Version> getVersions(long afterVersion, long throughVersion) {
    long endIndex = Math.min(throughVersion, getHeadVersion()) + 1;
    return versions.subList((int) Math.min(afterVersion + 1, endIndex), (int) endIndex);
  }

  /** Returns the first entry with the key of {@code batch}. */
  Optional<LogEntry> findEntry(Batch batch) {
    return Optional.ofNullable(entriesByBatch.get(batch.getKey()));
  }

  /** Returns the first entry that adds the path of {@code file}. */
  Optional<LogEntry> findEntry(FileRef file) {
    return Optional.ofNullable(entriesByAddedPath.get(file.path()));
  }

  static List<Row> selectRows(PartitionedBag<Row> rows, RowRange range) {
    return rows.getElements(range.partition()).stream().filter(range::containsRow).toList();
  }

  private void applyEntry(LogEntry entry) {
    Version previous = getVersion(getHeadVersion());
    List<Call> origins = findOrigins(entry);
    entriesByBatch.putIfAbsent(entry.batch().getKey(), entry);
    entry.added().forEach(file -> entriesByAddedPath.putIfAbsent(file.path(), entry));
    long earliestStartNanos =
        origins.stream().mapToLong(Call::startNanos).min().orElse(Long.MIN_VALUE);
    versions.add(
        new Version(
            entry,
            origins,
            previous.files().replaceElements(entry.removed(), entry.added()),
            origins.isEmpty()
                ? previous.rows()
                : executeRequest(origins.get(0).request(), previous.rows()),
            Math.max(previous.earliestCommitNanos(), earliestStartNanos)));
  }

  private List<Call> findOrigins(LogEntry entry) {
    if (entry.kind() == LogEntry.Kind.WRITE) {
      for (FileRef file : entry.added()) {
        if (fileCommits.containsKey(file)) {
          return fileCommits.get(file);
        }
      }
    }
    return jobs.get(entry.batch().getKey()).stream()
        .filter(call -> ((Write) call.request()).batch().equals(entry.batch()))
        .toList();
  }

  private PartitionedBag<Row> executeRequest(Request request, PartitionedBag<Row> rows) {
    if (request instanceof CommitFiles commit) {
      return rows.replaceElements(commit.removedRows(), commit.addedRows());
    } else if (request instanceof AppendRows append) {
      return rows.replaceElements(List.of(), append.rows());
    } else if (request instanceof Overwrite overwrite) {
      return rows.replaceElements(selectRows(rows, overwrite.range()), overwrite.rows());
    } else if (request instanceof Restore restore) {
      return hasVersion(restore.version()) ? getVersion(restore.version()).rows() : rows;
    }
    PartitionedBag<Row> merged = rows;
    for (Row source : ((Merge) request).rows()) {
      List<Row> matches =
          selectRows(rows, new RowRange(source.partition(), source.id(), source.id()));
      merged =
          merged.replaceElements(matches, Collections.nCopies(Math.max(1, matches.size()), source));
    }
    return merged;
  }
}
