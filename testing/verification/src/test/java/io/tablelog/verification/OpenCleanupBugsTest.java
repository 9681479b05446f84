package io.tablelog.verification;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import io.tablelog.core.cleanup.CleanupOptions;
import io.tablelog.core.cleanup.CleanupResult;
import io.tablelog.testing.KnownBugs;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Scenarios whose assertions fail until their bugs are fixed. */
class OpenCleanupBugsTest extends ScenarioTest {
  @Test
  void survivesTheLossOfTheBaselineAndAllCheckpoints() throws Exception {
    appendAndClose("a");
    appendAndClose("b");
    deleteRows("b");
    runCleanup(NO_RETENTION.withErasesNow(true));
    Map<String, byte[]> lostObjects =
        Maps.toMap(
            Iterables.filter(
                storage.listKeys(StoredTable.PREFIX), key -> key.matches("(baseline|metadata)/.*")),
            new StoredTable(storage)::readBytes);
    lostObjects
        .keySet()
        .forEach(key -> storage.objects.deleteObjects(List.of(StoredTable.PREFIX + key)).join());

    CompletableFuture<CleanupResult> repair =
        startClient().runCleanup(CleanupOptions.DEFAULT.withFullSweep(true));
    loop.runUntil(repair::isDone, Duration.ofMinutes(1));

    KnownBugs.expectFailure(
        "known-k03-lost-baseline-loses-table", () -> assertThat(repair).isCompleted());
    lostObjects.forEach(
        (key, bytes) -> storage.objects.putObject(StoredTable.PREFIX + key, bytes).join());
  }
}
