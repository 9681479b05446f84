package io.tablelog.verification;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.tablelog.core.checkpoint.Baselines;
import io.tablelog.core.cleanup.CleanupOptions;
import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.expression.PredicateCodec;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.FileList;
import io.tablelog.core.log.LogHint;
import io.tablelog.core.log.TableFormats;
import io.tablelog.core.message.ReadRequest;
import io.tablelog.storage.PrefixedObjectStore;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Uses a retained version whose lost baseline was replaced at the same sequence. */
class RepairedBaselineTest extends ScenarioTest {
  @Test
  void readsTheVersionInAProcessThatKnowsOnlyTheLostBaseline() {
    long version = createBaseline();
    Cluster.Client reader = startClient();
    loop.awaitResult(reader.getEngine().confirmHead());
    deleteAndRepairBaseline(version);

    assertThat(scanFiles(reader, version)).hasSize(1);
  }

  @Test
  void scansAVersionThatWasLoadedFromTheLostBaseline() {
    long version = createBaseline();
    Cluster.Client reader = startClient();
    loop.awaitResult(reader.service().readSnapshot(createRead(version).build()));
    deleteAndRepairBaseline(version);

    assertThat(scanFiles(reader, version)).hasSize(1);
  }

  @Test
  void movesTheHintToAnObjectThatNamesTheNewBaseline() {
    deleteAndRepairBaseline(createBaseline());

    long sequence =
        LogHint.readHint(new PrefixedObjectStore(storage.objects, Cluster.TABLE)).join();

    assertThat(storage.listKeys(StoredTable.PREFIX))
        .contains(
            new StoredTable(storage)
                .readLogObject(sequence)
                .body()
                .getBaseline()
                .getManifest()
                .getKey());
  }

  @Test
  void restoresTheVersion() {
    long version = createBaseline();
    DataFile original = scanFiles(startClient(), version).get(0);
    deleteAndRepairBaseline(version);

    long head = restoreVersion(version);
    writeCheckpoint();

    assertThat(scanFiles(startClient(), head))
        .singleElement()
        .matches(DataFile::omitsStatistics)
        .matches(file -> file.isCopyOf(original));
  }

  @Test
  void erasesARestoredFileThatALaterBaselineHolds() {
    long version = createBaseline();
    deleteAndRepairBaseline(version);
    DataFile restored = scanFiles(startClient(), restoreVersion(version)).get(0);
    appendAndClose("c");
    deleteRows("c");
    loop.advanceTime(Duration.ofDays(9));
    runCleanup(CleanupOptions.DEFAULT.withFullSweep(true));
    assertThat(hasObject(restored)).isTrue();

    deleteRows("a");
    loop.advanceTime(Duration.ofDays(9));
    runCleanup(CleanupOptions.DEFAULT);

    assertThat(hasObject(restored)).isFalse();
  }

  private long restoreVersion(long version) {
    return loop.awaitResult(openTable().table.restoreVersion(version, createBatchId())).version();
  }

  private void writeCheckpoint() {
    loop.awaitResult(startClient().getEngine().writeCheckpoint());
  }

  private static ReadRequest.Builder createRead(long version) {
    return ReadRequest.newBuilder()
        .setTable(Cluster.TABLE)
        .setCapabilities(TableFormats.CAPABILITIES)
        .setVersion(version);
  }

  private List<DataFile> scanFiles(Cluster.Client reader, long version) {
    ReadRequest scan =
        createRead(version)
            .setPredicate(PredicateCodec.encodePredicate(BoundPredicate.ALWAYS_TRUE))
            .build();
    return FileList.fromBytes(loop.awaitResult(reader.service().readSnapshot(scan)).getFiles());
  }

  private long createBaseline() {
    appendAndClose("a");
    appendAndClose("b");
    deleteRows("b");
    loop.advanceTime(Duration.ofDays(9));
    deleteRows("a");
    return runCleanup(CleanupOptions.DEFAULT).oldestRetainedVersion();
  }

  private void deleteAndRepairBaseline(long version) {
    String prefix = StoredTable.PREFIX + Baselines.KEY_PREFIX;
    assertThat(storage.listKeys(prefix)).isNotEmpty();
    storage
        .objects
        .deleteObjects(Lists.transform(storage.listKeys(prefix), key -> prefix + key))
        .join();
    model.erasure.recordBaselineLoss();
    assertThat(runCleanup(CleanupOptions.DEFAULT).oldestRetainedVersion()).isEqualTo(version);
  }
}
