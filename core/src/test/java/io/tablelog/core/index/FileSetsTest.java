package io.tablelog.core.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.FileList;
import io.tablelog.core.file.Partition;
import io.tablelog.core.format.FileBlock;
import io.tablelog.core.format.FilePartBody;
import io.tablelog.core.format.FilePartSummary;
import io.tablelog.core.format.FileSet;
import io.tablelog.core.format.PartReference;
import io.tablelog.core.part.DamagedPartException;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

class FileSetsTest {
  private final IndexFixture fixture = new IndexFixture(1 << 20, 4096);
  private final List<DataFile> files =
      SyntheticTable.createFiles(1000, 0, 100, new SplittableRandom(1));
  private final FileSet staged = fixture.stageFiles(files);

  @Test
  void stagesOnlyLargeSets() {
    assertThat(fixture.stageFiles(files.subList(0, 2)))
        .isEqualTo(FileSets.createInline(FileList.of(files.subList(0, 2))));
    assertThat(staged.getPartsCount()).isGreaterThan(20);
    assertThat(staged.getFileCount()).isEqualTo(1000);
    assertThat(staged.getRowCount())
        .isEqualTo(files.stream().mapToLong(DataFile::getRowCount).sum());
    assertThat(loadFiles(part -> true)).isEqualTo(files.stream().sorted().toList());
  }

  @Test
  void skipsPartsOfOtherPartitions() {
    Partition partition = files.get(0).getPartition();
    BoundPredicate predicate = SyntheticTable.matchPartitions(partition.getValue(0).toLong(), 1);
    List<DataFile> expected = files.stream().filter(predicate::mayMatch).toList();
    assertThat(loadFiles(part -> FileSets.mayMatch(part, predicate)))
        .containsAll(expected)
        .hasSizeLessThan(100);
    assertThat(loadFiles(part -> FileSets.mayContainPartitions(part, partition, partition)))
        .containsAll(expected)
        .hasSizeLessThan(100);
  }

  @Test
  void refusesFalseTotals() {
    for (FileSet set : List.of(staged, FileSets.createInline(FileList.of(files)))) {
      assertRefused(set.toBuilder().setFileCount(999), "differ");
      assertRefused(set.toBuilder().setRowCount(1), "differ");
      assertRefused(set.toBuilder().setByteCount(1), "differ");
      assertRefused(set.toBuilder().setDigest(1), "differ");
    }
    assertRefused(staged.toBuilder().removeParts(3), "differ");
  }

  @Test
  void refusesFalseSummariesAndOrder() {
    FilePartSummary other = staged.getParts(1).getFiles();
    assertRefused(editSummary(summary -> summary.setFirstKey(summary.getLastKey())), "summary");
    assertRefused(editSummary(summary -> summary.setStatistics(other.getStatistics())), "summary");
    assertRefused(editSummary(summary -> summary.setAddedByteCount(1)), "summary");
    assertThat(FileSets.hasOneRun(staged)).isTrue();
    assertThat(
            FileSets.hasOneRun(
                staged.toBuilder()
                    .setParts(0, staged.getParts(1))
                    .setParts(1, staged.getParts(0))
                    .build()))
        .isFalse();
    assertRefused(
        staged.toBuilder().setInlineFiles(FileList.of(files).toBytes()), "differ from its");
    assertRefused(
        staged.toBuilder().setParts(0, staged.getParts(0).toBuilder().setByteCount(1L << 30)),
        "byteCount");
  }

  @Test
  void refusesOnePathInTwoPartitions() {
    List<DataFile> repeated = new ArrayList<>(files);
    repeated.add(
        SyntheticTable.createFile(500, 1, new SplittableRandom(2)).toBuilder()
            .setPath(files.get(0).getPath())
            .build());
    assertRefused(fixture.stageFiles(repeated).toBuilder(), "listed twice");
    assertRefused(FileSets.createInline(FileList.of(repeated)).toBuilder(), "listed twice");
  }

  @Test
  void reportsAPartThatCannotBeDecoded() {
    FileBlock.Builder block = FileBlock.newBuilder().setZstdFrame(FileList.of(files).toBytes());
    for (byte[] bytes :
        List.of(
            new byte[] {-1},
            FilePartBody.newBuilder().addAdded(block.setByteCount(100)).build().toByteArray(),
            FilePartBody.newBuilder()
                .addAdded(block.setByteCount(Integer.MAX_VALUE))
                .build()
                .toByteArray())) {
      FileSet set =
          staged.toBuilder().setParts(0, fixture.createWriter().writePart(bytes).join()).build();
      assertThatThrownBy(FileSets.loadVerified(set, fixture.store)::join)
          .hasCauseInstanceOf(DamagedPartException.class);
    }
  }

  private List<DataFile> loadFiles(Predicate<PartReference> filter) {
    return FileSets.loadFiles(staged, fixture.createStore(0), filter).join().stream()
        .flatMap(List::stream)
        .toList();
  }

  private FileSet.Builder editSummary(UnaryOperator<FilePartSummary.Builder> edit) {
    PartReference part = staged.getParts(0);
    return staged.toBuilder()
        .setParts(0, part.toBuilder().setFiles(edit.apply(part.getFiles().toBuilder())));
  }

  private void assertRefused(FileSet.Builder set, String reason) {
    assertThatThrownBy(FileSets.loadVerified(set.build(), fixture.store)::join)
        .cause()
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining(reason);
  }
}
