package io.tablelog.jobs.compaction;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import io.tablelog.client.Change;
import io.tablelog.client.Transaction;
import io.tablelog.core.driver.CommitPolicy;
import io.tablelog.core.expression.PartitionPredicates;
import io.tablelog.core.expression.Predicate;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.TableProperties;
import io.tablelog.jobs.FileGroups;
import io.tablelog.jobs.markers.MarkerExpiry;
import io.tablelog.jobs.rewrite.BlockingJob;
import io.tablelog.parquet.copy.FileCopy;
import io.tablelog.parquet.copy.RowPermutation;
import io.tablelog.parquet.deletion.DeletedPositions;
import io.tablelog.parquet.deletion.DeletionVectorWriter;
import io.tablelog.parquet.read.TableReader;
import io.tablelog.parquet.store.FileStores;
import io.tablelog.parquet.store.Transfers;
import io.tablelog.storage.ObjectStore;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Stream;
import org.roaringbitmap.RoaringBitmap;

/**
 * Commits the copies of one compaction transaction. Rows that other jobs have deleted from the
 * inputs meanwhile are deleted from the outputs too, by deletion vectors.
 */
final class CompactionCommit extends BlockingJob<CompactionCommit.Result> {
  /** A larger compaction reads the row ids of its sorted outputs for each attempt. */
  private static final long MAX_PERMUTED_ROW_COUNT =
      Math.min(1 << 30, Runtime.getRuntime().maxMemory() / 8 / RowPermutation.PEAK_ROW_BYTE_COUNT);

  private final Transaction transaction;
  private final ObjectStore store;
  private final TableReader reader;
  private final Instant readTime;
  private final MarkerExpiry markerExpiry;
  private final IdentityHashMap<FileCopy, OutputMasks> masksByCopy = new IdentityHashMap<>();
  private final Map<String, List<DeletedPositions>> knownVectorsByPath = new HashMap<>();
  private List<FileCopy> copies = List.of();
  private List<Group> groups = List.of();
  private MarkerExpiry.Edits edits = new MarkerExpiry.Edits(List.of(), List.of());

  /** Whether the commit has met a group of upserts, and so will need several rounds. */
  private boolean hasMetGroup;

  /**
   * A copy as of the transaction's read version.
   *
   * @param inputs those of the copy's inputs that are still live, with their current vectors
   * @param outputs those of its outputs that still have a live row, with vectors for the others
   */
  private record Group(FileCopy copy, List<DataFile> inputs, List<DataFile> outputs) {}

  /**
   * What was committed.
   *
   * @param version empty if no copy was committed
   * @param abandonedCopies those that concurrent changes have invalidated
   */
  record Result(
      OptionalLong version,
      List<DataFile> removed,
      List<DataFile> added,
      List<FileCopy> abandonedCopies) {}

  /**
   * {@code readTime} must precede every commit after the version at which the inputs were copied.
   */
  CompactionCommit(
      Transaction transaction, ObjectStore store, FileStores fileStores, Instant readTime) {
    super(transaction);
    this.transaction = transaction;
    this.store = store;
    this.reader = new TableReader(transaction.getDefinition(), store, fileStores);
    this.readTime = readTime;
    this.markerExpiry = new MarkerExpiry(transaction, store, reader, readTime);
  }

  Result commitCopies(List<FileCopy> committedCopies) {
    copies = committedCopies;
    setGroups(copies.stream().map(copy -> new Group(copy, copy.inputs(), copy.outputs())).toList());
    if (groups.isEmpty()) {
      return abandonCopies();
    }
    transaction.getAsync().setLockPredicate(matchPartitions(groups));
    CommitPolicy.Size size =
        CommitPolicy.Size.classifyCommit(
            /* isCompaction= */ true, edits.removed().size(), edits.added());
    return commitWithRetries(CommitPolicy.createDefault(size).withAdmittedAppends(true));
  }

  @Override
  protected Result commitTransaction() {
    long version = transaction.commitWithoutBatchId().version();
    return new Result(
        OptionalLong.of(version),
        edits.removed(),
        edits.added(),
        listAbandonedCopies(copies, groups));
  }

