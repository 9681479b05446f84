package io.tablelog.core.index;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.FileList;
import io.tablelog.core.file.StatisticsSelection;
import io.tablelog.core.format.FileIndexManifest;
import io.tablelog.core.format.FileSet;
import io.tablelog.storage.ObjectInfo;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Compares the index with a plain set under random histories. */
@Tag("slow")
class FileIndexPropertyTest {
  private Random random;
  private RandomFiles generator;
  private IndexFixture fixture;
  private final NavigableSet<DataFile> liveFiles = new TreeSet<>();
  private final List<DataFile> removedFiles = new ArrayList<>();
  private FileIndex index;
  // Has the same files as `index`, but never builds on a checkpoint.
  private FileIndex replayedIndex;
  private FileIndexManifest pendingManifest;
  private long version;
  private long dropVersion;
  private boolean hasSmallCache;
  private final List<EarlierScan> earlierScans = new ArrayList<>();

  private record EarlierScan(
      BoundPredicate predicate,
      StatisticsSelection selection,
      long version,
      long digest,
      ScanResult files) {}

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("tablelog.index.seeds", 16));
  }

  @ParameterizedTest(name = "seed={0}")
  @MethodSource("listSeeds")
  void hasTheSameFilesAsASet(int seed) {
    random = new Random(seed * 0x9E3779B97F4A7C15L);
    generator = new RandomFiles(random);
    hasSmallCache = random.nextInt(4) == 0;
    fixture = new IndexFixture(hasSmallCache ? 50_000 : 64 << 20, 512 << random.nextInt(6));
    index = FileIndex.createEmpty(fixture.store);
    replayedIndex = index;
    int upgradeStep = random.nextInt(400) - 100;
    for (int step = 0; step < 300; step++) {
      fixture.layout = step < upgradeStep ? PartLayout.ROWS : PartLayout.COLUMNS;
      int action = random.nextInt(200);
      if (action == 0) {
        dropTable();
      } else if (action < 40) {
        advanceCheckpoint();
      } else if (action < 60) {
        checkFiles(List.of(index, replayedIndex));
        checkDeltas();
      } else {
        commitChange();
      }
    }
    checkFiles(List.of(index));
  }

  private void commitChange() {
    int maxCount = random.nextInt(12) == 0 ? 200 : 4;
    List<DataFile> added = new ArrayList<>(generator.drawFiles(random.nextInt(maxCount)));
    while (!removedFiles.isEmpty() && random.nextBoolean()) {
      added.add(removedFiles.remove(removedFiles.size() - 1));
    }
    List<DataFile> candidates = new ArrayList<>(liveFiles);
    if (random.nextBoolean()) {
      Collections.shuffle(candidates, random);
    } else {
      Collections.rotate(candidates, random.nextInt());
    }
    List<DataFile> removed =
        candidates.subList(0, Math.min(candidates.size(), random.nextInt(maxCount)));
    FileSet addedSet = fixture.stageFiles(added);
    FileList removals = FileList.projectFiles(drawSelection(), removed);
    FileSet removedSet =
        random.nextBoolean() ? fixture.stageFiles(removals) : FileSets.createInline(removals);
    assertThat(
            FileSets.loadVerified(addedSet, fixture.store).join().listFiles().stream()
                .flatMap(List::stream)
                .sorted())
        .isEqualTo(added.stream().sorted().toList());
    version += 1 + random.nextInt(2);
    index = index.applyChange(version, addedSet, removedSet);
    replayedIndex = replayedIndex.applyChange(version, addedSet, removedSet);
    removed.forEach(liveFiles::remove);
    removedFiles.addAll(removed);
    liveFiles.addAll(added);
  }

  private StatisticsSelection drawSelection() {
    return random.nextInt(3) == 0
        ? StatisticsSelection.ALL
        : StatisticsSelection.of(random.ints(random.nextInt(3), 1, 8).boxed().toList());
  }

  private void dropTable() {
    dropVersion = ++version;
    index = index.clearFiles(version);
    replayedIndex = replayedIndex.clearFiles(version);
    liveFiles.clear();
    removedFiles.clear();
    generator.changePartitioning();
  }

  /** Publishes the previous checkpoint, which later commits have raced, or starts the next. */
  private void advanceCheckpoint() {
    if (pendingManifest != null) {
      index.prefetchParts(pendingManifest).join();
      index = index.rebaseOnManifest(pendingManifest);
      pendingManifest = null;
      return;
    }
    boolean rewritesAll = random.nextInt(20) == 0;
    pendingManifest = fixture.writeCheckpoint(index, version, rewritesAll);
    List<String> writtenKeys = fixture.listNewestUpload().stream().map(ObjectInfo::key).toList();
    List<String> partKeys = FileIndex.listPartKeys(pendingManifest);
    assertThat(partKeys).doesNotHaveDuplicates().containsAll(writtenKeys);
    if (rewritesAll) {
      assertThat(partKeys).hasSameSizeAs(writtenKeys);
    }
    assertThat(pendingManifest.getDigest()).isEqualTo(FileList.of(liveFiles).getDigest());
    checkFiles(List.of(FileIndex.openIndex(fixture.createStore(1 << 20), pendingManifest), index));
  }

  /** Repeats each earlier scan through its delta, and advances half of them to this version. */
  private void checkDeltas() {
    long digest = FileList.of(liveFiles).getDigest();
    earlierScans.replaceAll(
        scan -> {
          ScanResult files = repeatScan(scan);
          return random.nextBoolean()
              ? scan
              : new EarlierScan(scan.predicate(), scan.selection(), version, digest, files);
        });
    if (earlierScans.size() == 4) {
      earlierScans.remove(random.nextInt(4));
    }
    BoundPredicate predicate =
        random.nextInt(4) == 0 ? BoundPredicate.ALWAYS_TRUE : generator.drawPredicate(2);
    StatisticsSelection selection = drawSelection();
    earlierScans.add(
        new EarlierScan(predicate, selection, version, digest, scanAll(predicate, selection)));
    assertThat(index.scanDelta(predicate, selection, version, digest + 1, Runnable::run).join())
        .as("the delta from the version of another table")
        .isEmpty();
  }

  private ScanResult repeatScan(EarlierScan scan) {
    ScanResult expected = scanAll(scan.predicate(), scan.selection());
    Optional<FileDelta> delta =
        index
            .scanDelta(
                scan.predicate(), scan.selection(), scan.version(), scan.digest(), Runnable::run)
            .join();
    if (!hasSmallCache) {
      assertThat(delta.isPresent()).isEqualTo(scan.version() >= dropVersion);
    }
    ScanResult actual = delta.map(scan.files()::applyDelta).orElse(expected);
    // The encodings may differ, because a description can mark an omission of no statistics.
    assertThat(actual)
        .usingElementComparator(
            Comparator.<DataFile>naturalOrder().thenComparingLong(DataFile::computeHash))
        .isEqualTo(expected);
    assertThat(Lists.transform(actual, DataFile::getStatistics))
        .isEqualTo(Lists.transform(expected, DataFile::getStatistics));
    return actual;
  }

  private ScanResult scanAll(BoundPredicate predicate, StatisticsSelection selection) {
    return ScanResult.fromPage(
        FileList.of(IndexFixture.scanFiles(List.of(index), predicate, selection, 1 << 20)));
  }

  private void checkFiles(List<FileIndex> indexes) {
    for (int query = 0; query < 6; query++) {
      BoundPredicate predicate =
          query == 0 ? BoundPredicate.ALWAYS_TRUE : generator.drawPredicate(2);
      StatisticsSelection selection = drawSelection();
      List<DataFile> expected = liveFiles.stream().filter(predicate::mayMatch).toList();
      List<DataFile> actual =
          IndexFixture.scanFiles(indexes, predicate, selection, 2000 << random.nextInt(10));
      assertThat(actual).as("files of %s", predicate).isEqualTo(expected);
      assertThat(FileList.of(actual).getDigest()).isEqualTo(FileList.of(expected).getDigest());
      Streams.forEachPair(
          actual.stream(),
          expected.stream(),
          (file, original) -> {
            Set<Integer> filteredIds = predicate.getFieldIds();
            filteredIds.removeIf(file.getPartition().getSpec()::hasIdentityField);
            assertThat(file.getStatistics())
                .isEqualTo(selection.withFields(filteredIds).projectFile(original).getStatistics());
          });
    }
    List<DataFile> files = new ArrayList<>(generator.drawFiles(3));
    files.addAll(removedFiles);
    files.addAll(liveFiles);
    liveFiles.stream()
        .limit(3)
        .forEach(file -> files.add(file.toBuilder().setByteCount(5000).build()));
    Collections.shuffle(files, random);
    List<DataFile> sample = files.subList(0, random.nextInt(files.size()));
    assertThat(indexes.get(0).findMissing(FileList.projectFiles(drawSelection(), sample)).join())
        .isEqualTo(sample.stream().filter(file -> !liveFiles.contains(file)).sorted().toList());
  }
}
