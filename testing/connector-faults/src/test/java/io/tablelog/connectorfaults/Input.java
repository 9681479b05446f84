package io.tablelog.connectorfaults;

import io.tablelog.client.BatchId;
import io.tablelog.client.Catalog;
import io.tablelog.client.Table;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.data.DataEngine;
import io.tablelog.data.input.RowSource;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.LongStream;

/**
 * Consecutive ids, which every stream copies. Spark reads them from a table, and Flink reads their
 * count from a file. They arrive until all faults are over, however fast the machine is.
 */
final class Input {
  private static final int BATCH_ROW_COUNT = 150;

  private final Path directory;
  private final DataEngine engine;
  private final Table table;
  private volatile long rowCount;

  Input(Path directory, Catalog catalog, DataEngine engine) throws IOException {
    this.directory = directory;
    this.engine = engine;
    this.table = catalog.createTable("input", TableDefinition.parseText("id bigint"));
    appendBatch();
  }

  long getRowCount() {
    return rowCount;
  }

  void appendBatch() throws IOException {
    long endId = rowCount + BATCH_ROW_COUNT;
    List<List<Long>> rows = LongStream.range(rowCount, endId).mapToObj(List::of).toList();
    engine.appendRows(table, RowSource.ofRows(rows)).commitBatch(BatchId.of("input", endId));
    Files.move(
        Files.writeString(directory.resolve("input-row-count.tmp"), Long.toString(endId)),
        directory.resolve("input-row-count"),
        StandardCopyOption.ATOMIC_MOVE);
    rowCount = endId;
  }

  void endInput() throws IOException {
    Files.createFile(directory.resolve("end-of-input"));
  }
}