  @Override
  protected RoundSize collectBacklog() {
    List<Change> changes = transaction.advanceReadVersion();
    if (!reader.getDefinition().getSchema().equals(transaction.getDefinition().getSchema())) {
      finishJob(abandonCopies());
    }
    hasMetGroup |= changes.stream().anyMatch(change -> !change.entry().members().isEmpty());
    return changes.isEmpty()
        ? RoundSize.EMPTY
        : changes.stream().anyMatch(BlockingJob::isLargeCommit) ? RoundSize.LARGE : RoundSize.SMALL;
  }

  @Override
  protected void redoBacklog() {
    if (hasMetGroup
        && copies.stream().filter(FileCopy::isSorted).mapToLong(FileCopy::getRowCount).sum()
            <= MAX_PERMUTED_ROW_COUNT) {
      groups.forEach(group -> getMasks(group.copy()).loadPermutation());
    }
    setGroups(updateGroups(groups));
    if (groups.isEmpty()) {
      finishJob(abandonCopies());
    }
  }

  @Override
  protected String getSubject() {
    return "The compaction";
  }

  @Override
  protected String describeRemedy() {
    return "Give it more cores, or compact fewer partitions at once.";
  }

  private void setGroups(List<Group> next) {
    transaction.cancelRemovals(edits.removed());
    transaction.cancelAdditions(edits.added());
    groups = next;
    if (!groups.isEmpty()) {
      edits =
          markerExpiry.addBound(
              groups.stream().flatMap(group -> group.inputs().stream()).toList(),
              groups.stream().flatMap(group -> group.outputs().stream()).toList());
      transaction.removeFiles(edits.removed());
      transaction.addFiles(edits.added());
    }
  }

  private Result abandonCopies() {
    return new Result(OptionalLong.empty(), List.of(), List.of(), copies);
  }

  private static List<FileCopy> listAbandonedCopies(List<FileCopy> copies, List<Group> committed) {
    Set<FileCopy> abandoned = Sets.newIdentityHashSet();
    abandoned.addAll(copies);
    committed.forEach(group -> abandoned.remove(group.copy()));
    return List.copyOf(abandoned);
  }

  private Predicate matchPartitions(List<Group> groups) {
    return PartitionPredicates.matchPartitions(
        transaction.getDefinition().getSchema(),
        Lists.transform(groups, group -> group.copy().getPartition()));
  }

  private List<Group> updateGroups(List<Group> groups) {
    boolean mayWriteVectors = TableProperties.allowsDeletionVectors(transaction.getDefinition());
    Map<String, DataFile> liveFiles = scanLiveFiles(transaction, matchPartitions(groups));
    List<Group> updated = new ArrayList<>();
    List<FileCopy> changedCopies = new ArrayList<>();
    for (Group group : groups) {
      if (listLiveFiles(group.copy().inputs(), liveFiles).equals(group.inputs())
          && hasSameLineage(group.copy(), liveFiles)) {
        updated.add(group);
      } else if (mayWriteVectors
          && group.inputs().stream().allMatch(DataFile::hasLineage)
          && hasSameLineage(group.copy(), liveFiles)) {
        changedCopies.add(group.copy());
      }
    }
    Map<String, RoaringBitmap> livePositions = readChangedInputs(changedCopies, liveFiles);
    DeletionVectorWriter vectors =
        new DeletionVectorWriter(store, transaction.getFileAllocator()::allocateVectorPath);
    for (FileCopy copy : changedCopies) {
      findDeletedPositions(copy, livePositions)
          .filter(deleted -> !isMostlyRemoved(copy, liveFiles))
          .ifPresent(
              deleted ->
                  updated.add(
                      new Group(
                          copy,
                          listLiveFiles(copy.inputs(), liveFiles),
                          maskOutputs(copy, deleted, vectors))));
    }
    Transfers.awaitResult(vectors.uploadVectors());
    return updated;
  }

  /** Returns the files of {@code partitions} by path. */
  static Map<String, DataFile> scanLiveFiles(Transaction transaction, Predicate partitions) {
    return Maps.uniqueIndex(
        transaction.scanFilesForCompaction(partitions), DataFile::getPhysicalPath);
  }

