package io.tablelog.core.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.FileList;
import io.tablelog.core.file.StatisticsSelection;
import io.tablelog.core.format.FileIndexManifest;
import io.tablelog.core.format.PartReference;
import io.tablelog.core.part.DamagedPartException;
import io.tablelog.core.part.PartStore;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Checks costs and failures on a table of about 270 parts. */
@Tag("slow")
class FileIndexTest {
  private static final int PART_BYTE_COUNT = 8192;
  private static final int FILE_COUNT = 20_000;
  private static final int PARTITION_COUNT = 1000;

  private final SplittableRandom random = new SplittableRandom(1);
  private final IndexFixture fixture = new IndexFixture(64 << 20, PART_BYTE_COUNT);
  private final List<DataFile> files =
      SyntheticTable.createFiles(FILE_COUNT, 0, PARTITION_COUNT, random);
  private FileIndex index = FileIndex.createEmpty(fixture.store);
  private FileIndexManifest manifest = FileIndexManifest.getDefaultInstance();
  private long version;

  @BeforeEach
  void createTable() {
    commitAndCheckpoint(files, List.of());
  }

  @Test
  void loadsOnlyThePartsOfTheScannedPartition() {
    PartStore coldStore = fixture.createStore(64 << 20);
    FileIndex cold = FileIndex.openIndex(coldStore, manifest);
    BoundPredicate predicate = SyntheticTable.matchPartitions(500, 1);
    assertThat(coldStore.getCache().getByteCount()).isZero();
    assertThat(scanFiles(cold, predicate)).isEqualTo(selectFiles(predicate)).isNotEmpty();
    assertThat(countResidentParts(coldStore)).isBetween(1L, 2L);
    assertThat(cold.scanFiles(predicate, StatisticsSelection.NONE, ByteString.EMPTY, 1 << 20))
        .isCompleted();
  }

  @Test
  void scansATableThatExceedsTheCache() {
    PartStore smallStore = fixture.createStore(100_000);
    FileIndex cold = FileIndex.openIndex(smallStore, manifest);
    cold.loadAll().join();
    for (BoundPredicate predicate :
        List.of(BoundPredicate.ALWAYS_TRUE, SyntheticTable.matchKey(0.5))) {
      assertThat(scanFiles(cold, predicate)).isEqualTo(selectFiles(predicate)).isNotEmpty();
    }
    assertThat(cold.findMissing(files).join()).isEmpty();
    assertThat(smallStore.getCache().getByteCount()).isLessThanOrEqualTo(100_000);
  }

  @Test
  void downloadsOnlyPartsWithCandidatesWhenBoundsIndexesFitInTheCache() {
    PartStore smallStore = fixture.createStore(1_000_000);
    FileIndex cold = FileIndex.openIndex(smallStore, manifest);
    BoundPredicate predicate = SyntheticTable.matchKey(0.5);
    assertThat(scanFiles(cold, predicate)).isEqualTo(selectFiles(predicate)).isNotEmpty();
    assertThat(countResidentParts(smallStore)).isLessThan(manifest.getPartsCount() / 2);

    // A scan that read one of the deleted parts would fail.
    KeyRange throughFirstMatch =
        KeyRange.coverPrefixes(new byte[0], selectFiles(predicate).get(0).toBytes());
    List<String> keysBeforeMatch =
        createPartSet().getParts().stream()
            .filter(
                part ->
                    throughFirstMatch.containsRange(part.getRange())
                        && !part.isResident(StatisticsSelection.NONE, smallStore))
            .map(part -> part.getReference().getKey())
            .toList();
    assertThat(keysBeforeMatch).hasSizeGreaterThan(5);
    fixture.objects.deleteObjects(keysBeforeMatch.subList(0, 5)).join();
    assertThat(scanFiles(cold, predicate)).isEqualTo(selectFiles(predicate));
  }

  @Test
  void returnsOneFileWhenItExceedsThePageLimit() {
    BoundPredicate predicate = SyntheticTable.matchPartitions(3, 2);
    assertThat(IndexFixture.scanFiles(List.of(index), predicate, StatisticsSelection.NONE, 0))
        .isEqualTo(selectFiles(predicate));
  }

  @Test
  void failsOnlyCallsThatNeedADamagedPartAndRecoversWithIt() {
    String key = manifest.getParts(0).getKey();
    byte[] bytes = fixture.objects.getObject(key).join().orElseThrow().bytes();
    bytes[100]++;
    fixture.objects.putObject(key, bytes).join();
    FileIndex cold = FileIndex.openIndex(fixture.createStore(64 << 20), manifest);
    assertThat(scanFiles(cold, SyntheticTable.matchPartitions(900, 1))).isNotEmpty();
    assertThatThrownBy(() -> scanFiles(cold, BoundPredicate.ALWAYS_TRUE))
        .hasCauseInstanceOf(DamagedPartException.class)
        .hasMessageContaining(key);
    assertThatThrownBy(cold.findMissing(files)::join)
        .hasCauseInstanceOf(DamagedPartException.class);
    assertThatThrownBy(cold.loadAll()::join).hasCauseInstanceOf(DamagedPartException.class);
    bytes[100]--;
    fixture.objects.putObject(key, bytes).join();
    assertThat(scanFiles(cold, BoundPredicate.ALWAYS_TRUE)).hasSize(FILE_COUNT);
  }

