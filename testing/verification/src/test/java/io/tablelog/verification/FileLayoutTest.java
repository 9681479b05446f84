package io.tablelog.verification;

import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.client.CommitConflictException;
import org.junit.jupiter.api.Test;

class FileLayoutTest extends ScenarioTest {
  @Test
  void refusesOnlyReadersOfTheLayoutThatACompactionChanged() {
    CheckedTable table = openTable();
    loop.awaitResult(table.appendRows(createBatchId(), createRows("a")));
    loop.awaitResult(table.appendRows(createBatchId(), createRows("b")));
    RewriteJob rowReader = prepareSummary(table, "a");
    RewriteJob layoutReader = prepareSummary(table, "a");
    layoutReader.transaction.recordFileLayoutRead();
    RewriteJob otherLayoutReader = prepareSummary(table, "b");
    otherLayoutReader.transaction.recordFileLayoutRead();
    RewriteJob compaction =
        prepareRewrite(table, RewriteJob.Plan.createCompaction(RowFilter.matchTag("a")));
    long version = loop.awaitResult(compaction.commitBatch(createBatchId(), 0)).version();

    assertFailure(layoutReader.commitBatch(createBatchId(), 0), CommitConflictException.class);
    loop.awaitResult(rowReader.commitBatch(createBatchId(), 0));
    loop.awaitResult(otherLayoutReader.commitBatch(createBatchId(), 0));
    loop.awaitResult(layoutReader.advanceReadVersion());
    assertThat(loop.awaitResult(layoutReader.commitBatch(createBatchId(), 0)).version())
        .isEqualTo(version + 3);
  }

  private RewriteJob prepareSummary(CheckedTable table, String tag) {
    return prepareRewrite(
        table, RewriteJob.Plan.createSummary(RowFilter.matchTag(tag), 1, "summary"));
  }
}
