package io.tablelog.jobs.compaction;

import com.google.common.collect.Lists;
import io.tablelog.client.Table;
import io.tablelog.client.TablelogException;
import io.tablelog.client.Transaction;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.MarkerFiles;
import io.tablelog.core.file.Partition;
import io.tablelog.core.log.LogFile;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.jobs.markers.MarkerTimes;
import io.tablelog.parquet.copy.FileCopy;
import io.tablelog.parquet.read.DataFileReader;
import io.tablelog.parquet.read.TableReader;
import io.tablelog.parquet.store.FileStores;
import io.tablelog.parquet.store.Transfers;
import io.tablelog.storage.ObjectNotFoundException;
import io.tablelog.storage.StorageException;
import java.io.UncheckedIOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Copies the groups of one pass, and isolates the files that cannot be copied. */
final class IsolatingCopier {
  /** More failures of readable files in one pass suggest another cause, such as a full disk. */
  private static final int MAX_FAILURE_COUNT = 100;

  /** After this many, a group that fails is omitted whole, so that the other groups commit. */
  private static final int MAX_ISOLATED_FILE_COUNT = 50;

  private final Table table;
  private final FileStores fileStores;
  private final GroupCopier copier;
  private final CompactionOptions options;
  private final PurgeSchedule purgeSchedule;
  private final UnreadableFiles unreadableFiles;
  private final List<RuntimeException> failures = new ArrayList<>();

  private final Set<Partition> replannedPartitions = new HashSet<>();

  /** The failures that no unreadable file explains. */
  private int unexplainedCount;

  IsolatingCopier(
      Table table,
      FileStores fileStores,
      GroupCopier copier,
      CompactionOptions options,
      PurgeSchedule purgeSchedule,
      UnreadableFiles unreadableFiles) {
    this.table = table;
    this.fileStores = fileStores;
    this.copier = copier;
    this.options = options;
    this.purgeSchedule = purgeSchedule;
    this.unreadableFiles = unreadableFiles;
  }

  List<RuntimeException> getFailures() {
    return failures;
  }

  /** Returns the partitions that must be planned again, without their unreadable files. */
  Set<Partition> takeReplannedPartitions() {
    Set<Partition> partitions = Set.copyOf(replannedPartitions);
    replannedPartitions.clear();
    return partitions;
  }

  /** Copies {@code groups}, which {@code transaction} has just declared. */
  List<FileCopy> copyReadableFiles(Transaction transaction, List<FileGroup> groups) {
    List<FileGroup> confirmed = omitUnexpiredMarkers(groups);
    return confirmed.isEmpty() ? List.of() : copyWithBisection(transaction, confirmed);
  }

  /**
   * A copy drops delete markers, so the store's clock must confirm their expiry. The declaration
   * has just written a log object, whose modification time is that clock's.
   */
  private List<FileGroup> omitUnexpiredMarkers(List<FileGroup> groups) {
    List<DataFile> markerFiles =
        groups.stream()
            .flatMap(group -> group.files().stream())
            .filter(MarkerFiles::isMarkerFile)
            .toList();
    if (markerFiles.isEmpty()) {
      return groups;
    }
    String key = LogFile.getKey(table.getSnapshot().getLogSequence());
    Instant storeTime =
        Transfers.awaitResult(table.getObjectStore().headObject(key))
            .orElseThrow(() -> new ObjectNotFoundException(key))
            .lastModified();
    Set<DataFile> unexpired =
        markerFiles.stream()
            .filter(
                file -> !purgeSchedule.isMarkerExpired(file, storeTime.plus(MarkerTimes.MAX_SKEW)))
            .collect(Collectors.toSet());
    if (unexpired.isEmpty()) {
      return groups;
    }
    omitFiles(
        List.copyOf(unexpired),
        new TablelogException(
            "Delete markers are kept, because they have expired at localTime=%s but not at storeTime=%s; correct the wrong clock"
                .formatted(table.getClock().instant(), storeTime),
            /* cause= */ null));
    return groups.stream()
        .map(group -> group.files().stream().filter(file -> !unexpired.contains(file)).toList())
        .filter(files -> !files.isEmpty())
        .map(FileGroup::new)
        .toList();
  }

