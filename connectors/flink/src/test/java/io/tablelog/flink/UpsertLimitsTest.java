package io.tablelog.flink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.client.Table;
import io.tablelog.core.schema.SchemaChange;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.sequencer.ChangeBatch;
import java.util.List;
import java.util.Map;
import org.apache.flink.api.common.functions.MapFunction;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.types.Row;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** A completed checkpoint must be able to commit, whatever the limits of a change batch. */
@Tag("slow")
class UpsertLimitsTest extends KeyedTableFixture {
  private void upsertRows(long rowCount, MapFunction<Long, Row> createRow) throws Exception {
    StreamExecutionEnvironment environment = createEnvironment(Map.of()).setParallelism(1);
    environment
        .fromSequence(0, rowCount - 1)
        .map(createRow, Types.ROW_NAMED(new String[] {"id", "tag"}, Types.LONG, Types.STRING))
        .sinkTo(createSink().setUpsert(true).build())
        .uid("sink");
    environment.execute();
  }

  @Test
  void commitsAKeyWhoseChangesExceedTheSizeOfABatch() throws Exception {
    upsertRow(table, Map.of("id", 1, "city", "kept"));
    int valueByteCount = 9 << 20;
    long lastIndex = ChangeBatch.MAX_BYTE_COUNT / valueByteCount + 2;

    upsertRows(
        lastIndex + 1,
        index -> Row.of(1L, index == lastIndex ? "last" : "x".repeat(valueByteCount)));

    assertThat(readRows(table)).containsExactly("[1, last, kept]");
  }

  @Test
  void commitsToMorePartitionsThanABatchMayHave() throws Exception {
    table.alterTable(SchemaChange.setPartitioning("tag"));
    long version = table.getSnapshot().getVersion();

    upsertRows(10_001, index -> Row.of(index, "tag-" + index));

    assertThat(table.getSnapshot().getVersion()).isEqualTo(version + 1);
    assertThat(table.getSnapshot().getRowCount()).isEqualTo(10_001);
  }

  private SequenceJob startJob(int levelOfLastRow, Map<String, String> settings) throws Exception {
    return SequenceJob.startJob(
        ids ->
            ids.map(
                    row -> Row.of(row.getField(0), row.getField(0).equals(9L) ? levelOfLastRow : 1),
                    Types.ROW(Types.LONG, Types.INT))
                .sinkTo(TablelogSink.builder(getWarehouse(), "levels").setUpsert(true).build())
                .uid("sink"),
        settings);
  }

  @Test
  void refusesAnInvalidPartitionValueInTheWriter() throws Exception {
    Table levels =
        catalog.createTable(
            "levels",
            TableDefinition.parseText("id bigint, level int", "truncate(1000, level)")
                .withPrimaryKey(List.of("id")));

    assertThatThrownBy(() -> startJob(Integer.MIN_VALUE, SequenceJob.NO_CHECKPOINTS).finishJob())
        .hasStackTraceContaining("ChangeWriter.writeRecord");

    startJob(2, SequenceJob.NO_CHECKPOINTS).finishJob();
    assertThat(levels.getSnapshot().getRowCount()).isEqualTo(SequenceJob.ROW_COUNT);
  }
}
