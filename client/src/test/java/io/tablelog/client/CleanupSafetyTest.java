package io.tablelog.client;

import static io.tablelog.client.TestFiles.addFiles;
import static io.tablelog.client.TestFiles.appendFiles;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tablelog.core.cleanup.CleanupOptions;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.format.LogRecord;
import io.tablelog.core.format.Retention;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.core.runtime.SystemScheduler;
import io.tablelog.core.schema.SchemaChange;
import io.tablelog.storage.ObjectInfo;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Cases that the simulation's small tables and random faults do not reach. */
class CleanupSafetyTest extends DirectModeFixture {
  private static final CleanupOptions FULL_SWEEP =
      CleanupOptions.DEFAULT.withRetention(Duration.ZERO).withFullSweep(true);

  @Test
  void keepsLiveFilesBeyondTheFirstPageOfTheIndex() {
    commitFiles("a".repeat(1000), 10_000);

    assertThat(table.runCleanup(FULL_SWEEP).sampleKeys()).noneMatch(key -> key.startsWith("data/"));
  }

  @Test
  void keepsAFileThatALaterEntryOfTheOldestRetainedObjectRemoves() {
    List<DataFile> files = commitFiles("a", 1);
    try (Transaction deletion = table.beginTransaction()) {
      deletion.setSchemaChanges(SchemaChange.renameColumn("id", "key"));
      deletion.removeFiles(files);
      deletion.commitWithoutBatchId();
    }
    Retention.Builder alter =
        Retention.newBuilder().setVersion(3).setSequence(table.getSnapshot().getLogSequence());
    catalog
        .getEngine("tags")
        .submitCommit(
            CommitRequest.newBuilder().setRecord(LogRecord.newBuilder().setRetain(alter)).build())
        .join();

    assertThat(table.runCleanup(CleanupOptions.DEFAULT).oldestRetainedVersion()).isEqualTo(3);
    assertThat(table.verifyTable().problems()).isEmpty();
  }

  @Test
  void expiresNoVersionThatASlowClockStamped() {
    Scheduler slowClock =
        Reflection.newProxy(
            Scheduler.class,
            (proxy, method, arguments) ->
                method.getName().equals("getWallTime")
                    ? Instant.now().minus(Duration.ofDays(30))
                    : method.invoke(SystemScheduler.getInstance(), arguments));
    try (Catalog writer = Catalog.builder().setObjectStore(store).setScheduler(slowClock).build()) {
      appendFiles(writer.loadTable("tags"), "a", 1);
    }

    assertThat(table.runCleanup(CleanupOptions.DEFAULT).oldestRetainedVersion()).isLessThan(2);
  }

  @Test
  void writesNothingAndCountsEachObjectOnceInADryFullSweep() {
    try (Transaction abandoned = table.beginTransaction()) {
      TestFiles.storeFiles(table, addFiles(abandoned, "a", 1));
    }
    List<ObjectInfo> objects = store.listObjects("", "").join().objects();

    assertThat(table.runCleanup(FULL_SWEEP.withDryRun(true)).orphanCount()).isEqualTo(1);
    assertThat(store.listObjects("", "").join().objects()).isEqualTo(objects);
  }

  @Test
  void refusesARetentionBelowTheTablesOwn() {
    Table retained =
        catalog.createTable(
            "retained", TestFiles.DEFINITION.withProperties(Map.of("retention", "30d")));

    assertThatThrownBy(() -> retained.runCleanup(FULL_SWEEP))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContaining("shorter");
  }

  @CanIgnoreReturnValue
  private List<DataFile> commitFiles(String tag, int fileCount) {
    try (Transaction transaction = table.beginTransaction()) {
      List<DataFile> files = addFiles(transaction, tag, fileCount);
      TestFiles.storeFiles(table, files);
      transaction.commitWithoutBatchId();
      return files;
    }
  }
}