  /** Returns those of {@code files} whose paths are still live, with their current vectors. */
  static List<DataFile> listLiveFiles(List<DataFile> files, Map<String, DataFile> liveFiles) {
    return files.stream()
        .flatMap(file -> Stream.ofNullable(liveFiles.get(file.getPhysicalPath())))
        .toList();
  }

  /** An upgrade or a restore may have given an input other row ids than its copy has. */
  private static boolean hasSameLineage(FileCopy copy, Map<String, DataFile> liveFiles) {
    return copy.inputs().stream()
        .allMatch(
            input ->
                input
                    .getAttributes()
                    .firstRowId()
                    .equals(
                        liveFiles
                            .getOrDefault(input.getPhysicalPath(), input)
                            .getAttributes()
                            .firstRowId()));
  }

  /** Such a copy, which usually lost to another compaction, would be mostly deleted rows. */
  private static boolean isMostlyRemoved(FileCopy copy, Map<String, DataFile> liveFiles) {
    return 2 * FileGroups.sumByteCounts(listLiveFiles(copy.inputs(), liveFiles))
        <= FileGroups.sumByteCounts(copy.inputs());
  }

  /** Returns the live positions, by path, of each input that has another vector or was removed. */
  private Map<String, RoaringBitmap> readChangedInputs(
      List<FileCopy> copies, Map<String, DataFile> liveFiles) {
    Map<String, RoaringBitmap> livePositions = new HashMap<>();
    List<DataFile> changedFiles = new ArrayList<>();
    for (DataFile input : copies.stream().flatMap(copy -> copy.inputs().stream()).toList()) {
      DataFile current = liveFiles.get(input.getPhysicalPath());
      if (current == null) {
        livePositions.put(input.getPhysicalPath(), new RoaringBitmap());
      } else if (!current.equals(input)) {
        changedFiles.add(current);
      }
    }
    Streams.forEachPair(
        changedFiles.stream(),
        Transfers.awaitResult(
            reader
                .getVectorReader()
                .readPositions(
                    changedFiles,
                    file -> knownVectorsByPath.getOrDefault(file.getPhysicalPath(), List.of())))
            .stream(),
        (file, deleted) -> {
          knownVectorsByPath.put(file.getPhysicalPath(), List.of(deleted));
          livePositions.put(
              file.getPhysicalPath(), TableReader.getLivePositions(file, deleted.computeUnion()));
        });
    return livePositions;
  }

  /**
   * Returns the copied rows of each input that are deleted, or empty if a restore revived others.
   */
  private static Optional<List<RoaringBitmap>> findDeletedPositions(
      FileCopy copy, Map<String, RoaringBitmap> livePositions) {
    List<RoaringBitmap> deleted = new ArrayList<>();
    for (int index = 0; index < copy.inputs().size(); index++) {
      RoaringBitmap copied = copy.copiedPositions().get(index);
      RoaringBitmap live =
          livePositions.getOrDefault(copy.inputs().get(index).getPhysicalPath(), copied);
      if (!RoaringBitmap.andNot(live, copied).isEmpty()) {
        return Optional.empty();
      }
      deleted.add(RoaringBitmap.andNot(copied, live));
    }
    return Optional.of(deleted);
  }

  private OutputMasks getMasks(FileCopy copy) {
    return masksByCopy.computeIfAbsent(copy, unused -> new OutputMasks(copy, reader));
  }

  private List<DataFile> maskOutputs(
      FileCopy copy, List<RoaringBitmap> deletedPositions, DeletionVectorWriter vectors) {
    List<DataFile> outputs = new ArrayList<>();
    Streams.forEachPair(
        copy.outputs().stream(),
        getMasks(copy).computeMasks(deletedPositions).stream(),
        (output, deleted) -> {
          if (deleted.isEmpty()) {
            outputs.add(output);
          } else if (deleted.getLongCardinality() < output.getPhysicalRowCount()) {
            outputs.add(
                output.withDeletionVector(
                    vectors.addVector(output, deleted, readTime.toEpochMilli())));
          }
        });
    return outputs;
  }
}
