package io.tablelog.sequencer.compaction;

import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import io.tablelog.client.Committed;
import io.tablelog.client.DefinitionCheck;
import io.tablelog.client.FileAllocator;
import io.tablelog.client.GroupRefusedException;
import io.tablelog.client.Table;
import io.tablelog.client.internal.commit.SequencedWrite;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.format.EntryPurpose;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.TableProperties;
import io.tablelog.parquet.copy.FileCopier;
import io.tablelog.parquet.copy.FileCopy;
import io.tablelog.parquet.deletion.DeletedPositions;
import io.tablelog.parquet.deletion.DeletionVectorWriter;
import io.tablelog.parquet.read.TableReader;
import io.tablelog.parquet.store.FileStores;
import io.tablelog.parquet.store.Transfers;
import io.tablelog.parquet.write.WriterOptions;
import io.tablelog.sequencer.index.KeyIndex;
import io.tablelog.sequencer.pipeline.Attempt;
import io.tablelog.sequencer.pipeline.AttemptContext;
import io.tablelog.sequencer.pipeline.Edits;
import io.tablelog.sequencer.pipeline.Operation;
import io.tablelog.sequencer.pipeline.PendingUploads;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Replaces groups of small files, each within one partition, by their copies. */
final class MergeOperation implements Operation {
  private static final Logger LOG = LoggerFactory.getLogger(MergeOperation.class);

  /** The copy of tiny files mostly waits for the store. */
  private static final int THREAD_COUNT = 16;

  /** Completes when the operation has ended, in any way. */
  final CompletableFuture<Void> completion = new CompletableFuture<>();

  private final Table table;
  private final TableDefinition definition;
  private final WriterOptions writerOptions;
  private final KeyIndex index;
  private final List<List<DataFile>> groups;

  /** Precedes every deletion that the copies lack. */
  private final long readTimeMs;

  private List<FileCopy> copies = List.of();
  private @Nullable FileAllocator allocator;

  /** The files of {@code groups} are those of a committed version with {@code definition}. */
  MergeOperation(
      Table table,
      TableDefinition definition,
      WriterOptions writerOptions,
      KeyIndex index,
      List<List<DataFile>> groups) {
    this.table = table;
    this.definition = definition;
    this.writerOptions = writerOptions;
    this.index = index;
    this.groups = groups;
    this.readTimeMs = table.getClock().millis();
  }

  /** Uploads and indexes the outputs, so that no group waits for either. */
  @Override
  public void prepareAttempt(AttemptContext context) {
    FileAllocator outputAllocator = context.getAllocator();
    PendingUploads store = context.createStore();
    FileCopier copier =
        new FileCopier(
            createReader(store),
            store,
            outputAllocator::allocatePath,
            writerOptions
                .withTargetByteCount(TableProperties.getTargetByteCount(definition))
                .withMemoryByteCount(writerOptions.memoryByteCount() / THREAD_COUNT));
    List<FileCopy> written =
        Transfers.runOnThreads(
            groups,
            Math.min(groups.size(), THREAD_COUNT),
            inputs -> {
              FileCopy copy = copier.copyLiveRows(inputs, List.of(), /* threadCount= */ 1);
              Transfers.awaitResult(index.prefetchFiles(copy.outputs(), store));
              return copy;
            });
    Transfers.awaitResult(store.getCompletion());
    copies = written;
    allocator = outputAllocator;
  }

