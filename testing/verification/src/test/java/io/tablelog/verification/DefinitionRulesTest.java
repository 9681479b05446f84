package io.tablelog.verification;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.client.Append;
import io.tablelog.client.Committed;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.SchemaChange;
import io.tablelog.core.schema.TableProperties;
import io.tablelog.core.schema.Value;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** The log enforces the current definition on writers that began under an earlier one. */
class DefinitionRulesTest extends ScenarioTest {
  /** The simulated files have no statistics for {@code amount}, so each may have a null there. */
  private static final SchemaChange KEY_PROMOTION =
      SchemaChange.setPrimaryKey(List.of("tag", "amount"));

  @Test
  void refusesAPossibleNullKeyFromAnEarlierWriter() {
    CheckedTable.PreparedAppend prepared = prepareAppend();
    alterTable(KEY_PROMOTION);

    assertRejected(prepared.append().commitBatchAsync(createBatchId()), "null in column 'amount'");
  }

  @Test
  void refusesToRestoreAPossibleNullKey() {
    long version = appendRow(openTable(), "a").version();
    deleteRows("a");
    alterTable(KEY_PROMOTION);

    assertRejected(
        openTable().table.restoreVersion(version, createBatchId()), "null in column 'amount'");
  }

  @Test
  void acceptsTheFilesOfAnEarlierPartitionSpec() {
    CheckedTable.PreparedAppend prepared = prepareAppend();
    long alteredVersion = alterTable(SchemaChange.setPartitioning("id"));

    assertThat(loop.awaitResult(prepared.commitBatch(createBatchId())).version())
        .isEqualTo(alteredVersion + 1);
  }

  @Test
  void refusesAPartitionSpecThatTheTableNeverHad() {
    CheckedTable table = openTable();
    Append append = loop.awaitResult(table.table.beginAppend());
    DataFile written =
        loop.awaitResult(table.writeFiles(append.getFileAllocator(), createRows("a"))).get(0);
    DataFile partitionedByAmount =
        DataFile.builder()
            .setPath(written.getPath())
            .setByteCount(written.getByteCount())
            .setRowCount(1)
            .addPartitionValue(Row.getAmountFieldId(Row.DEFINITION), Value.ofLong(1))
            .build();

    assertRejected(
        table.table.commitFiles(List.of(partitionedByAmount), createBatchId()),
        "The added files have values for the partition fields");
  }

  @Test
  void requiresABatchIdFromAnEarlierWriter() {
    CheckedTable.PreparedAppend unnamed = prepareAppend();
    CheckedTable.PreparedAppend named = prepareAppend();
    long alteredVersion =
        alterTable(SchemaChange.setProperty(TableProperties.REQUIRE_BATCH_ID, "true"));

    assertRejected(unnamed.append().commitWithoutBatchIdAsync(), "require-batch-id=true");
    assertThat(loop.awaitResult(named.commitBatch(createBatchId())).version())
        .isEqualTo(alteredVersion + 1);
  }

  private CheckedTable.PreparedAppend prepareAppend() {
    return loop.awaitResult(openTable().prepareAppend(createRows("a")));
  }

  private long alterTable(SchemaChange change) {
    return loop.awaitResult(openTable().table.alterTable(List.of(change))).version();
  }

  private void assertRejected(CompletableFuture<Committed> commit, String expectedMessage) {
    long expectedVersion = model.getHead().number();
    assertThatThrownBy(() -> loop.awaitResult(commit)).hasMessageContaining(expectedMessage);
    assertThat(model.getHead().number()).isEqualTo(expectedVersion);
  }
}
