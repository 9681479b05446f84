package io.tablelog.planner.source;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.tablelog.client.Catalog;
import io.tablelog.client.Table;
import io.tablelog.client.Transaction;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.planner.engine.RowEngine;
import io.tablelog.storage.MemoryObjectStore;
import java.time.InstantSource;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RunWriterTest {
  private static final int RUN_BYTE_COUNT = 10_000;
  private static final int RECORD_BYTE_COUNT = 100;

  /** Each run is sorted and uploaded through copies, which must not have the first block's size. */
  @ParameterizedTest
  @ValueSource(ints = {900, 2500})
  void storesALargeFirstBlockInRunsOfTheUsualSize(int rowCount) {
    try (Catalog catalog =
        Catalog.builder().setObjectStore(new MemoryObjectStore(InstantSource.system())).build()) {
      Table table = catalog.createTable("t", TableDefinition.parseText("id int"));
      RowEngine engine =
          Reflection.newProxy(
              RowEngine.class, (proxy, method, arguments) -> table.getObjectStore());
      try (Transaction transaction = table.beginTransaction()) {
        RunStorage storage = new RunStorage(engine, transaction.getFileAllocator(), RUN_BYTE_COUNT);
        RunWriter writer = new RunWriter(storage, /* minFirstByteCount= */ 10 * RUN_BYTE_COUNT);
        for (int index = 0; index < rowCount; index++) {
          writer.prepareBlock().addRow(-index, index, index, new byte[80]);
        }

        List<SortedRun> runs = writer.finishRuns();

        assertThat(runs)
            .extracting(SortedRun::getByteCount)
            .allMatch(byteCount -> byteCount <= RUN_BYTE_COUNT + RECORD_BYTE_COUNT);
        RowBlock rows = SortedRun.readRange(storage.getStore(), runs, SortKeyRange.ALL);
        assertThat(IntStream.range(0, rows.getRowCount()).map(rows::getSourceIndex).sorted())
            .isEqualTo(IntStream.range(0, rowCount).boxed().toList());
      }
    }
  }
}
