package io.tablelog.sequencer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.tablelog.client.Append;
import io.tablelog.client.BatchId;
import io.tablelog.client.Catalog;
import io.tablelog.client.Table;
import io.tablelog.client.Transaction;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.SchemaChange;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.parquet.write.TableWriter;
import io.tablelog.parquet.write.WriterOptions;
import io.tablelog.storage.MemoryObjectStore;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.RepeatedTest;
import org.junit.jupiter.api.Test;

/** An existing table gains a key on a nullable column. */
final class NullableKeyTest {
  private static final SchemaChange SET_KEY = SchemaChange.setPrimaryKey(List.of("id"));

  private final Catalog catalog =
      Catalog.builder().setObjectStore(new MemoryObjectStore(InstantSource.system())).build();
  private final Table table = catalog.createTable("t", TableDefinition.parseText("id bigint"));

  @AfterEach
  void closeCatalog() {
    catalog.close();
  }

  @Test
  void makesColumnNotNullWhileItIsInKey() {
    writeRow(1L).commitWithoutBatchId();
    table.alterTable(SchemaChange.setProperty("require-batch-id", "true"));

    table.alterTable(SET_KEY);
    KeyedTable.of(table)
        .commitBatch(
            ChangeBatch.builder(table.getDefinition()).addDelete(Map.of("id", 1)).build(),
            BatchId.of("writer", 0));

    assertThat(table.getSnapshot().getRowCount()).isZero();
    assertThat(isNullable()).isFalse();
    table.alterTable(SchemaChange.dropPrimaryKey());
    assertThat(isNullable()).isTrue();
  }

  @Test
  void refusesStoredNullsAndNewColumns() {
    writeRow(null).commitWithoutBatchId();

    assertThatIllegalArgumentException()
        .isThrownBy(() -> table.alterTable(SET_KEY))
        .withMessageContaining("allow a null in the columns [id]");
    assertThatIllegalArgumentException()
        .isThrownBy(
            () ->
                table.alterTable(
                    SchemaChange.addColumn("added", PrimitiveType.INT),
                    SchemaChange.setPrimaryKey(List.of("added"))))
        .withMessageContaining("must be nullable");
    try (Transaction transaction = table.beginTransaction()) {
      assertThatIllegalArgumentException().isThrownBy(() -> transaction.setSchemaChanges(SET_KEY));
    }
  }

  @Test
  void refusesNullsOfEarlierWritersAndVersions() {
    long cleanVersion = writeRow(1L).commitWithoutBatchId().version();
    long nullVersion = writeRow(null).commitWithoutBatchId().version();
    table.restoreVersion(1);
    Append withValue = writeRow(2L);
    Append withNull = writeRow(null);

    table.alterTable(SET_KEY);

    assertThatIllegalArgumentException()
        .isThrownBy(withNull::commitWithoutBatchId)
        .withMessageContaining("null in column 'id'");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> table.restoreVersion(nullVersion))
        .withMessageContaining("null in column 'id'");
    table.restoreVersion(cleanVersion);
    withValue.commitWithoutBatchId();
    assertThat(table.getSnapshot().getRowCount()).isEqualTo(2);
  }

  @RepeatedTest(10)
  void commitsEitherKeyOrConcurrentNull() {
    Append withNull = writeRow(null);

    CompletableFuture.allOf(
            table.getAsync().alterTable(List.of(SET_KEY)), withNull.commitWithoutBatchIdAsync())
        .exceptionally(refusal -> null)
        .join();

    assertThat(table.getSnapshot().getRowCount()).isEqualTo(isNullable() ? 1 : 0);
  }

  private boolean isNullable() {
    return table.getSnapshot().getDefinition().getSchema().getField("id").nullable();
  }

  private Append writeRow(Long id) {
    Append append = table.beginAppend();
    try (var writer =
        new TableWriter(
            append.getDefinition(),
            table.getObjectStore(),
            append.getFileAllocator()::allocatePath,
            WriterOptions.DEFAULT)) {
      writer.writeRow(new Object[] {id});
      append.addFiles(writer.finishFiles());
    }
    return append;
  }
}
