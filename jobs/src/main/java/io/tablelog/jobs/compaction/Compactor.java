package io.tablelog.jobs.compaction;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import io.tablelog.client.Change;
import io.tablelog.client.CommitOutcomeUnknownException;
import io.tablelog.client.LeaseClosedException;
import io.tablelog.client.Snapshot;
import io.tablelog.client.Table;
import io.tablelog.client.TableUnavailableException;
import io.tablelog.client.TablelogException;
import io.tablelog.client.Transaction;
import io.tablelog.client.VersionUnavailableException;
import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.expression.Predicate;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.Partition;
import io.tablelog.core.schema.Schema;
import io.tablelog.jobs.FileGroups;
import io.tablelog.jobs.ProgressListener;
import io.tablelog.parquet.copy.FileCopy;
import io.tablelog.parquet.store.FileStores;
import io.tablelog.storage.StorageException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compacts one table in passes. The first pass examines every partition, and later passes only
 * those that have changed or were deferred. Not thread-safe; any number may share a table.
 */
public final class Compactor {
  private static final Logger LOG = LoggerFactory.getLogger(Compactor.class);
  private static final long MAX_COMMIT_BYTE_COUNT = 4L << 30;
  private static final long MAX_COMMIT_FILE_COUNT = 10_000;

  /** More failures in one pass suggest a cause that no file has, such as a full disk. */
  private static final int MAX_FAILED_GROUP_COUNT = 100;

  private final Table table;
  private final FileStores fileStores;
  private final GroupCopier copier;
  private final ProgressListener progress;
  private final Set<Partition> deferredPartitions = new HashSet<>();
  private CompactionOptions options;
  private Function<Schema, Predicate> filterFactory;
  private BoundPredicate examinedFilter = BoundPredicate.ALWAYS_TRUE;
  private long examinedVersion = -1;

  /**
   * Runs a {@link io.tablelog.parquet.copy.FileCopier} on each group, in this process or in others.
   */
  @FunctionalInterface
  public interface GroupCopier {
    /**
     * Copies the live rows of each group to new files of {@code transaction}, without adding them.
     */
    List<FileCopy> copyGroups(
        Transaction transaction, List<List<DataFile>> groups, CompactionOptions options);
  }

  public Compactor(
      Table table,
      FileStores fileStores,
      CompactionOptions options,
      GroupCopier copier,
      ProgressListener progress) {
    this.table = table;
    this.fileStores = fileStores;
    this.options = options;
    this.copier = copier;
    this.progress = progress;
    this.filterFactory = schema -> options.filter();
  }

  /**
   * Replaces the filter of the options with one that each pass computes, from the clock for
   * example.
   */
  public void setFilterFactory(Function<Schema, Predicate> filterFactory) {
    this.filterFactory = filterFactory;
  }

  /**
   * Runs one pass, as a series of commits of bounded size.
   *
   * @throws IncompleteCompactionException if some groups cannot be rewritten; the others are
   *     committed
   */
  public CompactionResult runPass() {
    Snapshot snapshot = table.getSnapshot();
    Schema schema = snapshot.getDefinition().getSchema();
    for (String name : options.sortColumns()) {
      checkArgument(
          !schema.getField(name).type().isNested(),
          "Cannot sort by '%s', which is a struct, list or map",
          name);
    }
    Predicate filter = filterFactory.apply(schema);
    if (!filter.bindToSchema(schema).equals(examinedFilter)) {
      // Partitions that have not changed may match now.
      examinedVersion = -1;
    }
    Predicate predicate = Predicates.and(filter, findChangedPartitions(snapshot));
    List<List<DataFile>> groups =
        CompactionPlanner.planGroups(
            snapshot.scanFiles(predicate), options.withDefaultsOf(snapshot.getDefinition()));
    Pass pass = new Pass(snapshot.getVersion());
    int completedCount = 0;
    for (List<List<DataFile>> batch :
        FileGroups.splitByWeight(groups, Compactor::weighGroup, MAX_COMMIT_BYTE_COUNT)) {
      progress.reportProgress("Compacting groups", completedCount, groups.size());
      pass.compactGroups(batch);
      completedCount += batch.size();
    }
    examinedVersion = snapshot.getVersion();
    examinedFilter = filter.bindToSchema(schema);
    deferredPartitions.clear();
    deferredPartitions.addAll(pass.deferred);
    options = options.withRewriteAll(false);
    CompactionResult result =
        new CompactionResult(
            pass.version,
            pass.commitCount,
            FileGroups.computeTotals(pass.added),
            FileGroups.computeTotals(pass.removed),
            pass.deferred.size());
    if (!pass.failures.isEmpty()) {
      throw new IncompleteCompactionException(result, pass.failures);
    }
    return result;
  }

