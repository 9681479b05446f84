package io.tablelog.verification;

import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.core.file.DeletionVector;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class VectorPartsTest extends ScenarioTest {
  private static final int ROW_COUNT = 16;

  @Test
  void keepsEarlierPartsUntilTheyAreMerged() {
    CheckedTable table = openTable();
    loop.awaitResult(
        table.appendRows(
            createBatchId(),
            IntStream.range(0, ROW_COUNT).mapToObj(id -> new Row(id, "a", 1)).toList()));
    int maxPartCount = 0;

    for (int id = 1; id < ROW_COUNT; id++) {
      RewriteJob deletion =
          new RowChangeJob(
              cluster,
              table,
              RewriteJob.Plan.createDeletion(RowFilter.matchIds(id, id)),
              loop.awaitResult(table.table.beginTransaction()));
      for (FileRows content : loop.awaitResult(deletion.scanFiles())) {
        maxPartCount = Math.max(maxPartCount, content.file().listVectorParts().size());
      }
      loop.awaitResult(deletion.computeOutputs());
      loop.awaitResult(deletion.commitBatch(createBatchId(), 0));
      runCleanup(NO_RETENTION.withFullSweep(true));
    }

    assertThat(maxPartCount).isGreaterThan(2);
    assertThat(listGarbage()).noneMatch(key -> key.endsWith(DeletionVector.PATH_SUFFIX));
  }
}
