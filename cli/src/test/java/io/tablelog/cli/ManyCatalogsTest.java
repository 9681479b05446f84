package io.tablelog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.cli.framework.Processes;
import io.tablelog.client.Append;
import io.tablelog.client.BatchId;
import io.tablelog.client.Catalog;
import io.tablelog.client.Table;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.Value;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("slow")
class ManyCatalogsTest {
  private static final int TABLE_COUNT = 64;

  @TempDir Path directory;

  /** Takes a warehouse and a catalog count, and writes one table at a time. */
  static final class TableWriter {
    private TableWriter() {}

    public static void main(String[] arguments) {
      List<Catalog> catalogs = new ArrayList<>();
      while (catalogs.size() < Integer.parseInt(arguments[1])) {
        catalogs.add(Catalog.openWarehouse(arguments[0]));
      }
      TableDefinition definition = TableDefinition.parseText("tag string, id int", "tag");
      for (int index = 0; index < TABLE_COUNT; index++) {
        appendFiles(catalogs.get(index % catalogs.size()).createTable("t" + index, definition));
      }
      catalogs.forEach(Catalog::close);
    }

    private static void appendFiles(Table table) {
      for (int batchNumber = 0; batchNumber < 30; batchNumber++) {
        try (Append append = table.beginAppend()) {
          for (int index = 0; index < 100; index++) {
            append.addFile(
                DataFile.builder()
                    .setPath(append.getFileAllocator().allocatePath())
                    .setByteCount(1)
                    .setRowCount(1)
                    .addPartitionValue(1, Value.ofString(index + "x".repeat(1000)))
                    .build());
          }
          append.commitBatch(BatchId.of("loader", batchNumber));
        }
      }
    }
  }

  @Test
  void boundsTheLogTailsOfAllCatalogsOfAProcess() throws Exception {
    assertThat(runWriter(1)).isZero();
    assertThat(runWriter(TABLE_COUNT)).isZero();
  }

  private int runWriter(int catalogCount) throws Exception {
    String count = Integer.toString(catalogCount);
    List<String> command =
        Processes.buildJavaCommand(
            List.of("-Xmx160m", "-XX:+UseSerialGC", "-XX:+ExitOnOutOfMemoryError"),
            TableWriter.class.getName(),
            List.of(directory.resolve(count).toString(), count));
    return Processes.createBuilder(command, Map.of())
        .redirectErrorStream(true)
        .redirectOutput(directory.resolve(count + ".log").toFile())
        .start()
        .waitFor();
  }
}
