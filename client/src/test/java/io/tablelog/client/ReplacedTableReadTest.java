package io.tablelog.client;

import static io.tablelog.client.TestFiles.addFiles;
import static io.tablelog.client.TestFiles.appendFiles;
import static io.tablelog.client.TestFiles.hasTag;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

/** Reads through a handle whose table another catalog has dropped or replaced. */
class ReplacedTableReadTest extends InterceptedFixture {
  private static final BatchId BATCH = BatchId.of("nightly", 1);

  private final AsyncTable handle = intercepted.loadTable("tags").join();

  @Test
  void failsAFilteredFeedOfTheVersionsOfItsSuccessor() {
    long afterVersion = replaceTable();
    appendFiles(catalog.loadTable("tags"), "a", 1);

    assertThatThrownBy(handle.readChanges(afterVersion, afterVersion + 1, hasTag("b"))::join)
        .hasCauseInstanceOf(TableNotFoundException.class);
    AsyncTable successor = intercepted.loadTable("tags").join();
    assertThat(
            successor.readChanges(afterVersion - 1, afterVersion + 1, hasTag("b")).join().items())
        .isEmpty();
  }

  @Test
  void requiresTheVersionThatFindCreationHasReturned() {
    long version = replaceTable();
    assertThat(intercepted.findCreation("tags", BATCH, "create").join()).isPresent();

    assertThat(captureMinimumVersion()).isEqualTo(version);
  }

  @Test
  void requiresTheDropThatLoadTableHasReported() {
    long version = catalog.dropTable("tags").version();
    assertThatThrownBy(intercepted.loadTable("tags")::join)
        .hasCauseInstanceOf(TableNotFoundException.class);

    assertThat(captureMinimumVersion()).isEqualTo(version);
  }

  private long captureMinimumVersion() {
    AtomicLong minimumVersion = new AtomicLong();
    readHandler =
        request -> {
          minimumVersion.set(request.getMinimumVersion());
          return pool.readSnapshot(request);
        };
    assertThatThrownBy(handle.getSnapshot(Duration.ofHours(1))::join)
        .hasCauseInstanceOf(TableNotFoundException.class);
    return minimumVersion.get();
  }

  private long replaceTable() {
    try (TableCreation replacement = catalog.beginReplace("tags", TestFiles.DEFINITION)) {
      addFiles(replacement, "a", 1);
      return replacement.commitBatch(BATCH).version();
    }
  }
}