  @Override
  public Result computeAttempt(AttemptContext context) {
    FileAllocator current = context.getAllocator();
    if (!current.equals(allocator) || !context.getDefinition().equals(definition)) {
      completion.complete(null);
      return Result.Deferred.NOTHING_TO_COMMIT;
    }
    PendingUploads store = context.createStore();
    TableReader reader = createReader(store);
    List<DataFile> inputs = context.findFiles(groups.stream().flatMap(List::stream).toList());
    Map<String, DataFile> inputsByPath = Maps.uniqueIndex(inputs, DataFile::getPhysicalPath);
    Map<String, RoaringBitmap> livePositions = new HashMap<>();
    Streams.forEachPair(
        inputs.stream(),
        Transfers.awaitResult(
            reader.getVectorReader().readPositions(inputs, index::listKnownVectors))
            .stream(),
        (file, deleted) ->
            livePositions.put(
                file.getPhysicalPath(),
                TableReader.getLivePositions(file, deleted.computeUnion())));
    DeletionVectorWriter vectors = new DeletionVectorWriter(store, current::allocateVectorPath);
    Edits edits = new Edits(new ArrayList<>(), new ArrayList<>());
    Map<String, RoaringBitmap> storedIdPositions = new HashMap<>();
    for (FileCopy copy : copies) {
      List<RoaringBitmap> deleted = findDeletedPositions(copy, inputsByPath, livePositions);
      if (deleted == null) {
        continue;
      }
      copy.inputs().stream()
          .map(input -> inputsByPath.get(input.getPhysicalPath()))
          .filter(input -> input != null)
          .forEach(edits.removed()::add);
      Streams.forEachPair(
          copy.outputs().stream(),
          copy.translatePositions(deleted, reader).stream(),
          (output, mask) -> {
            if (mask.getLongCardinality() < output.getPhysicalRowCount()) {
              edits.added().add(maskOutput(output, mask, vectors));
              storedIdPositions.put(
                  output.getPhysicalPath(),
                  RoaringBitmap.bitmapOfRange(0, output.getPhysicalRowCount()));
            }
          });
    }
    if (edits.removed().isEmpty()) {
      completion.complete(null);
      return Result.Deferred.NOTHING_TO_COMMIT;
    }
    return new Result.Computed(
        new Attempt(
            new SequencedWrite.Content(
                "compact",
                EntryPurpose.GENERAL,
                List.of(),
                /* reads= */ null,
                DefinitionCheck.requireDefinition(definition)),
            edits,
            CompletableFuture.allOf(vectors.uploadVectors(), store.getCompletion()),
            storedIdPositions));
  }

  @Override
  public void recordCommit(Attempt attempt, Committed committed, int attemptCount) {
    completion.complete(null);
  }

  @Override
  public void recordRefusal(GroupRefusedException refusal) {
    throw new IllegalStateException("A merge has no members", refusal);
  }

  @Override
  public void recordFailure(Throwable failure) {
    LOG.debug("Small files of table {} are left to maintenance", table.getName(), failure);
    completion.complete(null);
  }

  @Override
  public String toString() {
    return "A merge of %d files".formatted(groups.stream().mapToInt(List::size).sum());
  }

  /**
   * Returns the copied rows of each input that are no longer live in it. Returns null if a restore
   * has revived other rows, or has given an input other row ids.
   */
  private static @Nullable List<RoaringBitmap> findDeletedPositions(
      FileCopy copy, Map<String, DataFile> inputsByPath, Map<String, RoaringBitmap> livePositions) {
    List<RoaringBitmap> deleted = new ArrayList<>();
    for (DataFile input : copy.inputs()) {
      RoaringBitmap copied = copy.copiedPositions().get(deleted.size());
      RoaringBitmap live = livePositions.getOrDefault(input.getPhysicalPath(), new RoaringBitmap());
      DataFile current = inputsByPath.getOrDefault(input.getPhysicalPath(), input);
      if (!copied.contains(live)
          || !current.getAttributes().firstRowId().equals(input.getAttributes().firstRowId())) {
        return null;
      }
      deleted.add(RoaringBitmap.andNot(copied, live));
    }
    return deleted;
  }

  private DataFile maskOutput(DataFile output, RoaringBitmap mask, DeletionVectorWriter vectors) {
    if (mask.isEmpty()) {
      return output;
    }
    var vector = vectors.extendVector(output, DeletedPositions.NONE, mask, readTimeMs);
    index.addVector(output, vector.positions());
    return output.withDeletionVector(vector.vector());
  }

  /** The inputs are never outside the table. */
  private TableReader createReader(PendingUploads store) {
    return new TableReader(definition, store, new FileStores(Map.of()));
  }
}
