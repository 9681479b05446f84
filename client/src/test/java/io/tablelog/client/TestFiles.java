package io.tablelog.client;

import static io.tablelog.client.TestFiles.DEFINITION;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tablelog.core.expression.Predicate;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.Value;
import java.util.List;
import java.util.stream.Stream;

/** Describes data files of the test table, without writing them. */
final class TestFiles {
  static final TableDefinition DEFINITION =
      TableDefinition.parseText("id bigint, tag string", "tag");

  private TestFiles() {}

  static DataFile createFile(String path, String tag) {
    return DataFile.builder()
        .setPath(path)
        .setByteCount(100)
        .setRowCount(1)
        .addPartitionValue(DEFINITION.getPartitionFieldIds().get(0), Value.ofString(tag))
        .build();
  }

  static List<DataFile> createFiles(FileAllocator allocator, String tag, int fileCount) {
    return Stream.generate(() -> createFile(allocator.allocatePath(), tag))
        .limit(fileCount)
        .toList();
  }

  @CanIgnoreReturnValue
  static List<DataFile> addFiles(TableWrite write, String tag, int fileCount) {
    List<DataFile> files = createFiles(write.getFileAllocator(), tag, fileCount);
    write.addFiles(files);
    return files;
  }

  @CanIgnoreReturnValue
  static List<DataFile> appendFiles(Table table, String tag, int fileCount) {
    try (Append append = table.beginAppend()) {
      List<DataFile> files = addFiles(append, tag, fileCount);
      append.commitWithoutBatchId();
      return files;
    }
  }

  static void storeFiles(Table table, List<DataFile> files) {
    files.forEach(
        file ->
            table
                .getObjectStore()
                .putObject(file.getPath(), new byte[(int) file.getByteCount()])
                .join());
  }

  static Committed appendBatch(Table table, BatchId batch) {
    try (Append append = table.beginAppend()) {
      addFiles(append, "a", 1);
      return append.commitBatch(batch);
    }
  }

  static List<DataFile> listFiles(Table table) {
    return table.planScan(Predicates.alwaysTrue()).files();
  }

  static Predicate hasTag(String tag) {
    return Predicates.equal("tag", tag);
  }
}
