package io.tablelog.sequencer;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import io.tablelog.client.BatchGroups;
import io.tablelog.client.BatchId;
import io.tablelog.client.Change;
import io.tablelog.client.Committed;
import io.tablelog.client.FileAllocator;
import io.tablelog.client.GroupRefusedException;
import io.tablelog.client.GroupedBatch;
import io.tablelog.client.PreviousBatch;
import io.tablelog.client.Table;
import io.tablelog.client.Transaction;
import io.tablelog.client.internal.sequencing.SequencerClient;
import io.tablelog.core.driver.CommitPolicy;
import io.tablelog.core.expression.Predicate;
import io.tablelog.core.expression.PredicateWidening;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.MarkerFiles;
import io.tablelog.core.file.RowCounts;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.service.TableService;
import io.tablelog.jobs.markers.ReplacedMarkers;
import io.tablelog.jobs.rewrite.BlockingJob;
import io.tablelog.parquet.deletion.DeletedPositions;
import io.tablelog.parquet.deletion.DeletionVectorReader;
import io.tablelog.parquet.deletion.DeletionVectorWriter;
import io.tablelog.parquet.store.TaskUploads;
import io.tablelog.parquet.store.Transfers;
import io.tablelog.sequencer.pipeline.Edits;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/**
 * Commits one change batch whose keys an engine has divided among tasks. The tasks find the old
 * rows and write the new ones, so this process holds only deleted positions. Internal to Tablelog's
 * modules.
 */
public final class ShardedCommit {
  /** A table's servers take a batch of up to this many changes, which therefore needs no shards. */
  public static final int MAX_SERVED_CHANGE_COUNT = ChangeBatchRouter.MAX_SERVED_CHANGE_COUNT;

  /** The work for one shard. It may run several times. */
  public interface Task<T extends Serializable> extends Serializable {
    T computeResult(ChangeShard shard);
  }

  /** Shards with disjoint keys, whose changes are the same in every call. */
  public interface Shards {
    int getShardCount();

    /** Returns one result for each of {@code shardIndexes}, in their order. */
    <T extends Serializable> List<T> runTasks(List<Integer> shardIndexes, Task<T> task);
  }

  private final Table table;
  private final Transaction transaction;
  private final Shards shards;
  private final UnaryOperator<TableDefinition> selectKey;
  private final List<Integer> shardIndexes;
  private final Map<Integer, ChangeShard.Output> outputs = new TreeMap<>();

  /** The definition and the files that {@link #outputs} were computed for. */
  private @Nullable TableDefinition appliedDefinition;

  private Set<DataFile> appliedFiles = Set.of();

  private List<Predicate> predicates = List.of();

  /** Covers all of {@link #predicates}, and has a bounded size. */
  private Predicate readPredicate = Predicates.alwaysFalse();

  /** The caller closes {@code transaction}. */
  public ShardedCommit(Table table, Transaction transaction, Shards shards) {
    this(table, transaction, shards, UnaryOperator.identity());
  }

  /** {@code selectKey} returns the table's definition with the key under which the shards apply. */
  public ShardedCommit(
      Table table,
      Transaction transaction,
      Shards shards,
      UnaryOperator<TableDefinition> selectKey) {
    this.selectKey = selectKey;
    this.table = table;
    this.transaction = transaction;
    this.shards = shards;
    this.shardIndexes = IntStream.range(0, shards.getShardCount()).boxed().toList();
    transaction.setOperation(Sequencer.OPERATION);
  }

  /**
   * Has the outcomes of {@link KeyedTable#commitBatch}. After a conflict, it runs the affected
   * shards again.
   *
   * @param batch null for a commit without a batch id
   * @param checkInput throws if the changes depend on rows of the table that have changed
   */
  public Committed commitBatch(
      @Nullable BatchId batch, @Nullable PreviousBatch previous, Runnable checkInput) {
    GroupedBatch member =
        GroupedBatch.of(batch == null ? KeyedTable.generateBatchId() : batch, Sequencer.OPERATION);
    return SequencerClient.runInWriterOrder(
        table,
        member,
        () ->
            new Rounds(
                    previous == null
                        ? member.withIncreasingNumber()
                        : member.withPredecessor(previous),
                    checkInput)
                .runRounds());
  }

  private final class Rounds extends BlockingJob<Committed> {
    private final GroupedBatch member;
    private final Runnable checkInput;
    private Edits edits = Edits.NONE;

    Rounds(GroupedBatch member, Runnable checkInput) {
      super(transaction);
      this.member = member;
      this.checkInput = checkInput;
    }

    /** A round runs whole shards again, so it may need more than the default exclusive time. */
    Committed runRounds() {
      redoBacklog();
      CommitPolicy.Size size =
          CommitPolicy.Size.classifyCommit(
              /* isCompaction= */ false, edits.removed().size(), edits.added());
      return commitWithRetries(
          CommitPolicy.createDefault(size).withMaxExclusive(TableService.MAX_RESERVATION));
    }

