package io.tablelog.client;

import static io.tablelog.client.TestFiles.addFiles;
import static io.tablelog.client.TestFiles.hasTag;
import static io.tablelog.client.TestFiles.listFiles;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.tablelog.core.schema.SchemaChange;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RequiredBatchIdTest extends DirectModeFixture {
  private static final String PROPERTY = "require-batch-id";

  @BeforeEach
  void setProperty() {
    try (Append append = table.beginAppend()) {
      addFiles(append, "a", 1);
      append.commitWithoutBatchId();
    }
    table.alterTable(SchemaChange.setProperty(PROPERTY, "true"));
  }

  private void assertRefused(ThrowingCallable commit) {
    long version = table.getSnapshot().getVersion();
    assertThatIllegalArgumentException().isThrownBy(commit).withMessageContaining(PROPERTY);
    assertThat(table.getSnapshot().getVersion()).isEqualTo(version);
  }

  @Test
  void commitsARefusedAppendOnceItHasABatchId() {
    try (Append append = table.beginAppend()) {
      addFiles(append, "b", 1);
      assertRefused(append::commitWithoutBatchId);
      append.commitBatch(BatchId.of("loader", 0));
    }
    assertThat(listFiles(table)).hasSize(2);
  }

  @Test
  void refusesADeleteAndARestoreUntilThePropertyIsFalse() {
    try (Transaction deletion = table.beginTransaction()) {
      deletion.removeFiles(listFiles(table));
      assertRefused(deletion::commitWithoutBatchId);
    }
    assertRefused(() -> table.restoreVersion(1));
    assertRefused(() -> table.alterTable(SchemaChange.setProperty(PROPERTY, "no")));
    table.alterTable(SchemaChange.setProperty(PROPERTY, "false"));
    table.restoreVersion(1);
    assertThat(listFiles(table)).isEmpty();
  }

  @Test
  void acceptsACompaction() {
    try (Transaction compaction = table.beginTransaction()) {
      compaction.removeFiles(compaction.scanFilesForCompaction(hasTag("a")));
      addFiles(compaction, "a", 1);
      assertThat(compaction.commitWithoutBatchId().version()).isEqualTo(4);
    }
  }
}
