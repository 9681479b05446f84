package io.tablelog.core.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.expression.Operator;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.DeletionVector;
import io.tablelog.core.file.FileList;
import io.tablelog.core.file.StatisticsSelection;
import io.tablelog.core.format.DataChange;
import io.tablelog.core.format.FileSet;
import io.tablelog.core.schema.Value;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Compares files that get their positions in the short form with files that are described anew. */
class AddedPositionsTest {
  private static final List<StatisticsSelection> SELECTIONS =
      List.of(
          StatisticsSelection.NONE,
          StatisticsSelection.ALL,
          StatisticsSelection.of(List.of(2)),
          StatisticsSelection.of(List.of(3, 5)));

  private final SplittableRandom random = new SplittableRandom(1);
  private int objectCount;

  @Test
  void restoresEveryDescriptionFromTheStoredForm() {
    List<DataFile> files = createFiles(300);
    for (int round = 0; round < 12; round++) {
      List<DataFile> removed = new ArrayList<>();
      List<DataFile> added = new ArrayList<>(createFiles(3));
      objectCount++;
      for (int index = 0; index < files.size(); index++) {
        removed.add(drawSelection().projectFile(files.get(index)));
        files.set(index, addPart(files.get(index)));
        // Some files keep the long form, and some leave the table.
        switch (random.nextInt(10)) {
          case 0 -> added.add(files.get(index));
          case 1 -> {}
          default -> added.add(StatisticsSelection.NONE.projectFile(files.get(index)));
        }
      }
      Collections.shuffle(added, new Random(round));
      DataChange change = createChange(added, removed);

      DataChange stored = AddedPositions.packChange(change);
      DataChange decoded = AddedPositions.unpackChange(stored);

      assertThat(stored.getAddedPositionsList()).isNotEmpty();
      assertThat(sortFiles(decoded.getAdded())).isEqualTo(sortFiles(change.getAdded()));
      assertThat(sortFiles(decoded.getRemoved())).isEqualTo(sortFiles(change.getRemoved()));
      // A log pack encodes a decoded object again, and must get its checksum.
      assertThat(AddedPositions.packChange(decoded)).isEqualTo(stored);
    }
  }

  @Test
  void storesAWideFileInUnderEightyBytes() {
    List<DataFile> files = createFiles(1000).stream().map(this::addPart).toList();
    objectCount++;
    DataChange change =
        createChange(
            FileList.projectFiles(
                StatisticsSelection.NONE, files.stream().map(this::addPart).toList()),
            FileList.projectFiles(StatisticsSelection.NONE, files));

    assertThat(AddedPositions.packChange(change).getSerializedSize()).isLessThan(80 * files.size());
  }

  @Test
  void leavesNumbersThatTheColumnsCannotHoldInTheLongForm() {
    List<DataFile> removed = FileList.projectFiles(StatisticsSelection.NONE, createFiles(100));
    DeletionVector vector = new DeletionVector("data/1/1/a.puffin", Long.MAX_VALUE, 1, 1, 0);
    DataChange change =
        createChange(
            removed.stream().map(file -> file.withDeletionVector(vector)).toList(), removed);

    assertThat(AddedPositions.packChange(change)).isEqualTo(change);
  }

  @Test
  void refusesColumnsOfDifferentEntries() {
    DataChange first = packNewFiles(100);
    DataChange second = packNewFiles(50);

    for (int index = 0; index < first.getAddedPositionsCount(); index++) {
      DataChange mixed =
          first.toBuilder().setAddedPositions(index, second.getAddedPositions(index)).build();
      if (!mixed.equals(first)) {
        assertThatThrownBy(() -> AddedPositions.unpackChange(mixed))
            .isInstanceOf(IllegalArgumentException.class);
      }
    }
  }

  @ParameterizedTest
  @EnumSource(PartLayout.class)
  void scansLikeAnIndexWithTheLongForm(PartLayout layout) {
    IndexFixture fixture = new IndexFixture(64 << 20, 16 << 10);
    fixture.layout = layout;
    FileIndex index = FileIndex.createEmpty(fixture.store);
    List<DataFile> live = new ArrayList<>();
    int deltaCount = 0;
    for (long version = 1; version <= 150; version++) {
      BoundPredicate predicate =
          random.nextInt(3) == 0
              ? BoundPredicate.ALWAYS_TRUE
              : new BoundPredicate.Comparison(
                  2, Operator.LESS_THAN, Value.ofDouble(Math.pow(random.nextDouble(), 3)), true);
      StatisticsSelection statistics = drawSelection();
      ScanResult before = ScanResult.fromPage(scanFiles(index, predicate, statistics));
      long digestBefore = FileList.of(live).getDigest();

      index = changeFiles(fixture, index, version, live);
      if (random.nextInt(15) == 0) {
        index =
            index.rebaseOnManifest(fixture.writeCheckpoint(index, version, random.nextInt(4) == 0));
      }

      StatisticsSelection expectedStatistics = statistics.withFields(predicate.getFieldIds());
      FileList expected =
          FileList.projectFiles(
              expectedStatistics, live.stream().filter(predicate::mayMatch).sorted().toList());
      assertThat(describeFiles(scanFiles(index, predicate, statistics)))
          .isEqualTo(describeFiles(expected));
      Optional<FileDelta> delta =
          index.scanDelta(predicate, statistics, version - 1, digestBefore, Runnable::run).join();
      if (delta.isPresent()) {
        deltaCount++;
        assertThat(describeFiles(before.applyDelta(delta.get())))
            .isEqualTo(describeFiles(expected));
      }
      assertThat(index.findMissing(FileList.projectFiles(statistics, live)).join()).isEmpty();
    }
    assertThat(deltaCount).isGreaterThan(50);
  }

