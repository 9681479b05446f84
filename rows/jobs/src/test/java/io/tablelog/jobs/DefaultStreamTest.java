package io.tablelog.jobs;

import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.client.BatchId;
import io.tablelog.client.Catalog;
import io.tablelog.client.Table;
import io.tablelog.core.schema.TableDefinition;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DefaultStreamTest {
  private static final String SHORT_HASH = "0123456789abcdef";
  private static final String HASH = SHORT_HASH + SHORT_HASH;
  private static final String UUID = "123e4567-e89b-42d3-a456-426614174000";

  @TempDir Path warehouse;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "default-stream",
        "default-stream#2",
        "spark-" + UUID,
        "spark-" + HASH + "-0",
        "spark-source-" + SHORT_HASH + "-" + SHORT_HASH + "-" + SHORT_HASH + "-12",
        "flink-" + UUID,
        "flink-" + HASH + "/" + UUID,
        "flink-run-" + HASH + "/" + UUID + "/" + HASH,
        "flink-" + HASH,
        "flink-" + HASH + "-only-" + HASH
      })
  void refusesANewStreamAfterBatchZeroOfADefaultId(String writerId) {
    assertThat(findRefusalAfterCommit(writerId).orElseThrow())
        .contains("version 2 as writerId=" + writerId, "set a new writer-id");
  }

  @ParameterizedTest
  @ValueSource(strings = {"loader", "default-streams", "spark-0", "flink-orders"})
  void acceptsANewStreamBesideANamedWriter(String writerId) {
    assertThat(findRefusalAfterCommit(writerId)).isEmpty();
  }

  private Optional<String> findRefusalAfterCommit(String writerId) {
    try (Catalog catalog = Catalog.openWarehouse(warehouse.toString())) {
      Table table = catalog.createTable("t", TableDefinition.parseText("id bigint"));
      table.commitFiles(List.of(), BatchId.of(writerId, 0));
      return DefaultStream.findRefusal(table);
    }
  }
}
