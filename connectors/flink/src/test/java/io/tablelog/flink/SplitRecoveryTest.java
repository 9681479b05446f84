package io.tablelog.flink;

import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.core.schema.SchemaChange;
import io.tablelog.flink.source.FileCursor;
import io.tablelog.flink.source.SourceSettings;
import io.tablelog.flink.source.SourceState;
import io.tablelog.flink.source.SplitPlanner;
import io.tablelog.flink.source.TableSplit;
import io.tablelog.parquet.read.TableReader;
import io.tablelog.parquet.store.FileStores;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.core.io.SimpleVersionedSerializer;
import org.junit.jupiter.api.Test;

/** Restores the planner and the cursor from their stored state after each of their steps. */
class SplitRecoveryTest extends KeyedTableFixture {
  private static <T> T copyState(T state, SimpleVersionedSerializer<T> serializer)
      throws IOException {
    return serializer.deserialize(serializer.getVersion(), serializer.serialize(state));
  }

  private List<Object> readIds(SourceSettings settings) throws IOException {
    List<Object> ids = new ArrayList<>();
    SourceState state = new SourceState(settings.start(), 0, List.of());
    try (FileStores stores = new FileStores(Map.of())) {
      TableReader reader = new TableReader(table.getDefinition(), table.getObjectStore(), stores);
      while (!state.position().isAtEnd()) {
        state =
            copyState(
                new SplitPlanner(settings, table, /* roundFileCount= */ 2)
                    .planRound(state.position(), state.nextSplitNumber()),
                new SourceState.Serializer());
        for (TableSplit split : state.splits()) {
          while (!split.files().isEmpty()) {
            int startCount = ids.size();
            FileCursor cursor = new FileCursor(split, reader, settings.columns());
            while (ids.size() == startCount
                && cursor.emitRows(
                    (kind, batch, index) -> ids.add(batch.getColumn(0).getObject(index)))) {}
            split = copyState(cursor.getRemainder(), new TableSplit.Serializer());
          }
        }
      }
    }
    return ids;
  }

  @Test
  void readsEachRowUpToTheSubmittedVersionOnce() throws IOException {
    table.alterTable(SchemaChange.setPartitioning("tag"));
    TableChanges changes = new TableChanges(table);
    changes.appendRows(0, 30_000, 3);
    changes.appendRows(30_000, 30_001, 1);
    changes.appendRows(30_001, 30_010, 3);
    TablelogSource.Builder source = createSource("t").setStreaming(false);
    SourceSettings snapshot = source.loadSettings(new Configuration());
    SourceSettings appends = source.setStartingVersion(0).loadSettings(new Configuration());
    changes.appendRows(30_010, 30_020, 3);
    changes.compactFiles();
    for (SourceSettings settings : List.of(snapshot, appends)) {
      assertThat(readIds(settings).stream().sorted().toList())
          .isEqualTo(LongStream.range(0, 30_010).boxed().toList());
    }
  }
}
