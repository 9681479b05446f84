package io.tablelog.core.batch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.core.file.Upload;
import io.tablelog.core.format.BatchKey;
import io.tablelog.core.format.BatchMapManifest;
import io.tablelog.core.format.BatchRecord;
import io.tablelog.core.part.DamagedPartException;
import io.tablelog.core.part.PartCache;
import io.tablelog.core.part.PartStore;
import io.tablelog.core.part.PartWriter;
import io.tablelog.core.runtime.SystemScheduler;
import io.tablelog.storage.MemoryObjectStore;
import io.tablelog.storage.ObjectInfo;
import io.tablelog.storage.ObjectKeys;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BatchRunsTest {
  private static final RunLimits SMALL_LIMITS = new RunLimits(24, 2000, 6, 4);

  private final MemoryObjectStore objects = new MemoryObjectStore(InstantSource.system());
  private final Map<BatchKey, BatchRecord> expectedRecords = new LinkedHashMap<>();
  private BatchMapManifest manifest = BatchMapManifest.getDefaultInstance();
  private RunLimits limits = SMALL_LIMITS;
  private long uploadCount;

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void matchesAMapThroughMergesAndRewrites(long seed) {
    Random random = new Random(seed);
    limits = new RunLimits(24, 100 << random.nextInt(6), 6, 4);
    boolean sawPartialMerge = false;
    for (int round = 0; round < 150; round++) {
      boolean rewriteAll = random.nextInt(manifest.getMergesCount() > 0 ? 10 : 100) == 0;
      Set<String> previousKeys = Set.copyOf(BatchRuns.listPartKeys(manifest));
      writeCheckpoint(drawRecords(random, random.nextInt(40)), rewriteAll);
      sawPartialMerge |= manifest.getMergesCount() > 0;
      if (rewriteAll) {
        assertThat(BatchRuns.listPartKeys(manifest)).noneMatch(previousKeys::contains);
      }
      BatchRuns runs = openRuns();
      for (int probe = 0; probe < 30; probe++) {
        BatchKey key = drawKey(random);
        assertLookup(runs, key);
        if (probe == 0) {
          assertPrecedingWriters(runs, key);
        }
      }
    }
    BatchRuns runs = openRuns();
    expectedRecords.keySet().forEach(key -> assertLookup(runs, key));
    assertThat(sawPartialMerge).isTrue();
    assertThat(manifest.getRunsCount()).isLessThan(25);
  }

  @Test
  void boundsTheBytesOfOneCheckpointAsHistoryGrows() {
    limits = new RunLimits(256, 1024, 100, 4);
    long largestByteCount = 0;
    for (int round = 0; round < 1100; round++) {
      largestByteCount =
          Math.max(largestByteCount, writeCheckpoint(createRecords(round * 100L, 100), false));
    }
    // The history takes about 330,000 bytes, and one run of it holds most of them.
    assertThat(largestByteCount).isLessThan(8_000);
    assertThat(manifest.getRunsList()).anyMatch(run -> run.getRecordCount() > 20_000);
  }

  @Test
  void keepsExtremeBatchNumbers() {
    writeCheckpoint(
        LongStream.of(0, 1, Long.MAX_VALUE - 1, Long.MAX_VALUE)
            .mapToObj(number -> addRecord(createKey(1, "", number), ""))
            .toList(),
        false);
    expectedRecords.keySet().forEach(key -> assertLookup(openRuns(), key));
    assertLookup(openRuns(), createKey(1, "", 2));
  }

  @Test
  void reportsEveryCorruptByteTruncationAndDeletion() {
    writeCheckpoint(createRecords(0, 40), false);
    String key = BatchRuns.listPartKeys(manifest).get(0);
    byte[] original = objects.getObject(key).join().orElseThrow().bytes();
    for (int index = 0; index < original.length; index++) {
      byte[] corrupt = original.clone();
      corrupt[index] ^= 4;
      objects.putObject(key, corrupt).join();
      assertDamageIsReported();
      objects.putObject(key, Arrays.copyOf(original, index)).join();
      assertDamageIsReported();
    }
    objects.deleteObjects(List.of(key)).join();
    assertDamageIsReported();
  }

  private void assertDamageIsReported() {
    BatchRuns runs = openRuns();
    // A lookup that reads none of the damaged bytes succeeds, and must then be right.
    for (BatchKey key : expectedRecords.keySet()) {
      try {
        assertLookup(runs, key);
      } catch (CompletionException failure) {
        assertThat(failure).hasCauseInstanceOf(DamagedPartException.class);
      }
    }
    assertThatThrownBy(() -> writeCheckpoint(List.of(), true))
        .hasCauseInstanceOf(DamagedPartException.class);
  }

  private void assertPrecedingWriters(BatchRuns runs, BatchKey key) {
    List<String> expectedIds =
        expectedRecords.keySet().stream()
            .filter(other -> other.getIncarnation() == key.getIncarnation())
            .map(BatchKey::getWriterId)
            .filter(writerId -> ObjectKeys.ORDER.compare(writerId, key.getWriterId()) < 0)
            .distinct()
            .sorted(ObjectKeys.ORDER.reversed())
            .limit(3)
            .toList();
    assertThat(
            runs.listPrecedingWriters(key, 3).join().stream()
                .distinct()
                .sorted(ObjectKeys.ORDER.reversed())
                .limit(3))
        .isEqualTo(expectedIds);
  }

  private void assertLookup(BatchRuns runs, BatchKey key) {
    BatchRecord expectedHighest =
        expectedRecords.keySet().stream()
            .filter(other -> other.getIncarnation() == key.getIncarnation())
            .filter(other -> other.getWriterId().equals(key.getWriterId()))
            .max(Comparator.comparingLong(BatchKey::getBatchNumber))
            .map(expectedRecords::get)
            .orElse(null);
    assertThat(runs.lookUpBatch(key).join())
        .isEqualTo(new BatchLookup(expectedRecords.get(key), expectedHighest));
  }

  /** Writes a checkpoint, deletes the parts that it replaces, and returns the bytes written. */
  private long writeCheckpoint(List<BatchRecord> records, boolean rewriteAll) {
    Upload upload = new Upload(1, ++uploadCount);
    List<String> obsoleteKeys = new ArrayList<>(BatchRuns.listPartKeys(manifest));
    manifest =
        openRuns()
            .writeCheckpoint(records, new PartWriter(createPartStore(), upload), rewriteAll)
            .join();
    obsoleteKeys.removeAll(BatchRuns.listPartKeys(manifest));
    objects.deleteObjects(obsoleteKeys).join();
    assertThat(objects.listObjects("", "").join().objects().stream().map(ObjectInfo::key).toList())
        .isEqualTo(BatchRuns.listPartKeys(manifest).stream().sorted().toList());
    if (expectedRecords.size() < 5000) {
      assertThat(manifest.getDigest())
          .isEqualTo(expectedRecords.values().stream().mapToLong(BatchRuns::hashRecord).sum());
    }
    return objects.listObjects(upload.createMetadataKey(""), "").join().objects().stream()
        .mapToLong(ObjectInfo::byteCount)
        .sum();
  }

  private BatchRuns openRuns() {
    return new BatchRuns(createPartStore(), manifest, limits);
  }

  private PartStore createPartStore() {
    return new PartStore(objects, new PartCache(1 << 20), SystemScheduler.getInstance());
  }

  private List<BatchRecord> createRecords(long firstNumber, int count) {
    return LongStream.range(firstNumber, firstNumber + count)
        .mapToObj(number -> addRecord(createKey(1, "w" + number % 3, number), ""))
        .toList();
  }

  private List<BatchRecord> drawRecords(Random random, int count) {
    List<BatchRecord> records = new ArrayList<>();
    while (records.size() < count) {
      BatchKey key = drawKey(random);
      if (!expectedRecords.containsKey(key)) {
        records.add(addRecord(key, random.nextBoolean() ? "" : "offset-" + random.nextInt(120)));
      }
    }
    return records;
  }

  private BatchRecord addRecord(BatchKey key, String sourceId) {
    BatchRecord record =
        BatchRecord.newBuilder()
            .setKey(key)
            .setVersion(expectedRecords.size() + 1)
            .setSourceId(sourceId)
            .build();
    expectedRecords.put(key, record);
    return record;
  }

  private static BatchKey drawKey(Random random) {
    List<String> busyWriters = List.of("", "w", "w\0", "w1", "\uffff", "\ud83d\ude00");
    return random.nextInt(4) == 0
        ? createKey(1, "job-" + random.nextInt(3000), 0)
        : createKey(random.nextInt(2), busyWriters.get(random.nextInt(6)), random.nextInt(600));
  }

  private static BatchKey createKey(long incarnation, String writerId, long batchNumber) {
    return BatchKey.newBuilder()
        .setIncarnation(incarnation)
        .setWriterId(writerId)
        .setBatchNumber(batchNumber)
        .build();
  }
}
