package io.tablelog.client;

import static io.tablelog.client.TestFiles.createFile;
import static io.tablelog.client.TestFiles.hasTag;
import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.DeletionVector;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class VectorRemovalTest extends DirectModeFixture {
  @ParameterizedTest
  @CsvSource({
    "replace remove, 0",
    "replace stage remove, 0",
    "remove replace, 4",
    "replace remove replace, 4",
    "add remove, 4",
    "replace cancel add remove, 4"
  })
  void appliesTheLaterOfARemovalAndAVectorReplacement(String steps, long expectedRowCount) {
    try (Append append = table.beginAppend()) {
      append.addFile(
          createFile(append.getFileAllocator().allocatePath(), "a").toBuilder()
              .setRowCount(5)
              .build());
      append.commitWithoutBatchId();
    }

    try (Transaction write = table.beginTransaction()) {
      DataFile file = write.scanFiles(hasTag("a")).get(0);
      DeletionVector vector =
          new DeletionVector(write.getFileAllocator().allocateVectorPath(), 4, 40, 1, 1000);
      for (String step : steps.split(" ", -1)) {
        switch (step) {
          case "replace" -> write.replaceVector(file, vector);
          case "remove" -> write.removeFiles(List.of(file));
          case "add" -> write.addFile(file.withDeletionVector(vector));
          case "cancel" -> write.cancelAdditions(List.of(file));
          case "stage" -> write.stageFiles();
          default -> throw new IllegalArgumentException("step=" + step);
        }
      }
      write.commitWithoutBatchId();
    }

    assertThat(table.getSnapshot().getRowCount()).isEqualTo(expectedRowCount);
  }
}
