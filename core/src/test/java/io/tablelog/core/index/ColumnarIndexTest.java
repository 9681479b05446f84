package io.tablelog.core.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.FileList;
import io.tablelog.core.file.StatisticsSelection;
import io.tablelog.core.format.FileIndexManifest;
import io.tablelog.core.part.DamagedPartException;
import io.tablelog.core.part.PartStore;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Checks what scans of a table with 30 columns load from columnar parts. */
class ColumnarIndexTest {
  private static final int COLUMN_COUNT = 30;
  private static final int FILE_COUNT = 20_000;
  private static final int KEY_FIELD = 2;
  private static final BoundPredicate KEY_LOOKUP = SyntheticTable.matchKey(0.5);

  private final SplittableRandom random = new SplittableRandom(1);
  private final IndexFixture fixture = new IndexFixture(64 << 20, 32 << 10);
  private final PartStore readerStore = fixture.createStore(64 << 20);
  private final List<DataFile> files = createFiles(FILE_COUNT);
  private FileIndex index = FileIndex.createEmpty(fixture.store);
  private FileIndexManifest manifest;
  private FileIndex reader;
  private long version;

  @BeforeEach
  void createTable() {
    fixture.layout = PartLayout.COLUMNS;
    commitAndCheckpoint(files, List.of());
    reader = FileIndex.openIndex(readerStore, manifest);
  }

  @Test
  void loadsOnlyTheColumnOfThePredicate() {
    reader.loadAll().join();
    assertThat(listParts()).allMatch(part -> part.listResidentFieldIds(readerStore).isEmpty());

    assertThat(scanFiles(reader, KEY_LOOKUP, StatisticsSelection.NONE))
        .isEqualTo(files.stream().filter(KEY_LOOKUP::mayMatch).sorted().toList())
        .isNotEmpty();

    assertThat(listParts())
        .allMatch(part -> part.listResidentFieldIds(readerStore).equals(List.of(KEY_FIELD)));
    assertThat(readerStore.getCache().getByteCount()).isLessThan(100L * FILE_COUNT);
  }

  @Test
  void prefetchesOnlyTheColumnsInUse() {
    assertThat(scanFiles(reader, KEY_LOOKUP, StatisticsSelection.NONE)).isNotEmpty();
    assertThat(scanFiles(reader, BoundPredicate.ALWAYS_TRUE, StatisticsSelection.ALL))
        .hasSize(FILE_COUNT);
    commitAndCheckpoint(createFiles(1000), List.of());

    reader.prefetchParts(manifest).join();

    assertThat(listParts())
        .allMatch(part -> part.listResidentFieldIds(readerStore).equals(List.of(KEY_FIELD)));
  }

  @Test
  void failsOnlyScansThatNeedADamagedColumn() {
    String key = manifest.getParts(0).getKey();
    byte[] bytes = fixture.objects.getObject(key).join().orElseThrow().bytes();
    // The first section is that of the lowest field id.
    bytes[100]++;
    fixture.objects.putObject(key, bytes).join();

    assertThat(
            scanFiles(
                reader, BoundPredicate.ALWAYS_TRUE, StatisticsSelection.of(List.of(KEY_FIELD + 1))))
        .hasSize(FILE_COUNT);
    assertThatThrownBy(() -> scanFiles(reader, KEY_LOOKUP, StatisticsSelection.NONE))
        .hasCauseInstanceOf(DamagedPartException.class);
    assertThatThrownBy(() -> scanFiles(reader, BoundPredicate.ALWAYS_TRUE, StatisticsSelection.ALL))
        .hasCauseInstanceOf(DamagedPartException.class);
  }

  @Test
  void cancelsRemovalsWithoutStatisticsAndKeepsThoseOfLiveFiles() {
    List<DataFile> live = new ArrayList<>(files);
    for (int checkpoint = 0; checkpoint < 60; checkpoint++) {
      List<DataFile> added = createFiles(500);
      List<DataFile> removed = live.subList(0, added.size());
      commitAndCheckpoint(added, FileList.projectFiles(StatisticsSelection.NONE, removed));
      removed.clear();
      live.addAll(added);
    }

    FileList expected = FileList.of(live.stream().sorted().toList());
    assertThat(Source.sumByteCounts(listParts()))
        .isLessThan(expected.getEncodedByteCount() * 7L / 5);
    assertThat(
            FileList.of(scanFiles(index, BoundPredicate.ALWAYS_TRUE, StatisticsSelection.ALL))
                .toBytes())
        .isEqualTo(expected.toBytes());
  }

  private List<DataFile> createFiles(int count) {
    return SyntheticTable.createFiles(count, 0, 1000, random).stream()
        .map(file -> SyntheticTable.widenFile(file, COLUMN_COUNT, random))
        .toList();
  }

  private void commitAndCheckpoint(List<DataFile> added, List<DataFile> removed) {
    index = fixture.applyChange(index, ++version, added, removed);
    manifest = fixture.writeCheckpoint(index, version, false);
    index = index.rebaseOnManifest(manifest);
  }

  private List<StoredPart> listParts() {
    return PartSet.fromManifest(manifest).getParts();
  }

  private static List<DataFile> scanFiles(
      FileIndex index, BoundPredicate predicate, StatisticsSelection statistics) {
    return IndexFixture.scanFiles(List.of(index), predicate, statistics, 1 << 20);
  }
}