  /**
   * Runs a pass every {@code interval} until the thread is interrupted. A pass that fails because
   * of storage, a server, its lease or an unreadable file is logged and repeated.
   */
  public void runContinuously(Duration interval, Consumer<CompactionResult> listener)
      throws InterruptedException {
    checkArgument(
        !interval.isNegative() && !interval.isZero(), "interval=%s is not positive", interval);
    while (true) {
      Stopwatch stopwatch = Stopwatch.createStarted();
      try {
        listener.accept(runPass());
      } catch (RuntimeException e) {
        if (isTransient(e)
            || e instanceof IncompleteCompactionException
            || e instanceof StorageException) {
          LOG.warn(
              "Compaction of table {} failed and will be repeated: {}",
              table.getName(),
              e.getMessage());
        } else if (!Thread.currentThread().isInterrupted()) {
          throw e;
        }
      }
      Thread.sleep(Math.max(0, interval.minus(stopwatch.elapsed()).toMillis()));
    }
  }

  private static boolean isTransient(RuntimeException failure) {
    return failure instanceof TableUnavailableException
        || failure instanceof CommitOutcomeUnknownException
        || failure instanceof LeaseClosedException
        || failure instanceof VersionUnavailableException
        || (failure instanceof StorageException storage && storage.isRetryable());
  }

  /** Excludes the exceptions with which a listener or an engine cancels the work. */
  private static boolean mayBeCausedByFile(RuntimeException failure) {
    return !isTransient(failure)
        && (failure instanceof TablelogException
            || failure instanceof IllegalArgumentException
            || failure instanceof StorageException
            || failure instanceof UncheckedIOException);
  }

  private Predicate findChangedPartitions(Snapshot snapshot) {
    if (examinedVersion < 0) {
      return Predicates.alwaysTrue();
    }
    Set<Partition> partitions = new HashSet<>(deferredPartitions);
    for (Change change :
        table.readChanges(examinedVersion, snapshot.getVersion(), Predicates.alwaysTrue())) {
      change.addedFiles().forEach(file -> partitions.add(file.getPartition()));
    }
    return FileGroups.coverPartitions(snapshot.getDefinition(), partitions);
  }

  private static long weighGroup(List<DataFile> group) {
    return Math.max(
        FileGroups.sumByteCounts(group),
        group.size() * (MAX_COMMIT_BYTE_COUNT / MAX_COMMIT_FILE_COUNT));
  }

  /** Ignores statistics: the combined bounds of files that do not match may match. */
  private static boolean mayMatchPartition(BoundPredicate predicate, DataFile file) {
    return predicate.mayMatch(
        DataFile.builder()
            .setPath(file.getPhysicalPath())
            .setPartition(file.getPartition())
            .build());
  }

  /** The commits of one pass. */
  private final class Pass {
    private final List<DataFile> added = new ArrayList<>();
    private final List<DataFile> removed = new ArrayList<>();
    private final Set<Partition> deferred = new HashSet<>();
    private final List<RuntimeException> failures = new ArrayList<>();
    private long version;
    private int commitCount;

