package io.tablelog.jobs.compaction;

import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import io.tablelog.client.Table;
import io.tablelog.client.Transaction;
import io.tablelog.core.expression.PartitionPredicates;
import io.tablelog.core.expression.Predicate;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.Partition;
import io.tablelog.core.format.EntryPurpose;
import io.tablelog.core.state.Purposes;
import io.tablelog.parquet.copy.FileCopy;
import io.tablelog.parquet.store.FileStores;
import io.tablelog.parquet.store.Transfers;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Rewrites batches of groups, each in one transaction, and adds up the results. */
final class CompactionPass {

  /** Such a declaration blocks all later files of its partitions. */
  private static final Duration NEW_FILES_LEASE_TIMEOUT = Duration.ofSeconds(10);

  /** How long the files of a killed or paused compactor stay declared at most. */
  private static final Duration MAX_LEASE_TIMEOUT = Duration.ofMinutes(1);

  private final Table table;
  private final FileStores fileStores;
  private final IsolatingCopier copier;
  private final List<RuntimeException> batchFailures = new ArrayList<>();
  private final Set<Partition> deferredPartitions = new HashSet<>();
  private String operation;
  private EntryPurpose purpose = EntryPurpose.GENERAL;
  private @Nullable NewFiles newFiles;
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

  /**
   * Makes the groups of later batches take {@code files} too. If {@code isFiltered}, the commits
   * get a purpose for which no other compactor enters standby.
   */
  void includeNewFiles(NewFiles files, boolean isFiltered) {
    newFiles = files;
    operation = Purposes.SHORT_COMPACTION_OPERATION + (isFiltered ? ", filtered" : "");
    purpose = isFiltered ? EntryPurpose.GENERAL : EntryPurpose.SHORT_COMPACTION;
  }

  /** Copies and commits {@code plannedGroups}, and waits for any reservation. */
  void compactBatch(List<FileGroup> plannedGroups) {
    recordCommit(copyBatch(plannedGroups).commitAndClose());
  }

  /** Copies those of {@code plannedGroups} that no other transaction has declared or replaced. */
  CopiedBatch copyBatch(List<FileGroup> plannedGroups) {
    Instant readTime = table.getClock().instant();
    Transaction transaction =
        table.beginTransaction(
            Comparators.min(
                table.getLeaseTimeout(),
                newFiles == null ? MAX_LEASE_TIMEOUT : NEW_FILES_LEASE_TIMEOUT));
    try {
      transaction.setOperation(operation);
      transaction.getAsync().setPurpose(purpose);
      var commit = new CompactionCommit(transaction, table.getObjectStore(), fileStores, readTime);
      List<FileGroup> groups = claimGroups(transaction, plannedGroups);
      List<FileCopy> copies =
          groups.isEmpty() ? List.of() : copier.copyReadableFiles(transaction, groups);
      copier.takeReplannedPartitions().forEach(this::deferPartition);
      // An overwrite that was declared during the copy would fail if its files were compacted.
      LeaseClaims claims = LeaseClaims.readOthers(table, transaction);
      return new CopiedBatch(
          transaction,
          commit,
          deferMatches(
              copies, FileCopy::getPartition, copy -> claims.isOverwritten(copy.getPartition())),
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

  /** A pass without a commit reports {@code version}. */
  void recordReadVersion(long version) {
    if (result.commitCount() == 0) {
      result = CompactionResult.createEmpty(version);
    }
  }

  /** Adds the results of {@code other}, which has ended. */
  void addPass(CompactionPass other) {
    result = result.withCommitsOf(other.result);
    deferredPartitions.addAll(other.deferredPartitions);
    batchFailures.addAll(other.listFailures());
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
    if (!listFailures().isEmpty()) {
      throw new IncompleteCompactionException(getResult(), listFailures());
    }
    return getResult();
  }

  private List<RuntimeException> listFailures() {
    return Stream.concat(copier.getFailures().stream(), batchFailures.stream()).toList();
  }

  /**
   * Declares {@code groups}, and returns those to copy. Of two transactions that declare a file, at
   * least the later one sees the other's declaration, and withdraws its own.
   */
  private List<FileGroup> claimGroups(Transaction transaction, List<FileGroup> groups) {
    declareGroups(transaction, groups);
    LeaseClaims others = LeaseClaims.readOthers(table, transaction);
    List<FileGroup> uncontested =
        deferMatches(
            groups,
            FileGroup::getPartition,
            group -> group.files().stream().anyMatch(others::isDeclared));
    if (uncontested.isEmpty()) {
      return uncontested;
    }
    if (uncontested.size() < groups.size()) {
      declareGroups(transaction, uncontested);
    }
    // A compactor whose declaration has just ended may have committed after the read version.
    var unused = transaction.advanceReadVersion();
    Map<String, DataFile> liveFiles =
        CompactionCommit.scanLiveFiles(transaction, matchPartitions(transaction, uncontested));
    List<FileGroup> liveGroups = findLiveGroups(uncontested, liveFiles);
    return newFiles == null
        ? liveGroups
        : newFiles.extendGroups(
            liveGroups, liveFiles.values(), others, transaction.getDefinition());
  }

  private void declareGroups(Transaction transaction, List<FileGroup> groups) {
    Transfers.awaitResult(
        transaction
            .getAsync()
            .declareBoundRewrite(
                FileDeclarations.createDeclaration(
                    transaction.getDefinition().getSchema(),
                    groups,
                    newFiles == null
                        ? OptionalLong.empty()
                        : OptionalLong.of(newFiles.planVersion()))));
  }

  /** Returns the groups with their files' current vectors, without those that are mostly gone. */
  private List<FileGroup> findLiveGroups(List<FileGroup> groups, Map<String, DataFile> liveFiles) {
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

  private <T> List<T> deferMatches(
      List<T> items,
      Function<T, Partition> getPartition,
      java.util.function.Predicate<T> isDeferred) {
    List<T> kept = new ArrayList<>();
    for (T item : items) {
      if (isDeferred.test(item)) {
        deferPartition(getPartition.apply(item));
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
