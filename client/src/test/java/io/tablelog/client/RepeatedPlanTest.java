package io.tablelog.client;

import static io.tablelog.client.TestFiles.appendFiles;
import static io.tablelog.client.TestFiles.hasTag;
import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.client.internal.session.PlanCache;
import io.tablelog.client.internal.session.TableSession;
import io.tablelog.core.engine.EnginePool;
import io.tablelog.core.engine.EngineSettings;
import io.tablelog.core.expression.PredicateCodec;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.FileList;
import io.tablelog.core.file.StatisticsSelection;
import io.tablelog.core.message.ReadRequest;
import io.tablelog.core.message.ReadResponse;
import io.tablelog.core.runtime.SystemScheduler;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Checks what a repeated plan receives from the real engine. */
class RepeatedPlanTest extends DirectModeFixture {
  private final EnginePool pool =
      new EnginePool(store, SystemScheduler.getInstance(), EngineSettings.createDefault());
  private final PlanCache cache = new PlanCache(20_000);
  private ReadResponse lastResponse;

  @AfterEach
  void closePool() {
    pool.shutDown().join();
  }

  @Test
  void receivesOnlyTheMatchingChangesAcrossACheckpoint() {
    List<DataFile> expected = new ArrayList<>(appendFiles(table, "a", 100));
    planTag("a");
    pool.getEngine("tags").writeCheckpoint().join();
    List<DataFile> added = appendFiles(table, "a", 1);
    appendFiles(table, "b", 5);
    pool.getEngine("tags").writeCheckpoint().join();
    List<DataFile> removed = removeFiles("a", 2);
    expected.addAll(added);
    expected.removeAll(removed);

    assertThat(planTag("a")).containsExactlyInAnyOrderElementsOf(expected);
    assertThat(FileList.fromBytes(lastResponse.getDelta().getAddedFiles())).isEqualTo(added);
    assertThat(FileList.fromBytes(lastResponse.getDelta().getRemovedFiles())).isEqualTo(removed);
    assertThat(lastResponse.getFiles()).isEmpty();
  }

  @Test
  void receivesTheWholePlanIfThatHasFewerFiles() {
    appendFiles(table, "a", 10);
    planTag("a");
    removeFiles("a", 8);

    assertThat(planTag("a")).hasSize(2);
    assertThat(lastResponse.hasDelta()).isFalse();
  }

  @Test
  void evictsTheLeastRecentlyUsedPlanAtTheMemoryLimit() {
    for (String tag : List.of("a", "b", "c")) {
      appendFiles(table, tag, 200);
      planTag(tag);
    }

    assertThat(planTag("c")).hasSize(200);
    assertThat(lastResponse.hasDelta()).isTrue();
    assertThat(planTag("a")).hasSize(200);
    assertThat(lastResponse.hasDelta()).isFalse();
  }

  private List<DataFile> removeFiles(String tag, int fileCount) {
    try (Transaction transaction = table.beginTransaction()) {
      List<DataFile> files = transaction.scanFiles(hasTag(tag)).subList(0, fileCount);
      transaction.removeFiles(files);
      transaction.commitWithoutBatchId();
      return files;
    }
  }

  private List<DataFile> planTag(String tag) {
    ReadRequest request =
        TableSession.selectStatistics(ReadRequest.newBuilder(), StatisticsSelection.NONE)
            .setTable("tags")
            .setPredicate(
                PredicateCodec.encodePredicate(
                    hasTag(tag).bindToSchema(table.getDefinition().getSchema())))
            .build();
    return cache
        .readPage(request, read -> pool.readSnapshot(read).thenApply(page -> lastResponse = page))
        .join()
        .getFiles();
  }
}
