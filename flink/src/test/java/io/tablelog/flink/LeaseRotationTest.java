package io.tablelog.flink;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.tablelog.client.BatchId;
import io.tablelog.client.Table;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.Upload;
import io.tablelog.core.schema.TableDefinition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.flink.types.Row;
import org.junit.jupiter.api.Test;

class LeaseRotationTest extends FlinkFixture {
  @Test
  @SuppressWarnings("NullAway") // The writer does not use a row's context.
  void replacesLeaseOfRunningWriterAndKeepsEarlierFilesCommittable() throws Exception {
    TableDefinition definition = TableDefinition.parseText("id bigint");
    Table table = catalog.createTable("t", definition);
    Duration leaseTimeout = Duration.ofMillis(400);
    List<DataFile> files = new ArrayList<>();
    try (TablelogSinkWriter writer =
        new TablelogSinkWriter(
            new TableConnection(getWarehouse(), "t", List.of(), false, Map.of()),
            table.getSnapshot().getIncarnation(),
            definition,
            leaseTimeout)) {
      for (long id = 0; id < 3; id++) {
        writer.write(Row.of(id), null);
        files.add(Iterables.getOnlyElement(writer.prepareCommit()));
        Thread.sleep(leaseTimeout.toMillis());
      }
    }
    assertThat(files)
        .map(file -> Upload.parseKey(file.getPath()).orElseThrow().leaseId())
        .doesNotHaveDuplicates();
    table.commitFiles(files, BatchId.of("writer", 0));
    assertThat(queryTable("t", "id")).containsExactlyInAnyOrder("0", "1", "2");
  }
}