    @Override
    protected RoundSize collectBacklog() {
      List<Change> changes = transaction.advanceReadVersion();
      checkInput.run();
      return changes.isEmpty() ? RoundSize.EMPTY : RoundSize.SMALL;
    }

    @Override
    protected void redoBacklog() {
      transaction.cancelRemovals(edits.removed());
      transaction.cancelAdditions(edits.added());
      edits = applyShards();
      transaction.removeFiles(edits.removed());
      transaction.addFiles(edits.added());
    }

    @Override
    protected Committed commitTransaction() {
      return ShardedCommit.this.sendCommit(member);
    }

    @Override
    protected String getSubject() {
      return "The upserts";
    }

    @Override
    protected String describeRemedy() {
      return "Send smaller batches, or give the job more cores.";
    }
  }

  private Committed sendCommit(GroupedBatch member) {
    RowCounts counts =
        outputs.values().stream()
            .map(ChangeShard.Output::rowCounts)
            .reduce(RowCounts.ZERO, RowCounts::addCounts);
    try {
      Committed committed =
          BatchGroups.awaitCommit(
              transaction.getAsync().commitGroup(List.of(member.withRowCounts(counts))));
      return IgnoredChanges.reportCommit(table, member.getBatch(), committed, counts);
    } catch (GroupRefusedException refusal) {
      Committed original = refusal.getDuplicates().get(0);
      if (original == null) {
        throw refusal.getFailures().getOrDefault(0, refusal);
      }
      return original;
    }
  }

  private Edits applyShards() {
    TableDefinition definition = selectKey.apply(transaction.getDefinition());
    if (!definition.equals(appliedDefinition)) {
      predicates = shards.runTasks(shardIndexes, shard -> shard.computePredicate(definition));
      readPredicate =
          PredicateWidening.coverPredicate(Predicates.or(predicates), definition.getSchema());
      outputs.clear();
      appliedDefinition = definition;
    }
    transaction.setDefinitionCheck(GroupChanges.requireDefinition(transaction.getDefinition()));
    List<DataFile> files = List.copyOf(transaction.scanFiles(readPredicate));
    // Unlike equality, the order of files distinguishes their row ids.
    Set<DataFile> sortedFiles = ImmutableSortedSet.copyOf(files);
    List<DataFile> changedFiles = List.copyOf(Sets.symmetricDifference(appliedFiles, sortedFiles));
    appliedFiles = sortedFiles;
    outputs
        .keySet()
        .removeIf(
            index ->
                changedFiles.stream()
                    .anyMatch(
                        predicates.get(index).bindToSchema(definition.getSchema())::mayMatch));
    List<Integer> pending =
        shardIndexes.stream().filter(index -> !outputs.containsKey(index)).toList();
    FileAllocator allocator = transaction.getFileAllocator();
    long timeMs = table.getClock().millis();
    List<ChangeShard.Output> results =
        shards.runTasks(pending, shard -> shard.applyChanges(definition, files, allocator, timeMs));
    TaskUploads.checkUploads(
        table.getObjectStore(), Lists.transform(results, ChangeShard.Output::newFiles));
    Streams.forEachPair(pending.stream(), results.stream(), outputs::put);
    return uploadVectors(definition, files, timeMs);
  }

  /** Combines the outputs, several of which may delete rows of one file. */
  private Edits uploadVectors(TableDefinition definition, List<DataFile> files, long timeMs) {
    List<DataFile> added = new ArrayList<>();
    Map<String, RoaringBitmap> positionsByPath = new HashMap<>();
    for (ChangeShard.Output output : outputs.values()) {
      added.addAll(output.newFiles());
      output
          .positionsByPath()
          .forEach(
              (path, positions) ->
                  positionsByPath
                      .computeIfAbsent(path, unused -> new RoaringBitmap())
                      .or(positions));
    }
    List<DataFile> removed =
        files.stream().filter(file -> positionsByPath.containsKey(file.getPhysicalPath())).toList();
    Iterator<DeletedPositions> vectors =
        Transfers.awaitResult(
                new DeletionVectorReader(table.getObjectStore())
                    .readPositions(removed, file -> List.of()))
            .iterator();
    var writer =
        new DeletionVectorWriter(
            table.getObjectStore(), transaction.getFileAllocator()::allocateVectorPath);
    for (DataFile file : removed) {
      DeletedPositions current = vectors.next();
      RoaringBitmap additional = requireNonNull(positionsByPath.get(file.getPhysicalPath()));
      if (MarkerFiles.isMarkerFile(file)) {
        added.addAll(
            ReplacedMarkers.rewriteFile(
                definition,
                table.getObjectStore(),
                transaction.getFileAllocator(),
                file,
                additional,
                table.getClock().instant()));
      } else if (additional.getLongCardinality() < file.getLiveRowCount()) {
        added.add(
            file.withDeletionVector(
                writer.extendVector(file, current, additional, timeMs).vector()));
      }
    }
    Transfers.awaitResult(writer.uploadVectors());
    return new Edits(removed, added);
  }
}
