package io.tablelog.jobs.compaction;

import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import io.tablelog.client.Table;
import io.tablelog.client.Transaction;
import io.tablelog.core.expression.PartitionPredicates;
import io.tablelog.core.expression.Predicate;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.Partition;
import io.tablelog.parquet.copy.FileCopy;
import io.tablelog.parquet.store.FileStores;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/** Rewrites batches of groups, each in one transaction, and adds up the results. */
final class CompactionPass {
  /** How long the partitions of a killed or paused compactor stay declared at most. */
  private static final Duration MAX_LEASE_TIMEOUT = Duration.ofMinutes(1);

  private final Table table;
  private final FileStores fileStores;
  private final IsolatingCopier copier;
  private final String operation;
  private final Set<Partition> deferredPartitions = new HashSet<>();
  private CompactionResult result;

  CompactionPass(
      Table table,
      FileStores fileStores,
      IsolatingCopier copier,
      long readVersion,
      String operation) {
    this.operation = operation;
    this.table = table;
    this.fileStores = fileStores;
    this.copier = copier;
    this.result = CompactionResult.createEmpty(readVersion);
  }

  /** Copies and commits {@code plannedGroups}, and waits for any reservation. */
  void compactBatch(List<FileGroup> plannedGroups) {
    recordCommit(copyBatch(plannedGroups).commitAndClose());
  }

  /** Copies those of {@code plannedGroups} that no other transaction has declared or replaced. */
  CopiedBatch copyBatch(List<FileGroup> plannedGroups) {
    Instant readTime = table.getClock().instant();
    Transaction transaction =
        table.beginTransaction(Comparators.min(table.getLeaseTimeout(), MAX_LEASE_TIMEOUT));
    try {
      transaction.setOperation(operation);
      List<FileGroup> groups =
          findLiveGroups(transaction, declareGroups(transaction, plannedGroups));
      List<FileCopy> copies =
          groups.isEmpty() ? List.of() : copier.copyReadableFiles(transaction, groups);
      // An overwrite that was declared during the copy would fail if its files were compacted.
      LeaseClaims claims =
          LeaseClaims.readClaimsAfterBackoff(
              table, transaction, Lists.transform(copies, FileCopy::getPartition));
      return new CopiedBatch(
          transaction,
          new CompactionCommit(transaction, table.getObjectStore(), fileStores, readTime),
          omitDeclared(copies, FileCopy::getPartition, claims),
          claims);
    } catch (Throwable e) {
      // A copier that calls Scala code, as in Spark, throws undeclared checked exceptions.
      transaction.close();
      throw e;
    }
  }

  void recordCommit(CompactionCommit.Result commit) {
    commit
        .version()
        .ifPresent(
            version -> result = result.withCommit(version, commit.added(), commit.removed()));
    commit.abandonedCopies().forEach(copy -> deferPartition(copy.getPartition()));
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
    if (!copier.getFailures().isEmpty()) {
      throw new IncompleteCompactionException(getResult(), copier.getFailures());
    }
    return getResult();
  }

  /**
   * Of two transactions that declare a partition, at least the later one sees the other's
   * declaration, and withdraws its own.
   */
  private List<FileGroup> declareGroups(Transaction transaction, List<FileGroup> groups) {
    transaction.declareRewrite(matchPartitions(transaction, groups));
    LeaseClaims others = LeaseClaims.readOthers(table, transaction);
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

  private <T> List<T> omitDeclared(
      List<T> items, Function<T, Partition> getPartition, LeaseClaims claims) {
    List<T> kept = new ArrayList<>();
    for (T item : items) {
      Partition partition = getPartition.apply(item);
      if (claims.isDeclared(partition)) {
        deferPartition(partition);
      } else {
        kept.add(item);
      }
    }
    return kept;
  }

  private static Predicate matchPartitions(Transaction transaction, List<FileGroup> groups) {
    return PartitionPredicates.matchPartitions(
        transaction.getDefinition().getSchema(), Lists.transform(groups, FileGroup::getPartition));
  }
}
