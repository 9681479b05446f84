package io.tablelog.flink.sink.commit;

import com.google.common.collect.Lists;
import com.google.common.math.IntMath;
import io.tablelog.client.internal.support.ScratchDirectory;
import io.tablelog.parquet.store.FileStores;
import io.tablelog.parquet.store.Transfers;
import io.tablelog.parquet.write.WriterOptions;
import io.tablelog.sequencer.ChangeBatch;
import io.tablelog.sequencer.ChangeBatchParts;
import io.tablelog.sequencer.ChangeShard;
import io.tablelog.sequencer.ShardedCommit;
import io.tablelog.storage.ObjectStore;
import java.io.IOException;
import java.io.Serializable;
import java.io.UncheckedIOException;
import java.math.RoundingMode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The shards of a large change batch, in temporary files. Their tasks run in succession. */
final class SpilledShards implements ShardedCommit.Shards, AutoCloseable {
  private static final int READ_THREAD_COUNT = 8;

  /**
   * Divides a chunk of 8 MiB into parts of about 256 KiB. G1 does not move an array of over 512
   * KiB, so larger parts fragment the heap until it has no room for their concatenation.
   */
  private static final int MIN_PART_COUNT = 32;

  private final ScratchDirectory scratch =
      new ScratchDirectory(WriterOptions.DEFAULT.temporaryDirectory());
  private final Map<Integer, List<Path>> pathsByShard = new TreeMap<>();
  private final ObjectStore store;
  private final FileStores fileStores;
  private final int maxShardCount;

  SpilledShards(ObjectStore store, FileStores fileStores, int maxShardCount) {
    this.store = store;
    this.fileStores = fileStores;
    this.maxShardCount = maxShardCount;
  }

  /** Appends {@code changes} to the shards of their keys. */
  void addChanges(ChangeBatch changes) {
    int partsPerShard = IntMath.divide(MIN_PART_COUNT, maxShardCount, RoundingMode.CEILING);
    try {
      for (var part :
          ChangeBatchParts.splitByKey(
                  ChangeBatchParts.omitSupersededChanges(changes), maxShardCount * partsPerShard)
              .entrySet()) {
        int shardIndex = part.getKey() / partsPerShard;
        List<Path> paths = pathsByShard.computeIfAbsent(shardIndex, unused -> new ArrayList<>());
        Path path = scratch.getPath().resolve(shardIndex + "-" + paths.size());
        paths.add(Files.write(path, part.getValue().toBytes()));
      }
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot write a shard of a change batch", e);
    }
  }

  @Override
  public int getShardCount() {
    return pathsByShard.size();
  }

  @Override
  public <T extends Serializable> List<T> runTasks(
      List<Integer> shardIndexes, ShardedCommit.Task<T> task) {
    List<List<Path>> shards = List.copyOf(pathsByShard.values());
    return shardIndexes.stream()
        .map(index -> task.computeResult(readShard(shards.get(index))))
        .toList();
  }

  /** The changes of a hot key are all in one shard, so they are reduced while it is read. */
  private ChangeShard readShard(List<Path> paths) {
    List<ChangeBatch> parts = new ArrayList<>();
    long unreducedByteCount = 0;
    for (List<Path> group : Lists.partition(paths, READ_THREAD_COUNT)) {
      for (ChangeBatch part :
          Transfers.runOnThreads(group, READ_THREAD_COUNT, SpilledShards::readPart)) {
        if (unreducedByteCount > ChangeCommit.DEFAULT_SHARD_BYTE_COUNT) {
          ChangeBatch reduced =
              ChangeBatchParts.omitSupersededChanges(ChangeBatchParts.concatBatches(parts));
          parts = new ArrayList<>(List.of(reduced));
          unreducedByteCount = 0;
        }
        parts.add(part);
        unreducedByteCount +=
            ChangeCommit.estimateHeapByteCount(part.getByteCount(), part.getChangeCount());
      }
    }
    return new ChangeShard(
        ChangeBatchParts.concatBatches(parts),
        store,
        fileStores,
        WriterOptions.DEFAULT,
        /* limitsPartitions= */ false);
  }

  private static ChangeBatch readPart(Path path) {
    try {
      return ChangeBatch.fromBytes(Files.readAllBytes(path));
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot read the shard at path=" + path, e);
    }
  }

  @Override
  public void close() {
    scratch.close();
  }
}