  /** Bisects the groups and then their files after a failure, to copy all but the bad files. */
  private List<FileCopy> copyWithBisection(Transaction transaction, List<FileGroup> groups) {
    CompactionOptions resolved = options.withDefaultsOf(transaction.getDefinition());
    try {
      return copier.copyGroups(table, transaction, groups, resolved);
    } catch (RuntimeException e) {
      if (Thread.currentThread().isInterrupted()
          || unexplainedCount >= MAX_FAILURE_COUNT
          || !mayBeCausedByFile(e)) {
        throw e;
      }
      if (groups.size() > 1) {
        return copyHalves(transaction, splitInHalves(groups));
      }
      List<DataFile> files = groups.get(0).files();
      if (files.size() == 1 || isClusteringSort(files, resolved)) {
        List<DataFile> unreadable =
            files.stream().filter(file -> !isReadable(transaction, file)).toList();
        if (!unreadable.isEmpty()) {
          omitFiles(unreadable, e);
          if (unreadable.size() < files.size()) {
            replannedPartitions.add(groups.get(0).getPartition());
          }
          return List.of();
        }
      } else if (unexplainedCount < MAX_ISOLATED_FILE_COUNT) {
        int failureCount = failures.size();
        List<FileCopy> copies =
            copyHalves(transaction, splitInHalves(files).map(half -> List.of(new FileGroup(half))))
                .stream()
                .filter(this::isUseful)
                .toList();
        // With neither progress nor an omitted file, the next step would plan the same group.
        if (!copies.isEmpty() || failures.size() > failureCount) {
          return copies;
        }
      }
      unexplainedCount++;
      omitFiles(files, e);
      return List.of();
    }
  }

  private List<FileCopy> copyHalves(Transaction transaction, Stream<List<FileGroup>> halves) {
    return halves.flatMap(half -> copyWithBisection(transaction, half).stream()).toList();
  }

  private void omitFiles(List<DataFile> files, RuntimeException failure) {
    // Only the first failure and the count are reported, and any number of files may be lost.
    failures.add(failures.isEmpty() ? failure : failures.get(0));
    files.forEach(file -> unreadableFiles.addFile(file, table.getClock().instant()));
  }

  /** Reads all live rows of {@code file}, and writes nothing. */
  private boolean isReadable(Transaction transaction, DataFile file) {
    TableDefinition definition = transaction.getDefinition();
    try {
      DataFileReader rows =
          Transfers.awaitResult(
              new TableReader(definition, table.getObjectStore(), fileStores)
                  .openFile(file, definition.getSchema().getFields()));
      while (rows.readBatch() != null) {}
      return true;
    } catch (OutOfMemoryError e) {
      return false;
    } catch (RuntimeException e) {
      if (Thread.currentThread().isInterrupted() || !mayBeCausedByFile(e)) {
        throw e;
      }
      return false;
    }
  }

  /** The sorted halves of such a group would still overlap, and be planned again without end. */
  private static boolean isClusteringSort(List<DataFile> files, CompactionOptions resolved) {
    return resolved.scope() == CompactionScope.DUE
        && !resolved.sortColumns().isEmpty()
        && files.stream().allMatch(file -> file.getByteCount() > resolved.targetByteCount() / 2);
  }

  /** Without this check, each retry of a bad file would rewrite its intact neighbor again. */
  private boolean isUseful(FileCopy copy) {
    DroppedColumnTracker droppedColumns = purgeSchedule.droppedColumns();
    return copy.inputs().size() > 1
        || copy.inputs().get(0).getDeletedRowCount() > 0
        || options.scope() == CompactionScope.DELETED_ROWS
        || options.scope() == CompactionScope.ALL
        || (droppedColumns != null && droppedColumns.storesDroppedColumn(copy.inputs().get(0)));
  }

  /** Excludes an outage, and the exceptions with which a listener or an engine cancels the work. */
  private boolean mayBeCausedByFile(RuntimeException failure) {
    if (failure instanceof StorageException storage) {
      return !storage.isRetryable() || isStoreAvailable();
    }
    return (failure instanceof TablelogException && !Compactor.isTransient(failure))
        || failure instanceof IllegalArgumentException
        || failure instanceof UncheckedIOException;
  }

  private boolean isStoreAvailable() {
    return Transfers.awaitResult(
        table.getObjectStore().headObject("absent").handle((object, failure) -> failure == null));
  }

  private static <T> Stream<List<T>> splitInHalves(List<T> items) {
    return Lists.partition(items, (items.size() + 1) / 2).stream();
  }
}
