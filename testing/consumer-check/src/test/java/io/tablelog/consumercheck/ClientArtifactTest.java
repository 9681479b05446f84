package io.tablelog.consumercheck;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.tablelog.client.Append;
import io.tablelog.client.BatchId;
import io.tablelog.client.Catalog;
import io.tablelog.client.Table;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.TableDefinition;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClientArtifactTest {
  @Test
  void commitsAndScansWithTransitiveDependencies(@TempDir Path directory) {
    try (Catalog catalog =
        Catalog.builder().setWarehouse(directory.toString()).setEnvironment(Map.of()).build()) {
      Table table = catalog.createTable("t", TableDefinition.parseText("id bigint"));
      String path;
      try (Append append = table.beginAppend()) {
        path = append.getFileAllocator().allocatePath();
        append.addFile(DataFile.builder().setPath(path).setRowCount(1).build());
        append.commitBatch(BatchId.of("writer", 1));
      }

      List<DataFile> files = table.getSnapshot().scanFiles(Predicates.alwaysTrue());
      assertEquals(List.of(path), files.stream().map(DataFile::getPath).toList());
    }
  }
}
