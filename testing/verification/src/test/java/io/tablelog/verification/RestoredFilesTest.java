package io.tablelog.verification;

import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.client.AsyncTable;
import io.tablelog.client.AsyncTransaction;
import io.tablelog.client.Change;
import io.tablelog.core.cleanup.CleanupOptions;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.FileRedaction;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Files that leave a table and return to it. The table starts in format version 1. */
class RestoredFilesTest extends ScenarioTest {
  private static final CleanupOptions ERASURE = NO_RETENTION.withErasesNow(true);

  @Override
  Cluster.Client startCreator() {
    return cluster.startOldClient("creator", false);
  }

  @Test
  void restoresAFileThatAnEarlierRestoreHasRenumbered() {
    appendAndClose("a");
    AsyncTable table = openTable().table;
    // After this many entries, a restore scans its version, whose file has no row ids.
    for (int index = 0; index < 100; index++) {
      loop.awaitResult(table.commitFiles(List.of(), createBatchId()));
    }
    loop.awaitResult(table.upgradeFormat());
    long numberedVersion = model.getHead().number();
    deleteRows("a");
    loop.awaitResult(table.restoreVersion(2, createBatchId()));
    deleteRows("a");

    loop.awaitResult(table.restoreVersion(numberedVersion, createBatchId()));

    assertThat(model.getHead().files().values())
        .singleElement()
        .matches(live -> model.getVersion(numberedVersion).hasFile(live.file()));
  }

  @Test
  void removesWhatAFilteredFeedHasAddedUnderAnEarlierBaseline() {
    AsyncTable table = openTable().table;
    loop.awaitResult(table.upgradeFormat());
    appendAndClose("music");
    long addedVersion = model.getHead().number();
    long removedVersion = deleteRows("music").version();
    AsyncTransaction pin = loop.awaitResult(table.beginTransaction());
    loop.awaitResult(table.restoreVersion(addedVersion, createBatchId()));
    runCleanup(ERASURE);
    assertThat(model.erasure.getBaselineVersion()).isEqualTo(removedVersion);
    Set<Long> contentHashes = new HashSet<>();
    replayChanges(openTable().table, 0, addedVersion, contentHashes);
    assertThat(contentHashes).hasSize(1);

    loop.awaitResult(pin.close());
    appendAndClose("other");
    long headVersion = deleteRows("other").version();
    runCleanup(ERASURE);
    assertThat(model.erasure.getBaselineVersion()).isEqualTo(headVersion);
    replayChanges(openTable().table, addedVersion, headVersion, contentHashes);

    assertThat(contentHashes).isEmpty();
  }

  private void replayChanges(
      AsyncTable table, long afterVersion, long throughVersion, Set<Long> contentHashes) {
    for (long version = afterVersion; version < throughVersion; version++) {
      for (Change change :
          loop.awaitResult(
                  table.readChanges(version, version + 1, Predicates.equal("tag", "sport")))
              .items()) {
        change
            .removedFiles()
            .forEach(file -> contentHashes.remove(FileRedaction.getContentHash(file)));
        change.addedFiles().forEach(file -> contentHashes.add(FileRedaction.getContentHash(file)));
      }
    }
  }
}
