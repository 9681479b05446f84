package io.tablelog.client;

import static io.tablelog.client.TestFiles.addFiles;
import static io.tablelog.client.TestFiles.appendBatch;
import static io.tablelog.client.TestFiles.listFiles;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.core.cleanup.CleanupOptions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.junit.jupiter.api.Test;

class RetryTest extends DirectModeFixture {
  private static final BatchId BATCH = BatchId.of("writer", 7).withSourceId("offsets 0-9");

  @Test
  void refusesBatchOfAnotherOperation() {
    long version = appendBatch(table, BATCH).version();
    try (Transaction deletion = table.beginTransaction()) {
      deletion.removeFiles(listFiles(table));
      assertThatThrownBy(() -> deletion.commitBatch(BATCH))
          .isInstanceOfSatisfying(
              OperationMismatchException.class,
              mismatch -> assertThat(mismatch.getOriginalVersion()).isEqualTo(version));
    }
    assertThatThrownBy(() -> table.restoreVersion(1, BATCH))
        .hasMessageContaining("version %s by operation=append, not operation=restore", version);
    assertThat(listFiles(table)).hasSize(1);
  }

  @Test
  void ignoresCommentOfOperation() {
    long version = appendBatch(table, BATCH).version();
    try (Append retry = table.beginAppend()) {
      addFiles(retry, "a", 1);
      retry.setOperation("append: attempt 2");
      assertThat(retry.commitBatch(BATCH)).isEqualTo(new Committed(version, true));
    }
  }

  @Test
  void findsDuplicateByRuleOfCommit() {
    assertThat(table.findDuplicate(BATCH, "append")).isEmpty();
    Committed expected = new Committed(appendBatch(table, BATCH).version(), true);
    assertThat(table.findDuplicate(BATCH, "append")).contains(expected);
    assertThat(table.findDuplicate(BATCH.withSourceId(""), "append")).contains(expected);
    assertThatThrownBy(() -> table.findDuplicate(BATCH, "delete"))
        .isInstanceOf(OperationMismatchException.class);
    assertThatThrownBy(() -> table.findDuplicate(BATCH.withSourceId("other"), "append"))
        .isInstanceOf(SourceIdMismatchException.class);
  }

  @Test
  void listsWriterIdsOfCheckpointAndLogTail() {
    List<String> expectedIds = new ArrayList<>();
    for (int index = 0; index < 330; index++) {
      String writerId = (index % 10 > 0 ? "job-" : index % 20 > 0 ? "a" : "z") + index;
      table.commitFiles(List.of(), BatchId.of(writerId, index));
      if (index % 10 > 0) {
        expectedIds.add(writerId);
      }
      if (index == 10 || index == 310) {
        var unused = table.writeCheckpoint();
      }
    }
    table.commitFiles(List.of(), BatchId.of("job-1", 0));
    expectedIds.sort(Comparator.reverseOrder());
    assertThat(table.listWriterIds("job-")).isEqualTo(expectedIds);
    assertThat(table.listWriterIds("b-")).isEmpty();
  }

  @Test
  void findsHighestBatchInCheckpointAndLogTail() {
    CommittedBatch stored = new CommittedBatch(BATCH, appendBatch(table, BATCH).version());
    assertThat(table.writeCheckpoint()).isTrue();
    assertThat(appendBatch(table, BatchId.of("writer", 3)).duplicate()).isFalse();
    assertThat(table.findLastBatch("writer")).contains(stored);
    assertThat(table.findLastBatch("write")).isEmpty();

    BatchId next = BatchId.of("writer", 9);
    CommittedBatch recent = new CommittedBatch(next, appendBatch(table, next).version());
    assertThat(table.findLastBatch("writer")).contains(recent);
  }

  @Test
  void reportsDuplicateThatRestoreUndid() {
    long version = appendBatch(table, BATCH).version();
    table.restoreVersion(1);
    Committed undone = new Committed(version, true, true);
    assertThat(appendBatch(table, BATCH)).isEqualTo(undone);
    assertThat(table.findDuplicate(BATCH, "append")).contains(undone);

    table.restoreVersion(version);
    assertThat(appendBatch(table, BATCH)).isEqualTo(new Committed(version, true, false));
  }

  @Test
  void followsRestoresOfRestores() {
    long first = appendBatch(table, BatchId.of("writer", 1)).version();
    long second = appendBatch(table, BatchId.of("writer", 2)).version();
    long undo = table.restoreVersion(first).version();
    assertThat(table.findUndoingRestore(first)).isEmpty();
    assertThat(table.findUndoingRestore(second)).hasValue(undo);

    long third = appendBatch(table, BatchId.of("writer", 3)).version();
    long redo = table.restoreVersion(second).version();
    assertThat(table.findUndoingRestore(second)).isEmpty();
    assertThat(table.findUndoingRestore(third)).hasValue(redo);

    table.restoreVersion(third);
    assertThat(table.findUndoingRestore(second)).hasValue(undo);
    assertThat(table.findUndoingRestore(third)).isEmpty();
  }

  @Test
  void findsRestoreAfterItExpired() {
    long version = appendBatch(table, BATCH).version();
    long undo = table.restoreVersion(1).version();
    for (int batchNumber = 0;
        table.getSnapshot().getOldestRetainedVersion() <= undo;
        batchNumber++) {
      assertThat(appendBatch(table, BatchId.of("other", batchNumber)).duplicate()).isFalse();
      table.runCleanup(CleanupOptions.DEFAULT.withRetention(Duration.ZERO));
    }
    assertThat(table.findUndoingRestore(version)).hasValue(undo);
  }

  @Test
  void listsWriterIdsBesideGeneratedOnesAndUpToTheLengthLimit() {
    String longId = "w".repeat(256);
    appendBatch(table, BatchId.of(longId, 1));
    TestFiles.appendFiles(table, "a", 1);

    assertThat(table.listWriterIds("")).containsExactly(longId);
    assertThat(table.listWriterIds("t")).isEmpty();
    assertThat(table.listWriterIds(longId)).containsExactly(longId);
  }
}
