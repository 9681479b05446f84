package io.tablelog.data;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ContiguousSet;
import com.google.common.collect.Iterables;
import com.sun.management.ThreadMXBean;
import io.tablelog.client.Table;
import io.tablelog.core.schema.SchemaChange;
import io.tablelog.data.input.RowSource;
import io.tablelog.jobs.feed.ChangeFeed;
import io.tablelog.jobs.feed.ChangeSplit;
import io.tablelog.jobs.feed.ChangeSplitReader;
import io.tablelog.jobs.feed.FeedColumns;
import io.tablelog.parquet.read.TableReader;
import io.tablelog.parquet.store.FileStores;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
final class ChangeFeedMemoryTest extends WarehouseTest {
  private static final int ROW_COUNT = 2_000_000;

  /** The share of a row, if a file of 30 million rows may take half of a 512 MiB heap. */
  private static final long MAX_BYTES_PER_ROW = 8;

  @Test
  void opensTheSplitOfARewrittenFileWithoutAnIndexEntryForEachRow() {
    Table table = createTable("id int, n int");
    table.alterTable(SchemaChange.setProperty("deletion-vectors", "false"));
    var rows = Iterables.transform(ContiguousSet.closedOpen(0, ROW_COUNT), id -> List.of(id, 0));
    engine.appendRows(table, RowSource.ofRows(rows)).commitWithoutBatchId();
    long version =
        engine.updateRows(table, Map.of("n", "1"), "id = 0").commitWithoutBatchId().version();
    ChangeSplit split = ChangeFeed.planSplits(table, version - 1, version).iterator().next();

    long allocatedBytes = measureAllocation(table, split);

    assertThat(allocatedBytes).isLessThan(ROW_COUNT * MAX_BYTES_PER_ROW);
  }

  /** Returns the number of bytes that this thread allocates to open {@code split}. */
  private static long measureAllocation(Table table, ChangeSplit split) {
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    try (FileStores stores = new FileStores(Map.of())) {
      TableReader reader = new TableReader(table.getDefinition(), table.getObjectStore(), stores);
      long initialBytes = threads.getCurrentThreadAllocatedBytes();
      var unused = new ChangeSplitReader(reader, FeedColumns.withPreimages(List.of()), split);
      return threads.getCurrentThreadAllocatedBytes() - initialBytes;
    }
  }
}
