package io.tablelog.flink.sink.commit;

import io.tablelog.client.BatchId;
import io.tablelog.client.Committed;
import io.tablelog.client.PreviousBatch;
import io.tablelog.client.Table;
import io.tablelog.client.Transaction;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.parquet.store.FileStores;
import io.tablelog.parquet.store.Transfers;
import io.tablelog.sequencer.ChangeBatch;
import io.tablelog.sequencer.ChangeBatchParts;
import io.tablelog.sequencer.KeyedTable;
import io.tablelog.sequencer.ShardedCommit;
import io.tablelog.storage.StorageException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Commits the chunks of {@code ChangeWriter}s as one change batch. A batch that exceeds {@code
 * shardByteCount} is divided by key into temporary files, so that the heap holds one shard at a
 * time. Such a batch, or one that depends on rows of the table, is a transaction of this process.
 */
public record ChangeCommit(
    Table table, ReadValidator validator, Map<String, String> environment, long shardByteCount) {
  /** With {@link #CHANGE_OVERHEAD_BYTE_COUNT}, a shard has fewer than 1,050,000 changes. */
  public static final long DEFAULT_SHARD_BYTE_COUNT = 128 << 20;

  private static final int CHANGE_OVERHEAD_BYTE_COUNT = 128;
  private static final int READ_THREAD_COUNT = 8;
  private static final Logger LOG = LoggerFactory.getLogger(ChangeCommit.class);

  /** A chunk of an uncommitted batch has been deleted. */
  static final class MissingChunkException extends RuntimeException {
    private static final long serialVersionUID = 1;

    MissingChunkException(String path) {
      super("The uploaded changes at path=" + path + " do not exist");
    }
  }

  /** Reports a duplicate if any batch has the number of {@code id}, whatever its source id. */
  public Committed commitChunks(List<DataFile> chunks, BatchId id) {
    Optional<Committed> original = findOriginal(id);
    if (original.isPresent()) {
      return original.get();
    }
    try {
      Committed committed = sendCommit(chunks, id);
      deleteChunks(chunks);
      return committed;
    } catch (MissingChunkException e) {
      // An earlier attempt that is still running deletes the chunks after its commit.
      return findOriginal(id).orElseThrow(() -> e);
    }
  }

  private Optional<Committed> findOriginal(BatchId id) {
    return table.findBatch(id).map(original -> new Committed(original.version(), true));
  }

  private Committed sendCommit(List<DataFile> chunks, BatchId id) {
    PreviousBatch previous =
        table
            .findLastBatch(id.writerId())
            .filter(last -> last.batch().batchNumber() == id.batchNumber() - 1)
            .map(last -> PreviousBatch.of(last.batch()))
            .orElse(PreviousBatch.NONE);
    TableDefinition current = table.getSnapshot().getDefinition();
    ChangeBatch first = readChunk(chunks.get(0));
    FormerKey key = new FormerKey(table, ChangeBatchParts.getPrimaryKey(first));
    try {
      TableDefinition keyed = key.restoreKey(current);
      return applyChunks(
          chunks,
          chunk ->
              ChangeBatchParts.omitDroppedFields(
                  chunk.equals(chunks.get(0)) ? first : readChunk(chunk), keyed),
          key,
          id,
          previous);
    } catch (IllegalArgumentException refusal) {
      if (key.isDeclaredIn(table.getDefinition())) {
        throw refusal;
      }
      throw new IllegalArgumentException(
          "The table's primary key or sequence column differs from that of the batch. %s. %s"
              .formatted(refusal.getMessage(), key.describeRemedy(table.getDefinition())),
          refusal);
    }
  }

  private Committed applyChunks(
      List<DataFile> chunks,
      Function<DataFile, ChangeBatch> readChanges,
      FormerKey key,
      BatchId id,
      PreviousBatch previous) {
    long byteCount =
        chunks.stream()
            .mapToLong(
                chunk -> estimateHeapByteCount(chunk.getByteCount(), chunk.getLiveRowCount()))
            .sum();
    if (byteCount <= shardByteCount
        && validator.reads().isEmpty()
        && key.isDeclaredIn(table.getDefinition())) {
      ChangeBatch changes =
          ChangeBatchParts.concatBatches(
              Transfers.runOnThreads(chunks, READ_THREAD_COUNT, readChanges));
      try {
        return KeyedTable.of(table, environment).commitBatch(changes, id, previous);
      } catch (IllegalArgumentException e) {
        // Shards have no limit on partitions, and repeat any other refusal.
        LOG.info("The sequencer has refused {}, so this task applies it", id, e);
      }
    }
    try (FileStores fileStores = new FileStores(environment);
        SpilledShards shards =
            new SpilledShards(
                table.getObjectStore(),
                fileStores,
                Math.toIntExact(byteCount / shardByteCount + 1))) {
      chunks.forEach(chunk -> shards.addChanges(readChanges.apply(chunk)));
      try (Transaction transaction = table.beginTransaction()) {
        Runnable validateReads =
            () -> {
              validator.validateReads(transaction, id);
              key.validateRows(transaction, id);
            };
        validateReads.run();
        return new ShardedCommit(table, transaction, shards, key::restoreKey)
            .commitBatch(id, previous, validateReads);
      }
    }
  }

  static long estimateHeapByteCount(long valueByteCount, long changeCount) {
    return valueByteCount + changeCount * CHANGE_OVERHEAD_BYTE_COUNT;
  }

  private ChangeBatch readChunk(DataFile chunk) {
    return ChangeBatch.fromBytes(
        Transfers.awaitResult(table.getObjectStore().getObject(chunk.getPath()))
            .orElseThrow(() -> new MissingChunkException(chunk.getPath()))
            .bytes());
  }

  private void deleteChunks(List<DataFile> chunks) {
    try {
      Transfers.awaitResult(
          table.getObjectStore().deleteObjects(chunks.stream().map(DataFile::getPath).toList()));
    } catch (StorageException e) {
      LOG.debug("Cleanup will delete the uploaded changes after their lease closes", e);
    }
  }
}
