package io.tablelog.flink;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import io.tablelog.client.BatchId;
import io.tablelog.client.Catalog;
import io.tablelog.client.Table;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.flink.sink.RunId;
import io.tablelog.flink.sink.SinkSettings;
import io.tablelog.flink.sink.SinkState;
import io.tablelog.flink.sink.commit.BatchSequence;
import io.tablelog.flink.sink.commit.ChangeCommit;
import io.tablelog.flink.sink.commit.ReadValidator;
import io.tablelog.flink.sink.write.ChangeRouter;
import io.tablelog.flink.sink.write.ChangeWriter;
import io.tablelog.flink.sink.write.TablelogSinkWriter;
import io.tablelog.flink.sink.write.WriterLease;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.flink.metrics.groups.UnregisteredMetricsGroup;
import org.apache.flink.types.Row;
import org.apache.flink.types.RowKind;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The changes of one key within a checkpoint, in a table with a sequence column. */
class ChangeWriterTest {
  private static final TableDefinition DEFINITION =
      TableDefinition.parseText("id bigint, seen bigint, note string")
          .withPrimaryKey(List.of("id"), "seen");

  @TempDir Path directory;

  /** Each change has its subtask, its kind and its sequence value. The stored value is 20. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          false | a-U20 b+U10             | []
          false | a-U20 b-U9 b+U10 a+U21  | [[1, 21, kept]]
          false | a-U20 b+U21             | [[1, 21, kept]]
          false | a-U20 a+U10             | [[1, 20, kept]]
          false | a-D20 a+I21             | [[1, 21, null]]
          true  | a-D20 a+I21             | [[1, 21, kept]]
          true  | a-D20 a+I5 a-U5 a+U20   | [[1, 20, kept]]
          true  | a-D20 a+I10             | []
          true  | a-U20 a+I10 a+U11       | []
          true  | a-D20 a+I21 a-D21       | []
          """)
  void resolvesRetractions(boolean defersDeletes, String changes, String expectedRows) {
    try (Catalog catalog = Catalog.openWarehouse(directory.toString())) {
      Table table = catalog.createTable("t", DEFINITION);
      KeyedTableFixture.upsertRow(table, Map.of("id", 1, "seen", 20, "note", "kept"));
      ChangeWriter writer =
          new ChangeWriter(
              table.getDefinition(),
              new ChangeWriter.Mode(
                  defersDeletes, /* checksOrder= */ false, /* allowsIgnoredChanges= */ true),
              table.getObjectStore(),
              new WriterLease(table, Duration.ofDays(1))::allocatePath,
              rows -> {});
      Map<Character, ChangeRouter> routers = new HashMap<>();

      for (String change : Splitter.on(' ').split(changes)) {
        sendChange(
            routers.computeIfAbsent(
                change.charAt(0),
                subtask ->
                    new ChangeRouter(
                        table.getDefinition(), /* isOrdered= */ true, writer::writeRecord)),
            change.substring(1, 3),
            Long.parseLong(change.substring(3)));
      }
      new ChangeCommit(
              table,
              new ReadValidator(table, List.of(), RunId.UNKNOWN),
              Map.of(),
              ChangeCommit.DEFAULT_SHARD_BYTE_COUNT)
          .commitChunks(writer.finishFiles(), BatchId.of("w", 0));

      assertThat(KeyedTableFixture.readRows(table)).hasToString(expectedRows);
    }
  }

  /** Without checkpoints, the source id tells whether a failover has produced the same result. */
  @Test
  void givesEqualResultsOneSourceIdWhateverTheirIntermediateChanges() throws IOException {
    try (Catalog catalog = Catalog.openWarehouse(directory.toString())) {
      catalog.createTable("t", DEFINITION);
    }

    assertThat(computeFinalSourceId("+I1 -U1 +U3"))
        .isEqualTo(computeFinalSourceId("+I2 -U2 +U3"))
        .isEqualTo(computeFinalSourceId("+I3"))
        .isNotEqualTo(computeFinalSourceId("+I1 -U1 +U4"))
        .isNotEqualTo(computeFinalSourceId("-D3"));
  }

  private String computeFinalSourceId(String changes) throws IOException {
    SinkSettings settings =
        TablelogSink.builder(directory.toString(), "t").setUpsert(true).loadSettings();
    try (TablelogSinkWriter writer =
        new TablelogSinkWriter(
            settings.openTable("test"),
            settings,
            (store, allocatePath, rowListener) ->
                new ChangeWriter(
                    settings.definition(),
                    new ChangeWriter.Mode(
                        /* defersDeletes= */ false,
                        /* checksOrder= */ false,
                        /* allowsIgnoredChanges= */ true),
                    store,
                    allocatePath,
                    rowListener),
            UnregisteredMetricsGroup.createSinkWriterMetricGroup())) {
      writer.enableRowDigest();
      List<Row> records = new ArrayList<>();
      ChangeRouter router =
          new ChangeRouter(settings.definition(), /* isOrdered= */ true, records::add);
      for (String change : Splitter.on(' ').split(changes)) {
        sendChange(router, change.substring(0, 2), Long.parseLong(change.substring(2)));
      }
      for (Row record : records) {
        writer.write(record, null);
      }
      BatchSequence batches =
          new BatchSequence(
              settings,
              new SinkState(settings.tableId(), RunId.UNKNOWN, BatchId.of("w", 0), List.of()));
      batches.addResult(FlinkFixture.finishBatch(writer));
      return batches.finishBatch(/* isEndOfInput= */ true).get(0).id().sourceId();
    }
  }

  private static void sendChange(ChangeRouter router, String kindText, long sequence) {
    router.addChange(
        Arrays.stream(RowKind.values())
            .filter(kind -> kind.shortString().equals(kindText))
            .findAny()
            .orElseThrow(),
        new byte[] {0b11},
        batch -> {
          batch.getColumn(0).appendObject(1L);
          batch.getColumn(1).appendObject(sequence);
          batch.getColumn(2).appendNull();
          batch.finishRows(1);
        });
    router.flushChanges();
  }
}
