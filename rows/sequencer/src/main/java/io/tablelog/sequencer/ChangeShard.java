package io.tablelog.sequencer;

import io.tablelog.client.FileAllocator;
import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.expression.Predicate;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.RowCounts;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.jobs.markers.InsertBounds;
import io.tablelog.parquet.deletion.DeletionVectorWriter;
import io.tablelog.parquet.read.TableReader;
import io.tablelog.parquet.store.FileStores;
import io.tablelog.parquet.store.Transfers;
import io.tablelog.parquet.write.WriterOptions;
import io.tablelog.sequencer.index.KeyIndex;
import io.tablelog.storage.ObjectStore;
import java.io.Serializable;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.roaringbitmap.RoaringBitmap;

/**
 * The changes of some keys of a {@link ShardedCommit}, in the process that runs their task.
 * Internal to Tablelog's modules.
 *
 * @param store the store whose root is the table's
 * @param limitsPartitions false for changes that their writer can no longer divide or withdraw
 */
public record ChangeShard(
    ChangeBatch changes,
    ObjectStore store,
    FileStores fileStores,
    WriterOptions writerOptions,
    boolean limitsPartitions) {
  /** Creates a shard with the limit of a change batch on partitions. */
  public ChangeShard(
      ChangeBatch changes, ObjectStore store, FileStores fileStores, WriterOptions writerOptions) {
    this(changes, store, fileStores, writerOptions, /* limitsPartitions= */ true);
  }

  /** The uploaded rows and markers of a shard, and the rows and markers that it deletes. */
  record Output(
      List<DataFile> newFiles, Map<String, RoaringBitmap> positionsByPath, RowCounts rowCounts)
      implements Serializable {}

  Predicate computePredicate(TableDefinition definition) {
    return bindChanges(definition).computeReadPredicate();
  }

  /**
   * Applies the changes to {@code files}, which include all that match {@link #computePredicate}.
   */
  Output applyChanges(
      TableDefinition definition, List<DataFile> files, FileAllocator allocator, long timeMs) {
    GroupChanges group = bindChanges(definition);
    BoundPredicate predicate = group.computeReadPredicate().bindToSchema(definition.getSchema());
    TableReader reader = new TableReader(definition, store, fileStores);
    KeyIndex index = KeyIndex.createUncached(definition, store, fileStores);
    group.resetStates(
        index
            .startSearch(definition, group.getKeys())
            .findRows(files.stream().filter(predicate::mayMatch).toList()),
        InsertBounds.findBound(definition, files),
        reader);
    group.applyBatch(0);
    DeletionVectorWriter markerVectors =
        new DeletionVectorWriter(store, allocator::allocateVectorPath);
    List<DataFile> newFiles =
        new NewFileWriter(reader, store, allocator, writerOptions, index, limitsPartitions)
            .writeFiles(group, markerVectors, timeMs);
    Transfers.awaitResult(markerVectors.uploadVectors());
    Map<String, RoaringBitmap> positionsByPath = new HashMap<>();
    group
        .computeDeletions()
        .forEach(
            (file, deletion) -> positionsByPath.put(file.getPhysicalPath(), deletion.additional()));
    group
        .findReplacedMarkers()
        .forEach((file, positions) -> positionsByPath.put(file.getPhysicalPath(), positions));
    return new Output(newFiles, positionsByPath, group.getRowCounts(0));
  }

  private GroupChanges bindChanges(TableDefinition definition) {
    return new GroupChanges(definition, List.of(changes.bindToDefinition(definition)));
  }
}