  @Test
  void refusesAManifestThatLacksAPart() {
    assertThatIllegalArgumentException()
        .isThrownBy(
            () -> FileIndex.openIndex(fixture.store, manifest.toBuilder().removeParts(7).build()));
  }

  @Test
  void boundsWriteAmplificationAndDepthUnderUniformAppends() {
    long changedByteCount = 0;
    long writtenByteCount = 0;
    for (int checkpoint = 0; checkpoint < 1500; checkpoint++) {
      List<DataFile> added = SyntheticTable.createFiles(20, 0, PARTITION_COUNT, random);
      changedByteCount += FileList.of(added).getEncodedByteCount();
      writtenByteCount += commitAndCheckpoint(added, List.of());
      assertThat(createPartSet().getDepth()).isLessThan(30);
    }
    assertThat(writtenByteCount).isLessThan(8 * changedByteCount);
  }

  @Test
  void keepsDepthLowWhenRunsExceedOneMergeJob() {
    long changedByteCount = 0;
    long writtenByteCount = 0;
    long depthSum = 0;
    for (int checkpoint = 0; checkpoint < 450; checkpoint++) {
      List<DataFile> added = SyntheticTable.createFiles(450, 0, PARTITION_COUNT, random);
      changedByteCount += FileList.of(added).getEncodedByteCount();
      writtenByteCount += commitAndCheckpoint(added, List.of());
      depthSum += createPartSet().getDepth();
    }
    assertThat(depthSum / 450).isLessThan(12);
    // Tier 10 is for runs that are larger than this table.
    assertThat(createPartSet().getParts()).allMatch(part -> part.getTier() < 10);
    assertThat(writtenByteCount).isLessThan(5 * changedByteCount);
  }

  @Test
  void mergesPartsThatDoNotOverlap() {
    int initialPartCount = manifest.getPartsCount();
    for (int checkpoint = 0; checkpoint < 500; checkpoint++) {
      commitAndCheckpoint(
          SyntheticTable.createFiles(2, PARTITION_COUNT + checkpoint, 1, random), List.of());
    }
    assertThat(manifest.getPartsCount()).isLessThan(initialPartCount + 40);
  }

  @Test
  void reclaimsTheSpaceAndMemoryOfRemovedFiles() {
    long liveByteCount = FileList.of(files).getEncodedByteCount();
    List<DataFile> live = new ArrayList<>(files);
    for (int checkpoint = 0; checkpoint < 600; checkpoint++) {
      List<DataFile> added = SyntheticTable.createFiles(100, 0, PARTITION_COUNT, random);
      List<DataFile> removed = live.subList(0, 100);
      commitAndCheckpoint(added, List.copyOf(removed));
      removed.clear();
      live.addAll(added);
      assertThat(Source.sumByteCounts(createPartSet().getParts()))
          .isLessThan(liveByteCount * 7 / 5);
    }
    assertThat(fixture.store.getCache().getByteCount()).isLessThan(3 * liveByteCount);
    assertThat(scanFiles(index, BoundPredicate.ALWAYS_TRUE))
        .isEqualTo(live.stream().sorted().toList());
  }

  @Test
  void prefetchesNewPartsOnlyForAWarmReader() {
    PartStore warmStore = fixture.createStore(64 << 20);
    PartStore coldStore = fixture.createStore(64 << 20);
    FileIndex warm = FileIndex.openIndex(warmStore, manifest);
    FileIndex cold = FileIndex.openIndex(coldStore, manifest);
    warm.loadAll().join();
    commitAndCheckpoint(SyntheticTable.createFiles(1000, 0, PARTITION_COUNT, random), List.of());
    warm.prefetchParts(manifest).join();
    cold.prefetchParts(manifest).join();
    assertThat(countResidentParts(warmStore)).isEqualTo(manifest.getPartsCount());
    assertThat(countResidentParts(coldStore)).isZero();
  }

  /** Returns the uncompressed size of the checkpoint's new parts. */
  private long commitAndCheckpoint(List<DataFile> added, List<DataFile> removed) {
    Set<String> previousKeys = new HashSet<>(FileIndex.listPartKeys(manifest));
    index = fixture.applyChange(index, ++version, added, removed);
    manifest = fixture.writeCheckpoint(index, version, false);
    index = index.rebaseOnManifest(manifest);
    fixture.store.evictUnreferenced(Set.copyOf(index.listReferencedKeys()));
    return manifest.getPartsList().stream()
        .filter(part -> !previousKeys.contains(part.getKey()))
        .map(PartReference::getFiles)
        .mapToLong(summary -> (long) summary.getAddedByteCount() + summary.getRemovedByteCount())
        .sum();
  }

  private PartSet createPartSet() {
    return PartSet.fromManifest(manifest);
  }

  private long countResidentParts(PartStore store) {
    return createPartSet().getParts().stream()
        .filter(part -> part.isResident(StatisticsSelection.NONE, store))
        .count();
  }

  private List<DataFile> selectFiles(BoundPredicate predicate) {
    return files.stream().filter(predicate::mayMatch).sorted().toList();
  }

  private static List<DataFile> scanFiles(FileIndex index, BoundPredicate predicate) {
    return IndexFixture.scanFiles(List.of(index), predicate, StatisticsSelection.NONE, 100_000);
  }
}
