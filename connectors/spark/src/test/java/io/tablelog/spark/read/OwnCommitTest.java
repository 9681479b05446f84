package io.tablelog.spark.read;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.client.BatchGroups;
import io.tablelog.client.BatchId;
import io.tablelog.client.Catalog;
import io.tablelog.client.CommitConflictException;
import io.tablelog.client.GroupedBatch;
import io.tablelog.client.Table;
import io.tablelog.client.Transaction;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.spark.session.StorageAccess;
import io.tablelog.spark.session.TableVersion;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OwnCommitTest {
  @Test
  void conflictsIfItsGroupHasAnotherWriter(@TempDir Path directory) {
    try (Catalog catalog = Catalog.openWarehouse(directory.toString())) {
      Table table = catalog.createTable("t", TableDefinition.parseText("id bigint"));
      EarlierRead read =
          EarlierRead.ofDeclaredVersion(getHead(table), new ReadVersions.Declaration(1, ""));
      read.addOwnCommit(commitGroup(table, "first"));
      assertThat(read.advanceVersion(getHead(table)).version().snapshot().getVersion())
          .isEqualTo(2);
      read.addOwnCommit(commitGroup(table, "second", "other"));
      assertThatThrownBy(() -> read.advanceVersion(getHead(table)))
          .isInstanceOf(CommitConflictException.class)
          .hasMessageContaining("version 3 changed the rows");
    }
  }

  private static TableVersion getHead(Table table) {
    return new TableVersion(table, table.getSnapshot(), new StorageAccess(Map.of()), false);
  }

  private static long commitGroup(Table table, String... writerIds) {
    try (Transaction transaction = table.beginTransaction()) {
      String path = transaction.getFileAllocator().allocatePath();
      transaction.addFiles(
          List.of(DataFile.builder().setPath(path).setRowCount(1).setByteCount(1).build()));
      List<GroupedBatch> members =
          Arrays.stream(writerIds)
              .map(writerId -> GroupedBatch.of(BatchId.of(writerId, 0), "upsert"))
              .toList();
      return BatchGroups.awaitCommit(transaction.getAsync().commitGroup(members)).version();
    }
  }
}
