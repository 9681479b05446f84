package io.tablelog.core.batch;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.reflect.Reflection;
import io.tablelog.core.file.Upload;
import io.tablelog.core.format.BatchKey;
import io.tablelog.core.format.BatchMapManifest;
import io.tablelog.core.format.BatchRecord;
import io.tablelog.core.part.PartCache;
import io.tablelog.core.part.PartStore;
import io.tablelog.core.part.PartWriter;
import io.tablelog.core.runtime.SystemScheduler;
import io.tablelog.storage.LocalObjectStore;
import io.tablelog.storage.ObjectStore;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongFunction;
import java.util.stream.LongStream;

/**
 * Measures the batch map on a local directory. Arguments: an empty directory, the record count, the
 * records per checkpoint, and the writer count (0 gives every record its own writer id).
 */
public final class BatchRunsBenchmark {
  private static final int LOOKUP_COUNT = 1000;

  private final AtomicLong writtenByteCount = new AtomicLong();
  private final AtomicLong readByteCount = new AtomicLong();
  private final AtomicLong readCount = new AtomicLong();
  private final ObjectStore store;
  private final long recordCount;
  private final int writerCount;
  private BatchMapManifest manifest = BatchMapManifest.getDefaultInstance();

  private BatchRunsBenchmark(ObjectStore directory, long recordCount, int writerCount) {
    this.recordCount = recordCount;
    this.writerCount = writerCount;
    this.store =
        Reflection.newProxy(
            ObjectStore.class,
            (proxy, method, arguments) -> {
              if (method.getName().equals("putObject")) {
                writtenByteCount.addAndGet(((byte[]) arguments[1]).length);
              } else if (method.getName().equals("getRange")) {
                readCount.incrementAndGet();
                readByteCount.addAndGet((int) arguments[2]);
              }
              return method.invoke(directory, arguments);
            });
  }

  public static void main(String[] arguments) {
    try (ObjectStore directory = new LocalObjectStore(Path.of(arguments[0]))) {
      BatchRunsBenchmark benchmark =
          new BatchRunsBenchmark(
              directory, Long.parseLong(arguments[1]), Integer.parseInt(arguments[3]));
      benchmark.measureCheckpoints(Integer.parseInt(arguments[2]));
      benchmark.measureLookups("cold retry", 0, benchmark::createKey);
      benchmark.measureLookups("warm retry", 32 << 20, benchmark::createKey);
      benchmark.measureLookups(
          "warm new batch", 32 << 20, index -> benchmark.createKey(index + benchmark.recordCount));
    }
  }

  private void measureCheckpoints(int recordsPerCheckpoint) {
    long totalNanos = 0;
    long slowestNanos = 0;
    int largestManifest = 0;
    for (long first = 0; first < recordCount; first += recordsPerCheckpoint) {
      List<BatchRecord> records =
          LongStream.range(first, Math.min(recordCount, first + recordsPerCheckpoint))
              .mapToObj(i -> BatchRecord.newBuilder().setKey(createKey(i)).setVersion(i).build())
              .toList();
      List<String> obsoleteKeys = new ArrayList<>(BatchRuns.listPartKeys(manifest));
      PartStore parts = createPartStore(1 << 20);
      long startNanos = System.nanoTime();
      manifest =
          BatchRuns.openRuns(parts, manifest)
              .writeCheckpoint(records, new PartWriter(parts, new Upload(1, 1)), false)
              .join();
      long nanos = System.nanoTime() - startNanos;
      totalNanos += nanos;
      slowestNanos = Math.max(slowestNanos, nanos);
      largestManifest = Math.max(largestManifest, manifest.getSerializedSize());
      obsoleteKeys.removeAll(BatchRuns.listPartKeys(manifest));
      store.deleteObjects(obsoleteKeys).join();
    }
    long storedByteCount =
        BatchRuns.listPartKeys(manifest).stream()
            .mapToLong(key -> store.headObject(key).join().orElseThrow().byteCount())
            .sum();
    System.out.printf(
        "records/s=%.0f slowest_checkpoint_ms=%d stored_bytes/record=%.1f"
            + " written_bytes/record=%.1f largest_manifest_bytes=%d runs=%d merges=%d%n",
        recordCount * 1e9 / totalNanos,
        slowestNanos / 1_000_000,
        (double) storedByteCount / recordCount,
        (double) writtenByteCount.get() / recordCount,
        largestManifest,
        manifest.getRunsCount(),
        manifest.getMergesCount());
  }

  private void measureLookups(String label, long cacheByteCount, LongFunction<BatchKey> keys) {
    BatchRuns runs = BatchRuns.openRuns(createPartStore(cacheByteCount), manifest);
    Random random = new Random(1);
    readCount.set(0);
    readByteCount.set(0);
    for (int lookup = 0; lookup < LOOKUP_COUNT; lookup++) {
      long index = random.nextLong(recordCount);
      BatchKey key = keys.apply(index);
      BatchRecord record = runs.lookUpBatch(key).join().record();
      checkState(key.equals(createKey(index)) ? record.getVersion() == index : record == null);
    }
    System.out.printf(
        "%s: reads/lookup=%.1f KB/lookup=%.0f%n",
        label, (double) readCount.get() / LOOKUP_COUNT, readByteCount.get() / 1e3 / LOOKUP_COUNT);
  }

  private BatchKey createKey(long index) {
    BatchKey.Builder key = BatchKey.newBuilder().setIncarnation(1);
    if (writerCount == 0) {
      byte[] name = Long.toString(index).getBytes(StandardCharsets.UTF_8);
      return key.setWriterId(UUID.nameUUIDFromBytes(name).toString()).build();
    }
    return key.setWriterId("stream-" + index % writerCount)
        .setBatchNumber(index / writerCount)
        .build();
  }

  private PartStore createPartStore(long cacheByteCount) {
    return new PartStore(store, new PartCache(cacheByteCount), SystemScheduler.getInstance());
  }
}
