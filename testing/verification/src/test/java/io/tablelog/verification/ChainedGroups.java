package io.tablelog.verification;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import io.tablelog.client.DefinitionCheck;
import io.tablelog.client.Snapshot;
import io.tablelog.client.internal.commit.SequencedWrite;
import io.tablelog.client.internal.commit.SequencerLease;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.DeletionVector;
import io.tablelog.core.format.EntryPurpose;
import io.tablelog.core.runtime.Futures;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/**
 * Groups of a {@link Sequencer} that are computed from the effects of their predecessors, and are
 * then sent together. The model refuses any that lands on other rows than it was computed from.
 */
final class ChainedGroups {
  /** {@code reads} is null for appends. */
  private record Group(
      List<StreamBatch> batches,
      SequencedWrite write,
      RowFilter reads,
      List<DataFile> removed,
      List<DataFile> added) {}

  private final Cluster cluster;
  private final Multiset<String> statistics;
  private final CheckedTable table;
  private final SequencerLease lease;
  private final List<Long> announcedAppends;
  private final Map<String, FileRows> filesByPath = new LinkedHashMap<>();
  private final List<Group> groups = new ArrayList<>();
  private final List<SequencedWrite> writes = new ArrayList<>();

  /** The groups admit {@code announcedAppends}, and add the next ones to that list. */
  ChainedGroups(
      Cluster cluster,
      Multiset<String> statistics,
      CheckedTable table,
      SequencerLease lease,
      List<Long> announcedAppends) {
    this.cluster = cluster;
    this.statistics = statistics;
    this.table = table;
    this.lease = lease;
    this.announcedAppends = announcedAppends;
  }

  /** Each of {@code members} has only appends, or only upserts. */
  CompletableFuture<Void> commitGroups(Snapshot snapshot, List<List<StreamBatch>> members) {
    NavigableSet<Long> ids = listIds(members.stream().flatMap(List::stream).toList());
    CompletableFuture<Void> computed =
        snapshot
            .scanFilesAsync(RowFilter.matchIds(ids.first(), ids.last()).predicate())
            .thenCompose(table::readFiles)
            .thenAccept(files -> files.forEach(this::putFile));
    for (List<StreamBatch> batches : members) {
      computed =
          computed
              .thenCompose(unused -> lease.beginWrite(this::recordAnnouncement))
              .thenCompose(write -> computeGroup(write, batches));
    }
    return computed
        .thenCompose(unused -> sendGroups(snapshot))
        .whenComplete((unused, failure) -> writes.forEach(SequencedWrite::close));
  }

  private void recordAnnouncement(List<DataFile> files, long requestId) {
    if (requestId != 0) {
      statistics.add("announced appends");
      announcedAppends.add(requestId);
    }
  }

  private CompletableFuture<Void> computeGroup(SequencedWrite write, List<StreamBatch> batches) {
    writes.add(write);
    NavigableSet<Long> ids = listIds(batches);
    boolean isAppend = batches.get(0).isAppend();
    Group group =
        new Group(
            batches,
            write,
            isAppend ? null : RowFilter.matchIds(ids.first(), ids.last()),
            new ArrayList<>(),
            new ArrayList<>());
    groups.add(group);
    List<Row> rows = List.of();
    for (StreamBatch batch : batches) {
      rows = batch.intent().transaction.apply(rows);
    }
    return deleteRows(group, isAppend ? Set.of() : ids)
        .thenAcceptBoth(
            table.writeFiles(write.getFileAllocator(), rows).thenCompose(table::readFiles),
            (unused, written) ->
                written.forEach(
                    file -> {
                      putFile(file);
                      group.added().add(file.file());
                    }));
  }

  private CompletableFuture<Void> deleteRows(Group group, Set<Long> ids) {
    String path = group.write().getFileAllocator().allocateVectorPath();
    ByteArrayOutputStream object = new ByteArrayOutputStream();
    for (FileRows file : List.copyOf(filesByPath.values())) {
      Set<TrackedRow> oldRows =
          Set.copyOf(
              file.listLiveRows().stream().filter(row -> ids.contains(row.row().id())).toList());
      if (oldRows.isEmpty()) {
        continue;
      }
      FileRows masked = file.deleteRows(oldRows);
      byte[] blob = masked.deletedPositions().toByteArray();
      DataFile described =
          file.file()
              .withDeletionVector(
                  new DeletionVector(
                      path,
                      object.size(),
                      blob.length,
                      masked.deletedPositions().cardinality(),
                      0,
                      List.of()));
      object.writeBytes(blob);
      group.removed().add(file.file());
      group.added().add(described);
      putFile(new FileRows(described, masked.rows(), masked.deletedPositions()));
    }
    return object.size() == 0
        ? completedFuture(null)
        : table.table.getObjectStore().putObject(path, object.toByteArray());
  }

  /** The network reorders the requests. Some never leave, as after a crash between two sends. */
  private CompletableFuture<Void> sendGroups(Snapshot snapshot) {
    List<Long> precedingAttempts = new ArrayList<>();
    List<CompletableFuture<Void>> outcomes = new ArrayList<>();
    boolean hasUnsentGroup = false;
    for (Group group : groups) {
      if (cluster.loop.drawChance(0.05)) {
        hasUnsentGroup = true;
        precedingAttempts.add(cluster.loop.random.nextLong() | 1);
        continue;
      }
      boolean followsUnsentGroup = hasUnsentGroup;
      boolean isLast = group.equals(groups.get(groups.size() - 1));
      SequencedWrite.Position position =
          new SequencedWrite.Position(
              snapshot.getVersion(),
              snapshot.getVersion(),
              snapshot.getFormat(),
              List.copyOf(precedingAttempts),
              isLast ? List.copyOf(announcedAppends) : List.of(),
              group.write().getFileAllocator().getLeaseId(),
              /* keepsLock= */ false);
      outcomes.add(
          new GroupCommit(cluster, statistics, table, group.batches())
              .sendOnce(
                  (operation, members) -> {
                    SequencedWrite.SentAttempt sent =
                        group
                            .write()
                            .sendAttempt(
                                new SequencedWrite.Content(
                                    operation,
                                    EntryPurpose.GENERAL,
                                    members,
                                    group.reads() == null
                                        ? null
                                        : snapshot.bindPredicate(group.reads().predicate()),
                                    DefinitionCheck.NONE),
                                group.removed(),
                                group.added(),
                                position);
                    precedingAttempts.add(sent.requestId());
                    return sent.outcome()
                        .thenApply(
                            committed -> {
                              cluster.loop.checkInvariant(
                                  !followsUnsentGroup,
                                  "a group landed without a preceding attempt",
                                  committed);
                              statistics.add(
                                  position.precedingAttempts().isEmpty()
                                      ? "first groups of chains"
                                      : "chained groups");
                              return committed;
                            });
                  }));
    }
    announcedAppends.clear();
    return Futures.collectResults(outcomes).thenAccept(unused -> {});
  }

  private void putFile(FileRows file) {
    filesByPath.put(file.file().getPhysicalPath(), file);
  }

  private static NavigableSet<Long> listIds(List<StreamBatch> batches) {
    NavigableSet<Long> ids = new TreeSet<>();
    batches.forEach(batch -> ids.addAll(Lists.transform(batch.rows(), Row::id)));
    return ids;
  }
}
