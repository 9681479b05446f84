package io.tablelog.data;

import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.client.Table;
import io.tablelog.jobs.compaction.CompactionOptions;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rewrites of imported files whose pages are decoded in slices. */
class LargePageTest extends WarehouseTest {
  @ParameterizedTest
  @ValueSource(strings = {"zstd", "snappy", "uncompressed"})
  void keepsValuesOfLargePages(String codec) throws Exception {
    String rows =
        """
        SELECT i AS id, if(i % 7 = 0, NULL, repeat(md5(i::VARCHAR), 60)) AS text,
          if(i % 5 = 0, NULL, [if(j % 11 = 0, NULL, i * 1000 + j) FOR j IN range(i % 600)]) AS numbers
        FROM range(4000) r(i)
        """;
    Path path =
        writeParquet("lake/0.parquet", rows, "COMPRESSION " + codec, "DICTIONARY_SIZE_LIMIT 0");
    Table table = createTable("id bigint, text string, numbers list<bigint>");
    engine.importFiles(table, path.getParent().toString()).commitWithoutBatchId();

    // The update reads single rows, and the compaction copies the remaining ones.
    engine.updateRows(table, Map.of("id", "id"), "id % 997 = 1").commitWithoutBatchId();
    engine.deleteRows(table, "id % 3 > 0 AND id % 997 <> 1").commitWithoutBatchId();
    engine.createCompactor(table, CompactionOptions.DEFAULT.withRewriteAll(true)).runPass();

    assertThat(listFiles(table)).noneMatch(file -> file.getPath().contains("lake"));
    String digest = "SELECT md5(list(t ORDER BY id)::VARCHAR) FROM ";
    assertThat(queryRows(digest + "t"))
        .containsExactly(
            List.copyOf(
                queryReference(digest + "(" + rows + " WHERE i % 3 = 0 OR i % 997 = 1) t")));
  }
}
