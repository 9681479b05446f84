package io.tablelog.verification;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.client.BatchId;
import io.tablelog.client.Catalog;
import io.tablelog.client.CommitConflictException;
import io.tablelog.client.DefinitionCheck;
import io.tablelog.client.DurableLease;
import io.tablelog.client.Table;
import io.tablelog.client.internal.commit.RepeatedImport;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.storage.MemoryObjectStore;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The log rules of {@code repeats_import}. */
class RepeatedImportTest {
  private final Catalog catalog =
      Catalog.builder().setObjectStore(new MemoryObjectStore(InstantSource.system())).build();
  private final Table table = catalog.createTable("t", TableDefinition.parseText("id bigint"));

  @AfterEach
  void closeCatalog() {
    catalog.close();
  }

  @Test
  void conflictsWithARestoreOfTheFirstImport() {
    RepeatedImport repeated = undoImport();
    table.restoreVersion(2);

    assertThatThrownBy(() -> commitCopy(repeated, 1)).isInstanceOf(CommitConflictException.class);
    assertThat(RepeatedImport.prepareImport(table, "/lake")).isEmpty();
  }

  @Test
  void conflictsWithAnotherRepetition() {
    RepeatedImport repeated = undoImport();
    commitCopy(RepeatedImport.prepareImport(table, "/lake/day=1").orElseThrow(), 1);

    assertThatThrownBy(() -> commitCopy(repeated, 2)).isInstanceOf(CommitConflictException.class);
    assertThat(RepeatedImport.prepareImport(table, "/lake")).isEmpty();
  }

  @Test
  void landsAfterTheImportOfAnotherLocation() {
    RepeatedImport repeated = undoImport();
    table.importFiles("/lake2", List.of(describeFile("/lake2/0.parquet")));

    commitCopy(repeated, 1);

    assertThat(table.getSnapshot().getRowCount()).isEqualTo(2);
  }

  @Test
  void addsNoFileInPlace() {
    RepeatedImport repeated = undoImport();

    try (DurableLease lease = table.openLease(Duration.ofHours(1))) {
      List<DataFile> files = List.of(describeFile("/lake/0.parquet"));
      assertThatThrownBy(
              () -> repeated.commitCopies(lease, files, BatchId.of("w", 1), DefinitionCheck.NONE))
          .hasMessageContaining("only add uploaded files");
    }
  }

  private RepeatedImport undoImport() {
    table.importFiles("/lake", List.of(describeFile("/lake/0.parquet")));
    table.restoreVersion(1);
    return RepeatedImport.prepareImport(table, "/lake").orElseThrow();
  }

  private void commitCopy(RepeatedImport repeated, long batchNumber) {
    try (DurableLease lease = table.openLease(Duration.ofHours(1))) {
      String path = lease.createFileAllocator().allocatePath();
      table.getObjectStore().putObject(path, new byte[1]).join();
      var unused =
          repeated.commitCopies(
              lease,
              List.of(describeFile(path)),
              BatchId.of("w", batchNumber),
              DefinitionCheck.NONE);
    }
  }

  private static DataFile describeFile(String path) {
    return DataFile.builder().setPath(path).setByteCount(1).setRowCount(1).build();
  }
}
