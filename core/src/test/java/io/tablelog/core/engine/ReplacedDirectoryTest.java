package io.tablelog.core.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tablelog.core.format.LogRecord;
import io.tablelog.core.format.OpenLease;
import io.tablelog.core.log.CorruptLogException;
import io.tablelog.core.log.LogFile;
import io.tablelog.storage.LocalObjectStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A table is created again under a running process, in a root with the same inode number. */
class ReplacedDirectoryTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void addsNoObjectToTheNewLog(boolean hasEqualLength, @TempDir Path root) throws IOException {
    try (LocalObjectStore oldStore = new LocalObjectStore(root);
        LocalObjectStore newStore = new LocalObjectStore(root)) {
      TestTable oldTable = new TestTable(oldStore);
      TableEngine server = oldTable.startEngine("server:1");
      var opening =
          TestTable.createRequest(
                  LogRecord.newBuilder().setOpenLease(OpenLease.newBuilder().setTimeoutMs(60_000)))
              .build();
      assertThat(server.submitCommit(opening).join().hasAccepted()).isTrue();
      long nextSequence = server.findState().orElseThrow().getSequence() + 1;
      Path directory = root.resolve(TestTable.NAME);
      Files.move(directory, root.resolve("old"));
      TestTable newTable = new TestTable(newStore);
      if (hasEqualLength) {
        assertThat(newTable.commitRequest(opening.toBuilder()).hasAccepted()).isTrue();
      }

      assertThatThrownBy(server.submitCommit(opening)::join)
          .hasRootCauseInstanceOf(CorruptLogException.class);

      assertThat(directory.resolve(LogFile.getKey(nextSequence))).doesNotExist();
    }
  }

  @Test
  void answersNothingFromTheOldLog(@TempDir Path root) throws IOException {
    try (LocalObjectStore oldStore = new LocalObjectStore(root);
        LocalObjectStore newStore = new LocalObjectStore(root)) {
      TestTable oldTable = new TestTable(oldStore);
      var append = oldTable.createAppend("loader", 1, oldTable.createFiles(1, 1));
      assertThat(oldTable.commitRequest(append).hasAccepted()).isTrue();
      assertThat(oldTable.commitRequest(append).getAccepted().getDuplicate()).isTrue();
      Files.move(root.resolve(TestTable.NAME), root.resolve("old"));
      assertThat(new TestTable(newStore).getVersion()).isEqualTo(1);

      assertThatThrownBy(() -> oldTable.commitRequest(append))
          .hasRootCauseInstanceOf(CorruptLogException.class);
      assertThatThrownBy(oldTable::getVersion).hasRootCauseInstanceOf(CorruptLogException.class);
    }
  }
}
