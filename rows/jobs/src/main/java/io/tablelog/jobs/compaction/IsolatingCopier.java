package io.tablelog.jobs.compaction;

import com.google.common.collect.Lists;
import io.tablelog.client.Table;
import io.tablelog.client.TablelogException;
import io.tablelog.client.Transaction;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.DeletionVector;
import io.tablelog.parquet.copy.FileCopy;
import io.tablelog.parquet.store.Transfers;
import io.tablelog.storage.StorageException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Copies the groups of one pass, and isolates the files that cannot be copied. */
final class IsolatingCopier {
  /** More failures in one pass suggest a cause that no file has, such as a full disk. */
  private static final int MAX_FAILURE_COUNT = 100;

  /** After this many, a group that fails is omitted whole, so that the other groups commit. */
  private static final int MAX_ISOLATED_FILE_COUNT = 50;

  private final Table table;
  private final GroupCopier copier;
  private final CompactionOptions options;
  private final UnreadableFiles unreadableFiles;
  private final List<RuntimeException> failures = new ArrayList<>();

  /** One object for each failure. A damaged Puffin object fails many groups, but is one cause. */
  private final Set<String> suspectedPaths = new HashSet<>();

  IsolatingCopier(
      Table table, GroupCopier copier, CompactionOptions options, UnreadableFiles unreadableFiles) {
    this.table = table;
    this.copier = copier;
    this.options = options;
    this.unreadableFiles = unreadableFiles;
  }

  List<RuntimeException> getFailures() {
    return failures;
  }

  /** Bisects the groups and then their files after a failure, to copy all but the bad files. */
  List<FileCopy> copyReadableFiles(Transaction transaction, List<FileGroup> groups) {
    List<DataFile> firstFiles = groups.get(0).files();
    try {
      return copier.copyGroups(
          table, transaction, groups, options.withDefaultsOf(transaction.getDefinition()));
    } catch (RuntimeException e) {
      if (Thread.currentThread().isInterrupted()
          || suspectedPaths.size() == MAX_FAILURE_COUNT
          || !mayBeCausedByFile(e)) {
        throw e;
      }
      if (groups.size() == 1
          && (firstFiles.size() == 1 || suspectedPaths.size() >= MAX_ISOLATED_FILE_COUNT)) {
        failures.add(e);
        DataFile firstFile = firstFiles.get(0);
        suspectedPaths.add(
            firstFile
                .findDeletionVector()
                .map(DeletionVector::path)
                .orElse(firstFile.getPhysicalPath()));
        firstFiles.forEach(file -> unreadableFiles.addFile(file, table.getClock().instant()));
        return List.of();
      }
    }
    Stream<List<FileGroup>> halves =
        groups.size() > 1
            ? splitInHalves(groups)
            : splitInHalves(firstFiles).map(files -> List.of(new FileGroup(files)));
    return halves
        .flatMap(half -> copyReadableFiles(transaction, half).stream())
        .filter(this::isUseful)
        .toList();
  }

  /** Without this check, each retry of a bad file would rewrite its intact neighbor again. */
  private boolean isUseful(FileCopy copy) {
    return copy.inputs().size() > 1
        || copy.inputs().get(0).getDeletedRowCount() > 0
        || options.scope() == CompactionScope.DELETED_ROWS
        || options.scope() == CompactionScope.ALL;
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
