package io.tablelog.verification;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import io.tablelog.core.checkpoint.Baselines;
import io.tablelog.core.cleanup.CleanupOptions;
import io.tablelog.testing.KnownBugs;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Runs cleanup after the loss of a baseline that no checkpoint can replace. */
class DamagedBaselineTest extends ScenarioTest {
  @Test
  void completesAPassIfTheTableWasDroppedAfterTheLostBaseline() throws Exception {
    appendAndClose("a");
    appendAndClose("b");
    deleteRows("b");
    loop.advanceTime(Duration.ofDays(9));
    loop.awaitResult(startClient().catalog().dropTable(Cluster.TABLE));
    createTable();
    runCleanup(CleanupOptions.DEFAULT);
    String prefix = StoredTable.PREFIX + Baselines.KEY_PREFIX;
    Map<String, byte[]> backup =
        Maps.toMap(
            Lists.transform(storage.listKeys(prefix), key -> prefix + key),
            key -> storage.objects.getObject(key).join().orElseThrow().bytes());
    assertThat(backup).isNotEmpty();
    storage.objects.deleteObjects(List.copyOf(backup.keySet())).join();
    model.erasure.recordBaselineLoss();

    // A pass that repairs the baseline may fail too, so only the second one must succeed.
    var unused = catchThrowable(() -> runCleanup(CleanupOptions.DEFAULT));
    Throwable failure = catchThrowable(() -> runCleanup(CleanupOptions.DEFAULT));

    if (failure != null) {
      assertThat(failure).hasMessageContainingAll("baseline", "is damaged");
    }
    KnownBugs.expectFailure(
        "cleanup-stops-at-damaged-baseline", () -> assertThat(failure).isNull());

    backup.forEach((key, bytes) -> storage.objects.putObject(key, bytes).join());
    runCleanup(CleanupOptions.DEFAULT);
  }
}
