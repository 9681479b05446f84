package io.tablelog.core.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.core.file.DataFile;
import io.tablelog.core.runtime.SystemScheduler;
import java.util.List;
import org.junit.jupiter.api.Test;

class EngineMemoryTest {
  private final EngineMemory memory = new EngineMemory(SystemScheduler.getInstance(), 16 << 20);

  @Test
  void separatesTheCachedValuesOfTablesWithOneName() {
    EnginePool first = createPool(1);
    EnginePool second = createPool(2);

    assertThat(scanFiles(first)).hasSize(1);
    assertThat(scanFiles(second)).hasSize(2);
  }

  @Test
  void freesOnlyTheCachedPartsOfThePoolThatShutsDown() {
    scanFiles(createPool(1));
    long expectedByteCount = memory.partCache.getByteCount();
    EnginePool second = createPool(1);
    scanFiles(second);
    assertThat(memory.partCache.getByteCount()).isGreaterThan(expectedByteCount);

    second.shutDown().join();

    assertThat(memory.partCache.getByteCount()).isEqualTo(expectedByteCount);
  }

  private EnginePool createPool(int fileCount) {
    TestTable table = new TestTable();
    table.commitRequest(table.createAppend("loader", 0, table.createFiles(1, fileCount)));
    table.engine.writeCheckpoint().join();
    return new EnginePool(
        table.store, SystemScheduler.getInstance(), EngineSettings.createDefault(), memory);
  }

  private static List<DataFile> scanFiles(EnginePool pool) {
    return TestTable.scanFiles(pool.getEngine(TestTable.NAME), 2);
  }
}
