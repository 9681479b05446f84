package io.tablelog.parquet;

import static io.tablelog.parquet.TableFixture.createRows;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Ints;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.FileAttributes;
import io.tablelog.core.schema.Field;
import io.tablelog.parquet.copy.FileCopier;
import io.tablelog.parquet.copy.FileCopy;
import io.tablelog.parquet.format.RowLineage;
import io.tablelog.parquet.write.WriterOptions;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.roaringbitmap.RoaringBitmap;

class FileCopierTest {
  private static final int ROW_COUNT = 30_000;

  private final TableFixture table = new TableFixture("key int, tags list<string>");
  private final List<Field> columns = RowLineage.appendColumns(table.getColumns());
  private final Random random = new Random(1);

  @TempDir Path directory;

  /** The smallest memory limit gives more sorted runs than one merge takes. */
  @ParameterizedTest
  @CsvSource({
    "false, 100000000, 1",
    "true, 100000000, 1",
    "true, 400000, 1",
    "false, 100000000, 3",
    "true, 400000, 3"
  })
  void keepsLiveRowsWithTheirLineageAndMapsTheirPositions(
      boolean isSorted, long memoryByteCount, int threadCount) {
    List<DataFile> inputs = IntStream.range(0, 3).mapToObj(this::writeInput).toList();
    WriterOptions options =
        WriterOptions.DEFAULT
            .withMaxRowCount(25_000)
            .withMemoryByteCount(memoryByteCount)
            .withTemporaryDirectory(directory);

    FileCopy copy =
        new FileCopier(
                table.createReader(), table.store, () -> table.allocatePath() + ".parquet", options)
            .copyLiveRows(inputs, isSorted ? List.of("key") : List.of(), threadCount);

    List<String> expectedRows = table.readRows(inputs, columns);
    if (isSorted) {
      expectedRows.sort(
          Comparator.comparing(
              row -> Ints.tryParse(row.substring(1, row.indexOf(','))),
              Comparator.nullsLast(Comparator.<Integer>naturalOrder())));
    }
    assertThat(table.readRows(copy.outputs(), columns)).isEqualTo(expectedRows);
    assertThat(directory).isEmptyDirectory();

    List<RoaringBitmap> positions =
        copy.copiedPositions().stream()
            .map(copied -> RoaringBitmap.and(copied, drawPositions()))
            .toList();
    assertThat(readRows(copy.outputs(), copy.translatePositions(positions, table.createReader())))
        .isNotEmpty()
        .isEqualTo(readRows(inputs, positions));
  }

  private DataFile writeInput(int fileIndex) {
    DataFile file =
        table.writeFile(
            createRows(
                ROW_COUNT,
                index ->
                    new Object[] {
                      index % 100 == 0 ? null : random.nextInt(5000), List.of("tag" + index)
                    }));
    return table.deleteRows(
        file.withAttributes(
            FileAttributes.NONE
                .withFirstRowId(1_000_000L * fileIndex)
                .withAddedVersion(fileIndex + 1L)),
        drawPositions());
  }

  private RoaringBitmap drawPositions() {
    return RoaringBitmap.bitmapOf(random.ints(1000, 0, ROW_COUNT).toArray());
  }

  private Set<String> readRows(List<DataFile> files, List<RoaringBitmap> positions) {
    Set<String> rows = new HashSet<>();
    table
        .createReader()
        .openFiles(files, columns, file -> positions.get(files.indexOf(file)))
        .forEachRemaining(
            file -> file.readRows((row, position) -> rows.add(TableFixture.formatValue(row))));
    return rows;
  }
}