    Pass(long version) {
      this.version = version;
    }

    void compactGroups(List<List<DataFile>> plannedGroups) {
      List<List<DataFile>> undeclared = omitDeclared(plannedGroups, group -> group);
      if (undeclared.isEmpty()) {
        return;
      }
      Instant readTime = Instant.now();
      try (Transaction transaction = table.beginTransaction()) {
        transaction.setOperation("compact");
        // Only files that are live at the transaction's version are protected from cleanup.
        List<Partition> partitions =
            undeclared.stream().map(group -> group.get(0).getPartition()).toList();
        Map<String, DataFile> liveFiles = CompactionCommit.scanLiveFiles(transaction, partitions);
        List<List<DataFile>> groups = new ArrayList<>();
        for (List<DataFile> planned : undeclared) {
          List<DataFile> current = CompactionCommit.listLiveFiles(planned, liveFiles);
          if (current.size() >= Math.min(2, planned.size())) {
            groups.add(current);
          }
        }
        if (!groups.isEmpty()) {
          // A transaction that declared its rewrite during the copy would have to redo the inputs.
          commitCopies(
              new CompactionCommit(transaction, table.getObjectStore(), fileStores, readTime),
              omitDeclared(copyReadableGroups(transaction, groups), FileCopy::inputs));
        }
      }
    }

    /** Bisects {@code groups} after a failure, and defers each group that fails by itself. */
    private List<FileCopy> copyReadableGroups(
        Transaction transaction, List<List<DataFile>> groups) {
      try {
        return copier.copyGroups(
            transaction, groups, options.withDefaultsOf(transaction.getDefinition()));
      } catch (RuntimeException e) {
        if (!mayBeCausedByFile(e)
            || Thread.currentThread().isInterrupted()
            || failures.size() == MAX_FAILED_GROUP_COUNT) {
          throw e;
        }
        if (groups.size() == 1) {
          failures.add(e);
          deferred.add(groups.get(0).get(0).getPartition());
          return List.of();
        }
      }
      return Lists.partition(groups, (groups.size() + 1) / 2).stream()
          .flatMap(half -> copyReadableGroups(transaction, half).stream())
          .toList();
    }

    private void commitCopies(CompactionCommit commit, List<FileCopy> copies) {
      Set<FileCopy> abandoned = Sets.newIdentityHashSet();
      abandoned.addAll(copies);
      commit
          .commitCopies(copies)
          .ifPresent(
              result -> {
                version = result.version();
                commitCount++;
                removed.addAll(result.removed());
                added.addAll(result.added());
                result.copies().forEach(abandoned::remove);
              });
      abandoned.forEach(copy -> deferred.add(copy.inputs().get(0).getPartition()));
    }

    private <T> List<T> omitDeclared(List<T> groups, Function<T, List<DataFile>> getFiles) {
      if (groups.isEmpty()) {
        return groups;
      }
      // The holder of an overdue lease has probably died; if not, it redoes the compacted files.
      Instant now = Instant.now();
      BoundPredicate declared =
          BoundPredicate.or(
              table.getLeases().stream()
                  .filter(lease -> lease.renewedAt().plus(lease.timeout()).isAfter(now))
                  .flatMap(lease -> lease.declaredPredicate().stream())
                  .toList());
      return omitGroups(groups, getFiles, file -> mayMatchPartition(declared, file));
    }

    private <T> List<T> omitGroups(
        List<T> groups,
        Function<T, List<DataFile>> getFiles,
        Function<DataFile, Boolean> isExcluded) {
      List<T> kept = new ArrayList<>();
      for (T group : groups) {
        List<DataFile> files = getFiles.apply(group);
        if (files.stream().anyMatch(isExcluded::apply)) {
          deferred.add(files.get(0).getPartition());
        } else {
          kept.add(group);
        }
      }
      return kept;
    }
  }
}
