package io.tablelog.sequencer.pipeline;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import io.tablelog.client.Change;
import io.tablelog.client.Snapshot;
import io.tablelog.client.Table;
import io.tablelog.client.VersionUnavailableException;
import io.tablelog.client.internal.session.TableSession;
import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.expression.PartitionPredicates;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.Partition;
import io.tablelog.core.file.StatisticsSelection;
import io.tablelog.core.schema.Field;
import io.tablelog.core.service.RequestContext;
import io.tablelog.parquet.store.Transfers;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Does the reads that keep the {@link LiveFiles} of a pipeline current. Its methods block, and run
 * one at a time, so a scan is always of the list's own version.
 */
final class LogFollower {
  /** A region with more files is scanned with each scope's own predicate instead. */
  private static final int MAX_SCANNED_FILE_COUNT =
      (int) Math.min(200_000, Runtime.getRuntime().maxMemory() >> 15);

  /** A scan costs less than reading this many entries. */
  private static final int MAX_FOLLOWED_ENTRY_COUNT = 2000;

  private final Table table;
  private final TableSession session;
  private final PipelineLoop loop;
  private final StepOrder order;

  /** Only the methods of this class replace the list, or change its version. */
  private @Nullable LiveFiles files;

  /** The size above which the list is discarded, with the regions that are no longer used. */
  private long maxFileCount;

  LogFollower(Table table, PipelineLoop loop, StepOrder order) {
    this.table = table;
    this.session = table.getAsync().getSession();
    this.loop = loop;
    this.order = order;
  }

  /** Moves to the committed {@code version}, unless the list has passed it. */
  synchronized void followToVersion(long version) {
    if (files == null || !tryReadEntries(files, version)) {
      followToSnapshot(readKnownSnapshot(version));
    }
  }

  /** Moves to the newest version that a server has in memory, which is at least the given one. */
  synchronized void followToKnownHead(long minVersion) {
    followToSnapshot(readKnownSnapshot(minVersion));
  }

  synchronized void followToConfirmedHead() {
    followToSnapshot(table.getSnapshot());
  }

  /** Rolls back every step. The next read starts a new list. */
  synchronized void discardFiles() {
    replaceFiles(null);
  }

  /** Runs {@code read} on the loop, with a list that has all files of {@code scope}, if any. */
  <T> T readFiles(@Nullable FileScope scope, Function<LiveFiles, T> read) {
    while (true) {
      List<T> result =
          loop.callTask(
              () ->
                  order.files != null && (scope == null || coversScope(order.files, scope))
                      ? List.of(read.apply(order.files))
                      : List.of());
      if (!result.isEmpty()) {
        return result.get(0);
      }
      loadScope(scope);
    }
  }

  private static boolean coversScope(LiveFiles files, FileScope scope) {
    return files.scannedScopes.contains(scope) || files.completeRegions.containsAll(scope.regions);
  }

  private synchronized void loadScope(@Nullable FileScope scope) {
    if (files == null) {
      followToKnownHead(0);
    }
    LiveFiles list = requireNonNull(files);
    if (scope == null || loop.callTask(() -> coversScope(list, scope))) {
      return;
    }
    try {
      scanScope(list, scope);
    } catch (VersionUnavailableException expired) {
      // No lease pins the list's version.
      Snapshot head = table.getSnapshot();
      if (head.getVersion() == list.getVersion()) {
        throw expired;
      }
      followToSnapshot(head);
    }
  }

  private void scanScope(LiveFiles list, FileScope scope) {
    StatisticsSelection statistics =
        StatisticsSelection.of(
            Set.copyOf(Lists.transform(list.getDefinition().getKeyFields(), Field::id)));
    Set<Partition> regions = Set.copyOf(Sets.difference(scope.regions, list.completeRegions));
    if (Collections.disjoint(regions, list.oversizedRegions)) {
      List<DataFile> scanned =
          ImmutableList.copyOf(
              Iterables.limit(
                  table
                      .getSnapshotAt(list.getVersion())
                      .withStatistics(statistics)
                      .iterateFiles(
                          Predicates.or(
                              PartitionPredicates.matchPartitions(
                                  list.getDefinition().getSchema(), regions),
                              scope.sharedRegion)),
                  MAX_SCANNED_FILE_COUNT + 1));
      if (scanned.size() <= MAX_SCANNED_FILE_COUNT) {
        addFiles(list, scanned, () -> list.completeRegions.addAll(regions));
        return;
      }
      loop.runTask(() -> list.oversizedRegions.addAll(regions));
    }
    BoundPredicate predicate = scope.predicate;
    addFiles(
        list,
        Transfers.awaitResult(
            session.scanFiles(list.getVersion(), predicate, statistics, RequestContext.NONE)),
        () -> list.scannedScopes.add(scope));
  }

  private void addFiles(LiveFiles list, List<DataFile> scanned, Runnable recordCoverage) {
    // One scope must fit, however large it is.
    maxFileCount = Math.max(maxFileCount, 2L * scanned.size());
    loop.runTask(
        () -> {
          scanned.forEach(list::addScannedFile);
          recordCoverage.run();
        });
  }

  private Snapshot readKnownSnapshot(long minVersion) {
    return Transfers.awaitResult(session.readSnapshot(TableSession.selectAtLeast(minVersion)));
  }

  private void followToSnapshot(Snapshot snapshot) {
    if (files == null || !tryReadEntries(files, snapshot.getVersion())) {
      replaceFiles(new LiveFiles(snapshot));
    }
    LiveFiles list = requireNonNull(files);
    loop.runTask(() -> list.format = snapshot.getFormat());
  }

  private void replaceFiles(@Nullable LiveFiles next) {
    files = next;
    maxFileCount = 2L * MAX_SCANNED_FILE_COUNT;
    loop.runTask(() -> order.replaceFiles(next));
  }

  /** Returns false if the list must start anew. */
  private boolean tryReadEntries(LiveFiles list, long version) {
    if (version - list.getVersion() > MAX_FOLLOWED_ENTRY_COUNT) {
      return false;
    }
    while (list.getVersion() < version) {
      List<Change> changes =
          Transfers.awaitResult(
                  table.getAsync().readChanges(list.getVersion(), version, Predicates.alwaysTrue()))
              .items();
      if (changes.isEmpty()
          || changes.stream().anyMatch(Change::isRedacted)
          || list.getFileCount() > maxFileCount) {
        return false;
      }
      try {
        loop.runTask(() -> changes.forEach(order::applyChange));
      } catch (RuntimeException | Error failure) {
        // The list may have a part of an entry.
        discardFiles();
        throw failure;
      }
    }
    return true;
  }
}
