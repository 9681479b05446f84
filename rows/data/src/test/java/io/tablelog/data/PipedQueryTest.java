package io.tablelog.data;

import static io.tablelog.data.engine.Sql.quoteText;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.client.Table;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

/** Queries that read a pipe, which returns its bytes only once. */
@EnabledOnOs(OS.LINUX)
class PipedQueryTest extends WarehouseTest {
  @Test
  void readsAllRowsOfPipe() throws Exception {
    assertThat(queryPipe("SELECT sum(id)::INT FROM read_csv($pipe)", "id\n1\n2\n"))
        .containsExactly(List.of(3));
    assertThat(
            queryPipe(
                "SELECT count(*) FROM read_json([$pipe]) a, read_json($pipe || '') b",
                "{\"id\": 1}\n{\"id\": 2}\n"))
        .containsExactly(List.of(4L));
  }

  @Test
  void reportsInvalidRowOfPipeBesideDeletedRows() {
    Table table = createTable("id int");
    appendRows(table, List.of(1), List.of(2), List.of(3));
    engine.deleteRows(table, "id = 3").commitWithoutBatchId();
    String sql =
        "SELECT count(*) FROM t JOIN read_csv($pipe, auto_detect = false, columns = {id: 'INT'}) USING (id)";

    assertThatThrownBy(() -> queryPipe(sql, "1\ninvalid\n")).hasMessageContaining("invalid");
  }

  /** Replaces {@code $pipe} by the path of an anonymous pipe that holds {@code text}. */
  private List<List<Object>> queryPipe(String sql, String text)
      throws IOException, InterruptedException {
    // The process never reads its standard input, and only keeps the pipe open.
    Process holder = new ProcessBuilder("sleep", "600").start();
    try {
      try (var input = holder.getOutputStream()) {
        input.write(text.getBytes(StandardCharsets.UTF_8));
      }
      return queryRows(sql.replace("$pipe", quoteText("/proc/" + holder.pid() + "/fd/0")));
    } finally {
      holder.destroyForcibly().waitFor();
    }
  }
}
