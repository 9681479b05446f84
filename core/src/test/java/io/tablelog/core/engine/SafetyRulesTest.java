package io.tablelog.core.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.core.format.LogRecord;
import io.tablelog.core.format.Retention;
import io.tablelog.core.message.CommitResponse;
import io.tablelog.core.message.ReadRequest;
import io.tablelog.core.state.TableState;
import org.junit.jupiter.api.Test;

/** Sends the engine requests that a correct, up-to-date client or cleaner never sends. */
class SafetyRulesTest {
  private final TestTable table = new TestTable();

  @Test
  void refusesARetentionBeyondAPinnedVersion() {
    Retention pinned = appendFile();
    table.openLease(true);
    Retention later = appendFile();

    assertThat(commitRecord(LogRecord.newBuilder().setRetain(later)).getRefusal().getMessage())
        .contains("pins version 2");
    assertThat(commitRecord(LogRecord.newBuilder().setRetain(pinned)).hasAccepted()).isTrue();
    assertThat(commitRecord(LogRecord.newBuilder().setRetain(pinned)).getRefusal().getMessage())
        .contains("already starts");
  }

  @Test
  void reportsThatTheLogEndsBeforeAVersionThatTheClientHasSeen() {
    ReadRequest.Builder request = ReadRequest.newBuilder().setMinimumVersion(2);

    assertThatThrownBy(() -> table.engine.readSnapshot(request.build()).join())
        .hasMessageContaining("lost log objects");
    assertThatThrownBy(
            () -> table.engine.readSnapshot(request.setMaxStalenessMs(1000).build()).join())
        .hasMessageContaining("lost log objects");
  }

  /** Appends a file, and returns the position of its version. */
  private Retention appendFile() {
    table.commitRequest(table.createAppend("writer", table.getVersion(), table.createFiles(1, 1)));
    TableState head = table.engine.confirmHead().join();
    return Retention.newBuilder()
        .setVersion(head.getVersion())
        .setSequence(head.getSequence())
        .build();
  }

  private CommitResponse commitRecord(LogRecord.Builder record) {
    return table.commitRequest(TestTable.createRequest(record));
  }
}
