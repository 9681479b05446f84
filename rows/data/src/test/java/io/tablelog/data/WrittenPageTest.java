package io.tablelog.data;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import io.tablelog.client.Table;
import io.tablelog.data.input.RowSource;
import io.tablelog.parquet.format.FileRanges;
import io.tablelog.parquet.format.ParquetFooter;
import io.tablelog.parquet.format.StoredPage;
import io.tablelog.parquet.store.ByteRange;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.parquet.format.PageHeader;
import org.junit.jupiter.api.Test;

/** The pages of the files that DuckDB writes for a job. */
class WrittenPageTest extends WarehouseTest {
  private static final int MAX_PAGE_BYTE_COUNT = 2 << 20;

  /** DuckDB ends a page of a list only once in 2,048 rows. */
  private static final String WIDE_ROWS =
      "SELECT i AS id, repeat(md5(i::VARCHAR), 50) AS text, [text[:100], text[2:100], text[3:100]] AS texts FROM range(10000) r(i)";

  private static List<PageHeader> readPageHeaders(Path path) {
    List<PageHeader> headers = new ArrayList<>();
    for (ByteRange chunk : ParquetFooter.readFile(path).listChunkRanges(Set.of(0, 1, 2))) {
      try (InputStream input =
          FileRanges.ofFile(path).openRange(chunk.offset(), chunk.getLength())) {
        while (input.available() > 0) {
          headers.add(StoredPage.readPage(input).header());
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return headers;
  }

  private Path getDataPath(Table table) {
    return directory.resolve("warehouse/t/" + listFiles(table).get(0).getPath());
  }

  @Test
  void detectsFlippedBitInFileOfOverwrite() throws IOException {
    Table table = createTable("id bigint");
    List<List<Long>> rows = new Random(1).longs(1000).mapToObj(List::of).toList();
    engine.overwriteRows(table, RowSource.ofRows(rows), "true").commitWithoutBatchId();
    assertThat(queryRows("FROM t")).isEqualTo(rows);

    byte[] content = Files.readAllBytes(getDataPath(table));
    content[4000] ^= 1;
    Files.write(getDataPath(table), content);
    assertThatThrownBy(() -> queryRows("FROM t")).hasMessageContaining("checksum");
  }

  @Test
  void appendsParquetInSmallPagesWithChecksums() throws Exception {
    Table table = createTable("id bigint, text string, texts list<string>");
    appendFile(table, writeParquet("a.parquet", WIDE_ROWS));
    assertThat(readPageHeaders(getDataPath(table)))
        .isNotEmpty()
        .allMatch(page -> page.getUncompressed_page_size() <= MAX_PAGE_BYTE_COUNT)
        .allMatch(PageHeader::isSetCrc);
  }

  @Test
  void stagesMergeSourceInSmallPages() throws Exception {
    Table table = createTable("id bigint, text string, texts list<string>");
    List<PageHeader> pages = new CopyOnWriteArrayList<>();
    progress =
        (phase, completedCount, totalCount) -> {
          if (phase.equals("Finishing rounds")) {
            for (Path path :
                MoreFiles.fileTraverser().breadthFirst(directory.resolve("temporary"))) {
              if (path.endsWith("rows.parquet")) {
                pages.addAll(readPageHeaders(path));
              }
            }
          }
        };
    RowSource source = RowSource.ofFiles(List.of(writeParquet("a.parquet", WIDE_ROWS)));
    engine.mergeRows(table, source, List.of("id")).commitWithoutBatchId();
    assertThat(pages)
        .isNotEmpty()
        .allMatch(page -> page.getUncompressed_page_size() <= MAX_PAGE_BYTE_COUNT);
  }
}
