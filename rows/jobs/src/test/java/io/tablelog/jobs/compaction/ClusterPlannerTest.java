package io.tablelog.jobs.compaction;

import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.core.file.ColumnStatistics;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.SortedFiles;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.Value;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the planner on a model in which a file is an array of keys, of one byte each. */
@Timeout(120)
class ClusterPlannerTest {
  private static final int FILE_KEY_COUNT = 200;
  private static final Duration IDLE_TIMEOUT = Duration.ofHours(1);
  private static final Duration LONG_IDLE_TIME = Duration.ofDays(365);
  private static final List<Field> KEY = List.of(new Field(1, "id", PrimitiveType.BIGINT, true));

  private final ClusterPlanner planner = new ClusterPlanner(KEY, FILE_KEY_COUNT, IDLE_TIMEOUT);
  private final Map<DataFile, long[]> keysByFile = new LinkedHashMap<>();
  private final Random random = new Random(1);
  private int createdFileCount;
  private long addedKeyCount;
  private long rewrittenKeyCount;

  @ParameterizedTest
  @CsvSource({"1, 1", "16, 1", "100, 4", "500, 6"})
  void clustersAnUnsortedPartitionInBoundedSorts(int fileCount, long maxRewriteCount) {
    IntStream.range(0, fileCount).forEach(index -> addFile(random::nextLong));

    runDueSorts(LONG_IDLE_TIME);
    assertDisjointFiles();
    assertThat(rewrittenKeyCount).isLessThanOrEqualTo(maxRewriteCount * addedKeyCount);
  }

  @Test
  void boundsTheOverlapOfAPartitionThatIsBeingWritten() {
    for (int index = 0; index < 500; index++) {
      addFile(random::nextLong);
      runDueSorts(Duration.ZERO);
      long key = random.nextLong();
      assertThat(
              keysByFile.values().stream()
                  .filter(keys -> keys[0] <= key && key <= keys[keys.length - 1])
                  .count())
          .isLessThan(8);
    }
    // The model is deterministic, and rewrites each key 7.2 times.
    assertThat(rewrittenKeyCount).isLessThanOrEqualTo(addedKeyCount * 73 / 10);
  }

  @Test
  void waitsLongerBeforeItRewritesManyFilesForOne() {
    IntStream.range(0, 100).forEach(index -> addFile(random::nextLong));
    runDueSorts(LONG_IDLE_TIME);
    rewrittenKeyCount = 0;
    addFile(random::nextLong);

    runDueSorts(IDLE_TIMEOUT.multipliedBy(10));
    assertThat(rewrittenKeyCount).isZero();

    runDueSorts(IDLE_TIMEOUT.multipliedBy(30));
    assertDisjointFiles();
    assertThat(rewrittenKeyCount).isLessThan(addedKeyCount * 5 / 4);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 50, 5000, 1_000_000})
  void terminatesWithSkewedAndRepeatedKeys(int keyCount) {
    for (int index = 0; index < 80; index++) {
      double exponent = 0.2 + 5 * random.nextDouble();
      long offset = random.nextInt(keyCount);
      addFile(() -> offset + (long) (keyCount * Math.pow(random.nextDouble(), exponent)));
      if (random.nextInt(10) == 0) {
        runDueSorts(random.nextBoolean() ? Duration.ZERO : IDLE_TIMEOUT);
      }
    }

    runDueSorts(LONG_IDLE_TIME);

    assertDisjointFiles();
  }

  private void addFile(LongSupplier generateKey) {
    storeFile(
        allocatePath(), LongStream.generate(generateKey).limit(FILE_KEY_COUNT).sorted().toArray());
    addedKeyCount += FILE_KEY_COUNT;
  }

  private void runDueSorts(Duration idleTime) {
    List<ClusterPlanner.Sort> sorts;
    do {
      sorts =
          planner.planSorts(List.copyOf(keysByFile.keySet()), List.of()).stream()
              .filter(sort -> sort.idleTime().compareTo(idleTime) <= 0)
              .toList();
      sorts.forEach(sort -> sortGroup(sort.group()));
      assertThat(rewrittenKeyCount).isLessThan(50 * addedKeyCount);
    } while (!sorts.isEmpty());
  }

  private void sortGroup(FileGroup group) {
    long[] keys =
        group.files().stream()
            .map(keysByFile::remove)
            .flatMapToLong(Arrays::stream)
            .sorted()
            .toArray();
    assertThat(keys.length).isLessThanOrEqualTo(16 * FILE_KEY_COUNT);
    int limit = (int) group.computeOutputLimit(FILE_KEY_COUNT);
    int runId = createdFileCount;
    for (int start = 0; start < keys.length; start += limit) {
      storeFile(
          SortedFiles.derivePath(allocatePath(), KEY, runId),
          Arrays.copyOfRange(keys, start, Math.min(keys.length, start + limit)));
    }
    rewrittenKeyCount += keys.length;
  }

  private void assertDisjointFiles() {
    assertThat(keysByFile.keySet()).allMatch(file -> SortedFiles.findRunId(file, KEY).isPresent());
    long[] keys =
        keysByFile.values().stream()
            .sorted(
                Comparator.<long[]>comparingLong(file -> file[0])
                    .thenComparingLong(file -> file[file.length - 1]))
            .flatMapToLong(Arrays::stream)
            .toArray();
    assertThat(keys).hasSize((int) addedKeyCount).isSorted();
  }

  private String allocatePath() {
    return "data/1/1/f" + createdFileCount++ + ".parquet";
  }

  private void storeFile(String path, long[] keys) {
    keysByFile.put(
        DataFile.builder()
            .setPath(path)
            .setByteCount(keys.length)
            .setRowCount(keys.length)
            .addStatistics(
                new ColumnStatistics(
                    1, 0, 0, Value.ofLong(keys[0]), Value.ofLong(keys[keys.length - 1])))
            .build(),
        keys);
  }
}
