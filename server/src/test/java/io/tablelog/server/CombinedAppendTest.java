package io.tablelog.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableList;
import io.tablelog.client.BatchId;
import io.tablelog.client.Catalog;
import io.tablelog.client.Committed;
import io.tablelog.client.HistoryEntry;
import io.tablelog.client.LeaseInfo;
import io.tablelog.client.Table;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.schema.SchemaChange;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.TableProperties;
import io.tablelog.jobs.JobResult;
import io.tablelog.parquet.batch.RowBatch;
import io.tablelog.sequencer.SmallAppends;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class CombinedAppendTest extends SequencingFixture {
  @Test
  void commitsEachAppendOnceAndApartFromUpserts() throws Exception {
    Table table = openClient(startNodes(1)).createTable(TABLE, KEYED_DEFINITION);
    List<CompletableFuture<Optional<JobResult>>> appends = new ArrayList<>();
    List<CompletableFuture<Committed>> upserts = new ArrayList<>();
    for (int index = 0; index < 40; index++) {
      // Each batch has a concurrent rerun.
      appends.add(appendRow(table, index / 2));
      upserts.add(upsertRow(table, "upserter-" + index, 0, Map.of("id", -1, "tag", "u")));
    }
    Futures.collectResults(appends).join();
    Futures.collectResults(upserts).join();

    List<HistoryEntry> history =
        ImmutableList.copyOf(table.readHistory(1, table.getSnapshot().getVersion()));
    for (int id = 0; id < 20; id++) {
      long version = table.findBatch(BatchId.of("appender", id)).orElseThrow().version();
      assertThat(
              appends.subList(2 * id, 2 * id + 2).stream()
                  .flatMap(append -> append.join().stream()))
          .allMatch(result -> result.version() == version)
          .filteredOn(result -> !result.duplicate())
          .extracting(result -> result.added().rowCount())
          .containsExactly(1L);
      assertThat(readTags(table, id)).containsExactly("appended");
    }
    for (HistoryEntry entry : history) {
      assertThat(entry.members())
          .extracting(HistoryEntry.Member::operation)
          .containsOnly(entry.operation());
      assertThat(entry.members().stream().mapToLong(HistoryEntry.Member::appendedRowCount).sum())
          .isEqualTo(entry.operation().equals("append") ? entry.added().rowCount() : 0);
    }
  }

  @Test
  void combinesOnATableWithoutAKeyOnlyWithTheProperty() throws Exception {
    Table table =
        openClient(startNodes(1))
            .createTable(
                TABLE, TableDefinition.parseText("id bigint, tag string, city string", "tag"));

    assertThat(appendRow(table, 1).join()).isEmpty();
    table.alterTable(SchemaChange.setProperty(TableProperties.COMBINE_APPENDS, "true"));

    assertThat(appendRow(table, 1).join()).isPresent();
    assertThat(readTags(table, 1)).containsExactly("appended");
  }

  @Test
  void leavesRowsOfAnOutdatedDefinitionToTheWriter() throws Exception {
    Catalog catalog = openClient(startNodes(1));
    Table table = catalog.createTable(TABLE, KEYED_DEFINITION);
    assertThat(appendRow(table, 1).join()).isPresent();
    Table altered = catalog.loadTable(TABLE);
    altered.alterTable(SchemaChange.dropColumn("city"));

    assertThat(appendRow(table, 2).join()).isEmpty();
    assertThat(appendRow(altered, 3).join()).isPresent();
    assertThat(readTags(altered, 2)).isEmpty();
  }

  @Test
  void closesTheLeaseOfAStalledCopyBeforeTheWriterTakesOver() throws Exception {
    List<Node> nodes = startNodes(1);
    Table table =
        closeLater(configureClient(nodes).setOwner("writer").build())
            .createTable(TABLE, KEYED_DEFINITION);
    CompletableFuture<Optional<JobResult>> append =
        nodes.get(0).stallAtUpload(() -> appendRow(table, 1));
    assertThat(table.getLeases()).extracting(LeaseInfo::owner).contains("writer");

    nodes.get(0).sequencerProxy.pauseTraffic();

    assertThat(append.join()).isEmpty();
    assertThat(table.getLeases()).extracting(LeaseInfo::owner).doesNotContain("writer");
  }

  private static CompletableFuture<Optional<JobResult>> appendRow(Table table, long id) {
    TableDefinition definition = table.getDefinition();
    RowBatch rows = new RowBatch(definition.getSchema().getFields());
    rows.appendRow(Arrays.copyOf(new Object[] {id, "appended"}, rows.getFields().size()));
    return CompletableFuture.supplyAsync(
        () -> SmallAppends.tryCommit(table, definition, rows, BatchId.of("appender", id)),
        task -> new Thread(task).start());
  }
}
