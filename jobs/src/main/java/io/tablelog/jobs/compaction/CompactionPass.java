package io.tablelog.jobs.compaction;

import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import io.tablelog.client.Table;
import io.tablelog.client.TablelogException;
import io.tablelog.client.Transaction;
import io.tablelog.core.expression.Predicate;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.Partition;
import io.tablelog.jobs.FileGroups;
import io.tablelog.parquet.copy.FileCopy;
import io.tablelog.parquet.store.FileStores;
import io.tablelog.parquet.store.Transfers;
import io.tablelog.storage.StorageException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/** Rewrites batches of groups, each in one transaction, and adds up the results. */
final class CompactionPass {
  /** How long the partitions of a killed or paused compactor stay declared at most. */
  private static final Duration MAX_LEASE_TIMEOUT = Duration.ofMinutes(1);

  /** More failures in one pass suggest a cause that no file has, such as a full disk. */
  private static final int MAX_FAILURE_COUNT = 100;

  /** After this many, a group that fails is omitted whole, so that the other groups commit. */
  private static final int MAX_ISOLATED_FILE_COUNT = 50;

  private final Table table;
  private final FileStores fileStores;
  private final Compactor.GroupCopier copier;
  private final CompactionOptions options;
  private final UnreadableFiles unreadableFiles;
  private final Set<Partition> deferredPartitions = new HashSet<>();
  private final List<RuntimeException> failures = new ArrayList<>();
  private CompactionResult result;

  CompactionPass(
      Table table,
      FileStores fileStores,
      Compactor.GroupCopier copier,
      CompactionOptions options,
      UnreadableFiles unreadableFiles,
      long readVersion) {
    this.table = table;
    this.fileStores = fileStores;
    this.copier = copier;
    this.options = options;
    this.unreadableFiles = unreadableFiles;
    this.result = CompactionResult.createEmpty(readVersion);
  }

  /** Rewrites those of {@code plannedGroups} that no other transaction has declared or replaced. */
  void compactBatch(List<FileGroup> plannedGroups) {
    Instant readTime = table.getClock().instant();
    try (Transaction transaction =
        table.beginTransaction(Comparators.min(table.getLeaseTimeout(), MAX_LEASE_TIMEOUT))) {
      transaction.setOperation("compact");
      List<FileGroup> groups =
          findLiveGroups(transaction, declareGroups(transaction, plannedGroups));
      if (!groups.isEmpty()) {
        List<FileCopy> copies = copyReadableFiles(transaction, groups);
        commitCopies(
            new CompactionCommit(transaction, table.getObjectStore(), fileStores, readTime),
            omitOverwritten(transaction, copies));
      }
    }
  }

  void deferPartition(Partition partition) {
    deferredPartitions.add(partition);
  }

  /** Returns the deferred partitions, which the caller will try again. */
  Set<Partition> takeDeferredPartitions() {
    Set<Partition> partitions = Set.copyOf(deferredPartitions);
    deferredPartitions.clear();
    return partitions;
  }

  CompactionResult getResult() {
    return result.withDeferredPartitionCount(deferredPartitions.size());
  }

  /** Returns the result, or throws {@link IncompleteCompactionException} if a file failed. */
  CompactionResult finishPass() {
    if (!failures.isEmpty()) {
      throw new IncompleteCompactionException(getResult(), failures);
    }
    return getResult();
  }

  /**
   * Of two transactions that declare a partition, at least the later one sees the other's
   * declaration, and withdraws its own.
   */
  private List<FileGroup> declareGroups(Transaction transaction, List<FileGroup> groups) {
    transaction.declareRewrite(matchPartitions(transaction, groups));
    DeclaredRewrites others = DeclaredRewrites.readOthers(table, transaction);
    List<FileGroup> uncontested = omitDeclared(groups, FileGroup::getPartition, others);
    if (!uncontested.isEmpty() && uncontested.size() < groups.size()) {
      transaction.declareRewrite(matchPartitions(transaction, uncontested));
    }
    return uncontested;
  }

