package io.tablelog.spark.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.spark.session.StorageAccess;
import io.tablelog.spark.session.TableFiles;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.spark.sql.connector.write.WriterCommitMessage;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CommitMessagesTest {
  @Test
  void acceptsFilesOnlyIfTheDriverFindsOne(@TempDir Path directory) {
    TableFiles table =
        new TableFiles(
            new StorageAccess(Map.of()),
            directory.toString(),
            TableDefinition.parseText("id bigint"));
    DataFile file =
        DataFile.builder().setPath("data/1/1/a.parquet").setRowCount(1).setByteCount(1).build();
    WriterCommitMessage[] messages = {
      CommitMessages.encodeFiles(new TaskWriter.WrittenFiles(List.of(file))),
      CommitMessages.encodeFiles(new TaskWriter.WrittenFiles(List.of()))
    };
    for (int run = 0; run < 2; run++) {
      assertThatThrownBy(() -> PartitionedWrite.collectFiles(table, messages))
          .hasMessageContaining("the driver does not find it");
    }
    table.getObjectStore().putObject(file.getPath(), new byte[1]).join();
    assertThat(PartitionedWrite.collectFiles(table, messages)).containsExactly(file);
  }
}
