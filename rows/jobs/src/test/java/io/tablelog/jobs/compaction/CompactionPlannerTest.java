package io.tablelog.jobs.compaction;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.DeletionVector;
import io.tablelog.jobs.FileGroups;
import io.tablelog.jobs.markers.MarkerTimes;
import io.tablelog.storage.MemoryObjectStore;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CompactionPlannerTest {
  private static final long MIB = 1 << 20;
  private static final long TARGET_BYTE_COUNT = 128 * MIB;
  private static final Instant START = Instant.parse("2030-01-01T00:00:00Z");
  private static final Duration PURGE_AGE = Duration.ofDays(21);
  private static final Duration IDLE_TIMEOUT = Duration.ofHours(1);

  private int fileCount;

  @Test
  void groupsOnlySmallFilesOfSimilarSize() {
    List<DataFile> small = List.of(createFile(100, 1), createFile(MIB, 1000));
    List<DataFile> files = new ArrayList<>(small);
    files.addAll(List.of(createFile(50 * MIB, 50_000), createFile(100 * MIB, 100_000)));

    assertThat(planFiles(files, CompactionScope.SMALL_FILES, START).listGroups())
        .containsExactly(new FileGroup(small));
  }

  /** A file's size is its footer plus its rows. Row counts vary by a factor of {@code spread}. */
  @ParameterizedTest
  @CsvSource({
    "0, 50, 200, 1, 1",
    "7000, 100, 200, 1, 9",
    "7000, 15, 200, 1, 3",
    "9000, 130, 200, 1, 150",
    "5000, 100, 1, 1, 5",
    "3000, 100, 10, 1000, 1",
    "3000, 100000, 1, 1, 1",
    "9000, 100, 50000, 4, 1"
  })
  void boundsRewrittenBytesAndSmallFilesOfStream(
      long footerByteCount, long rowByteCount, long minRowCount, double spread, int filesPerStep) {
    Random random = new Random(1);
    LongFunction<DataFile> createFile =
        rowCount -> createFile(footerByteCount + rowCount * rowByteCount, rowCount);
    List<DataFile> smallFiles = new ArrayList<>();
    long appendedByteCount = 0;
    long rewrittenByteCount = 0;
    for (int appendCount = 1; appendCount <= 50_000; appendCount++) {
      smallFiles.add(
          createFile.apply((long) (minRowCount * Math.pow(spread, random.nextDouble()))));
      appendedByteCount += Iterables.getLast(smallFiles).getByteCount();
      if (appendCount % filesPerStep == 0) {
        for (FileGroup group : planFiles(smallFiles, CompactionScope.DUE, START).listGroups()) {
          smallFiles.removeAll(Set.copyOf(group.files()));
          smallFiles.add(createFile.apply(FileGroups.sumRowCounts(group.files())));
          rewrittenByteCount += Iterables.getLast(smallFiles).getByteCount();
        }
        smallFiles.removeIf(file -> file.getByteCount() > TARGET_BYTE_COUNT / 2);
        assertThat(smallFiles.size()).isLessThanOrEqualTo(14);
      }
    }
    assertThat(rewrittenByteCount).isLessThanOrEqualTo(6 * appendedByteCount);
  }

  @Test
  void combinesFewFilesOnlyOnceThePartitionIsIdle() {
    List<DataFile> files = Stream.generate(() -> createFile(10_000, 200)).limit(10).toList();

    PartitionPlan active = planFiles(files, CompactionScope.DUE, START);
    assertThat(active.listGroups()).isEmpty();
    assertThat(active.summary().expiryTime()).isEqualTo(START.plus(IDLE_TIMEOUT));
    assertThat(planFiles(files, CompactionScope.DUE, START.plus(IDLE_TIMEOUT)).listGroups())
        .singleElement()
        .satisfies(group -> assertThat(group.files()).hasSameElementsAs(files));
  }

  @Test
  void rewritesLargeFileOnlyForManyDeletedRows() {
    DataFile sparse = deleteRows(createFile(300 * MIB, 1000), 250);
    List<DataFile> files =
        new ArrayList<>(List.of(sparse, deleteRows(createFile(300 * MIB, 1000), 249)));
    Stream.generate(() -> createFile(300 * MIB, 1000)).limit(100).forEach(files::add);

    assertThat(planFiles(files, CompactionScope.DUE, START.plus(Duration.ofDays(1))).listGroups())
        .containsExactly(new FileGroup(List.of(sparse)));
  }

  @Test
  void spreadsPurgesEvenlyOverTheWeekBeforeTheirDeadline() {
    List<DataFile> files =
        Stream.generate(() -> deleteRows(createFile(300 * MIB, 1000), 1)).limit(7000).toList();

    for (int day = 14; day <= 21; day++) {
      PartitionPlan plan = planFiles(files, CompactionScope.DUE, START.plus(Duration.ofDays(day)));
      int tolerance = day == 14 || day == 21 ? 0 : 150;
      assertThat(plan.purges().size() - 1000 * (day - 14)).isBetween(-tolerance, tolerance);
      assertThat(plan.summary().purgeDeadline()).isEqualTo(START.plus(PURGE_AGE));
      assertThat(plan.summary().pendingPurgeByteCount()).isEqualTo(7000 * 300 * MIB);
    }
  }

  @Test
  void purgesOnlyFilesWithDeletedRowsOnRequest() {
    DataFile deleted = deleteRows(createFile(10_000, 200), 1);
    List<DataFile> files = List.of(createFile(10_000, 200), deleted, createFile(10_000, 200));

    assertThat(planFiles(files, CompactionScope.DELETED_ROWS, START).listGroups())
        .containsExactly(new FileGroup(List.of(deleted)));
  }

  @ParameterizedTest
  @ValueSource(longs = {130, 190, 200, 260, 300, 520, 2100})
  void leavesNoSmallRemainder(long mibCount) {
    long limit =
        new FileGroup(List.of(createFile(mibCount * MIB, 1000)))
            .computeOutputLimit(TARGET_BYTE_COUNT);

    assertThat(limit).isLessThanOrEqualTo(2 * TARGET_BYTE_COUNT);
    assertThat(mibCount * MIB % limit).isGreaterThan(TARGET_BYTE_COUNT / 2);
  }

  @Test
  void purgesAFileWhoseDeletionTimeIsInTheFuture() {
    DataFile file = deleteRows(createFile(300 * MIB, 1000), 1);
    Instant now = START.minus(Duration.ofDays(365));

    PartitionPlan plan = planFiles(List.of(file), CompactionScope.DUE, now);

    assertThat(plan.purges()).hasSize(1);
    assertThat(plan.summary().purgeDeadline()).isEqualTo(now);
  }

  private static PartitionPlan planFiles(List<DataFile> files, CompactionScope scope, Instant now) {
    CompactionOptions options =
        CompactionOptions.DEFAULT.withTargetByteCount(TARGET_BYTE_COUNT).withScope(scope);
    return new CompactionPlanner(
            options,
            new PurgeSchedule(
                PURGE_AGE,
                /* markerAge= */ PURGE_AGE,
                /* droppedColumns= */ null,
                new MarkerTimes(new MemoryObjectStore(InstantSource.system()))),
            IDLE_TIMEOUT,
            now,
            file -> false,
            List.of())
        .planPartition(files, Set.of(), START);
  }

  private DataFile createFile(long byteCount, long rowCount) {
    return DataFile.builder()
        .setPath("data/1/1/f" + fileCount++ + ".parquet")
        .setByteCount(byteCount)
        .setRowCount(rowCount)
        .build();
  }

  private static DataFile deleteRows(DataFile file, long rowCount) {
    return file.withDeletionVector(
        new DeletionVector("data/1/2/v.puffin", 4, 100, rowCount, START.toEpochMilli()));
  }
}
