package io.tablelog.client;

import static io.tablelog.client.TestFiles.addFiles;
import static io.tablelog.client.TestFiles.appendFiles;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.tablelog.testing.KnownBugs;
import org.junit.jupiter.api.Test;

class SnapshotTotalsTest extends DirectModeFixture {
  @Test
  void refusesATransactionWhoseRowCountHasChanged() throws Exception {
    try (Transaction write = table.beginTransaction()) {
      assertThat(write.getSnapshot().getRowCount()).isZero();
      addFiles(write, "a", 1);
      appendFiles(table, "b", 1);

      Throwable conflict =
          catchThrowableOfType(CommitConflictException.class, write::commitWithoutBatchId);

      KnownBugs.expectFailure(
          "log-transaction-row-count-write-skew", () -> assertThat(conflict).isNotNull());
    }
  }
}