  /** Adds, removes and extends a few files, or enough that either set is staged. */
  private FileIndex changeFiles(
      IndexFixture fixture, FileIndex index, long version, List<DataFile> live) {
    List<DataFile> added = new ArrayList<>();
    List<DataFile> removed = new ArrayList<>();
    StatisticsSelection removedStatistics = drawSelection();
    int changedCount = Math.min(live.size(), random.nextInt(random.nextInt(4) == 0 ? 200 : 6));
    objectCount++;
    Collections.shuffle(live, new Random(version));
    List<DataFile> changed = live.subList(0, changedCount);
    List<DataFile> successors = createFiles(random.nextInt(random.nextInt(8) == 0 ? 150 : 3));
    added.addAll(successors);
    for (DataFile file : changed) {
      removed.add(removedStatistics.projectFile(file));
      if (random.nextInt(8) > 0) {
        DataFile successor = addPart(file);
        successors.add(successor);
        added.add(StatisticsSelection.NONE.projectFile(successor));
      }
    }
    changed.clear();
    live.addAll(successors);
    return fixture.applyChange(index, version, added, removed);
  }

  private FileList scanFiles(
      FileIndex index, BoundPredicate predicate, StatisticsSelection statistics) {
    List<FileList> pages = new ArrayList<>();
    int pageByteCount = 500 + random.nextInt(20_000);
    ByteString token = ByteString.EMPTY;
    do {
      FilePage page = index.scanFiles(predicate, statistics, token, pageByteCount).join();
      token = page.resumeToken();
      assertThat(page.files().isEmpty() && !token.isEmpty()).isFalse();
      assertThat(page.files().size() == 1 || page.files().getEncodedByteCount() <= pageByteCount)
          .isTrue();
      pages.add(page.files());
    } while (!token.isEmpty());
    return FileList.concatLists(pages);
  }

  private static List<List<Object>> describeFiles(List<DataFile> files) {
    return files.stream()
        .map(file -> List.<Object>of(file, file.computeHash(), file.getStatistics()))
        .toList();
  }

  private DataChange packNewFiles(int fileCount) {
    List<DataFile> files = FileList.projectFiles(StatisticsSelection.NONE, createFiles(fileCount));
    return AddedPositions.packChange(
        createChange(files.stream().map(this::addPart).toList(), files));
  }

  private List<DataFile> createFiles(int count) {
    List<DataFile> files = new ArrayList<>();
    for (DataFile file : SyntheticTable.createFiles(count, 0, 20, random)) {
      DataFile wide = SyntheticTable.widenFile(file, 12, random);
      files.add(
          wide.withAttributes(
              wide.getAttributes().withFirstRowId(random.nextLong(1L << 32)).withAddedVersion(9)));
    }
    return files;
  }

  /** Keeps a random number of the file's parts. */
  private DataFile addPart(DataFile file) {
    List<DeletionVector.Part> parts = file.listVectorParts();
    int keptCount = random.nextInt(Math.min(parts.size() + 1, DeletionVector.MAX_PART_COUNT));
    return file.withDeletionVector(
        new DeletionVector(
            "data/7/%d/%016x.puffin".formatted(objectCount + 1, objectCount * 7919L),
            random.nextInt(1 << 20),
            1 + random.nextInt(2000),
            file.getDeletedRowCount() + 1,
            file.findDeletionVector()
                .map(DeletionVector::oldestDeletionTimeMs)
                .orElse(1_800_000_000_000L + objectCount),
            parts.subList(0, keptCount)));
  }

  private StatisticsSelection drawSelection() {
    return SELECTIONS.get(random.nextInt(SELECTIONS.size()));
  }

  private static DataChange createChange(List<DataFile> added, List<DataFile> removed) {
    return DataChange.newBuilder()
        .setAdded(FileSets.createInline(FileList.of(added)))
        .setRemoved(FileSets.createInline(FileList.of(removed)))
        .setReplacedFileCount(removed.size())
        .build();
  }

  private static FileSet sortFiles(FileSet set) {
    List<DataFile> files = FileList.fromBytes(set.getInlineFiles()).stream().sorted().toList();
    return set.toBuilder().setInlineFiles(FileList.of(files).toBytes()).build();
  }
}
