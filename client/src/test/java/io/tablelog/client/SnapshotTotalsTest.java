package io.tablelog.client;

import static io.tablelog.client.TestFiles.addFiles;
import static io.tablelog.client.TestFiles.appendFiles;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.StatisticsSelection;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;

class SnapshotTotalsTest extends DirectModeFixture {
  @Test
  void refusesTheTotalsOfATransactionThatHasReadOnlyAPart() {
    appendFiles(table, "b", 2);
    try (Transaction write = table.beginTransaction()) {
      write.recordRead(Predicates.isNull("tag"));
      Snapshot snapshot = write.getSnapshot().withStatistics(StatisticsSelection.NONE);

      for (ThrowingCallable getter :
          List.<ThrowingCallable>of(
              snapshot::getFileCount,
              snapshot::getRowCount,
              snapshot::getDeletedRowCount,
              snapshot::getByteCount)) {
        assertThatIllegalStateException()
            .isThrownBy(getter)
            .withMessageContaining("getUnrecordedTotals");
      }
      assertThat(snapshot.getUnrecordedTotals().fileCount()).isEqualTo(2);
    }
  }

  @Test
  void refusesATransactionWhoseRowCountHasChanged() {
    try (Transaction write = table.beginTransaction()) {
      write.recordRead(Predicates.alwaysTrue());
      assertThat(write.getSnapshot().getRowCount()).isZero();
      addFiles(write, "a", 1);
      appendFiles(table, "b", 1);

      assertThatThrownBy(write::commitWithoutBatchId).isInstanceOf(CommitConflictException.class);
    }
  }

  @Test
  void refusesTheTotalsOfAnEarlierReadVersion() {
    try (Transaction write = table.beginTransaction()) {
      Snapshot earlier = write.getSnapshot();
      appendFiles(table, "b", 1);
      write.advanceReadVersion();
      write.recordRead(Predicates.alwaysTrue());

      assertThatIllegalStateException().isThrownBy(earlier::getFileCount);
      assertThat(write.getSnapshot().getFileCount()).isOne();
    }
  }
}