  /** Returns the groups with their files' current vectors, without those that are mostly gone. */
  private List<FileGroup> findLiveGroups(Transaction transaction, List<FileGroup> groups) {
    if (groups.isEmpty()) {
      return groups;
    }
    // A compactor whose declaration has just ended may have committed after the read version.
    var unused = transaction.advanceReadVersion();
    Map<String, DataFile> liveFiles =
        CompactionCommit.scanLiveFiles(transaction, matchPartitions(transaction, groups));
    List<FileGroup> liveGroups = new ArrayList<>();
    for (FileGroup group : groups) {
      List<DataFile> files = CompactionCommit.listLiveFiles(group.files(), liveFiles);
      if (2 * files.size() > group.files().size()) {
        liveGroups.add(new FileGroup(files));
      } else {
        deferPartition(group.getPartition());
      }
    }
    return liveGroups;
  }

  /** Bisects the groups and then their files after a failure, to copy all but the bad files. */
  private List<FileCopy> copyReadableFiles(Transaction transaction, List<FileGroup> groups) {
    List<DataFile> firstFiles = groups.get(0).files();
    try {
      return copier.copyGroups(
          table, transaction, groups, options.withDefaultsOf(transaction.getDefinition()));
    } catch (RuntimeException e) {
      if (Thread.currentThread().isInterrupted()
          || failures.size() == MAX_FAILURE_COUNT
          || !mayBeCausedByFile(e)) {
        throw e;
      }
      if (groups.size() == 1
          && (firstFiles.size() == 1 || failures.size() >= MAX_ISOLATED_FILE_COUNT)) {
        failures.add(e);
        firstFiles.forEach(file -> unreadableFiles.addFile(file, table.getClock().instant()));
        return List.of();
      }
    }
    Stream<List<FileGroup>> halves =
        groups.size() > 1
            ? splitInHalves(groups)
            : splitInHalves(firstFiles).map(files -> List.of(new FileGroup(files)));
    return halves.flatMap(half -> copyReadableFiles(transaction, half).stream()).toList();
  }

  /** An overwrite that was declared during the copy would fail if its files were compacted. */
  private List<FileCopy> omitOverwritten(Transaction transaction, List<FileCopy> copies) {
    return omitDeclared(
        copies,
        CompactionPass::getPartition,
        DeclaredRewrites.readLasting(
            table, transaction, Lists.transform(copies, CompactionPass::getPartition)));
  }

  private <T> List<T> omitDeclared(
      List<T> items, Function<T, Partition> getPartition, DeclaredRewrites declared) {
    List<T> kept = new ArrayList<>();
    for (T item : items) {
      Partition partition = getPartition.apply(item);
      if (declared.coversPartition(partition)) {
        deferPartition(partition);
      } else {
        kept.add(item);
      }
    }
    return kept;
  }

  private void commitCopies(CompactionCommit commit, List<FileCopy> copies) {
    Set<FileCopy> abandoned = Sets.newIdentityHashSet();
    abandoned.addAll(copies);
    commit
        .commitCopies(copies)
        .ifPresent(
            committed -> {
              result =
                  result.withCommit(committed.version(), committed.added(), committed.removed());
              committed.copies().forEach(abandoned::remove);
            });
    abandoned.forEach(copy -> deferPartition(getPartition(copy)));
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

  private static Predicate matchPartitions(Transaction transaction, List<FileGroup> groups) {
    return FileGroups.matchPartitions(
        transaction.getDefinition(), Lists.transform(groups, FileGroup::getPartition));
  }

  private static Partition getPartition(FileCopy copy) {
    return copy.inputs().get(0).getPartition();
  }

  private static <T> Stream<List<T>> splitInHalves(List<T> items) {
    return Lists.partition(items, (items.size() + 1) / 2).stream();
  }
}
