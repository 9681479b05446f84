package io.tablelog.verification;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import io.tablelog.client.AsyncTransaction;
import io.tablelog.core.checkpoint.Baselines;
import io.tablelog.core.cleanup.CleanupOptions;
import io.tablelog.core.file.DataFile;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs cleanup after the loss of a baseline that no checkpoint can replace. */
class DamagedBaselineTest extends ScenarioTest {
  private static final String BASELINE_PREFIX = StoredTable.PREFIX + Baselines.KEY_PREFIX;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void recoversOnceADropAfterTheLostBaselineHasExpired(boolean isCreatedAgain) {
    DataFile dropped = appendAndClose("a");
    appendAndClose("b");
    deleteRows("b");
    loop.advanceTime(Duration.ofDays(9));
    loop.awaitResult(startClient().catalog().dropTable(Cluster.TABLE));
    if (isCreatedAgain) {
      createTable();
    }
    runCleanup(CleanupOptions.DEFAULT);
    deleteBaseline();

    // Only the baseline listed the dropped table's files, which an undrop still needs.
    loop.advanceTime(Duration.ofDays(6));
    assertThatThrownBy(() -> runCleanup(CleanupOptions.DEFAULT))
        .hasMessageContainingAll("baseline", "is damaged");
    assertThat(hasObject(dropped)).isTrue();

    loop.advanceTime(Duration.ofDays(2));
    runCleanup(CleanupOptions.DEFAULT);

    assertThat(hasObject(dropped)).isFalse();
    assertThat(storage.listKeys(BASELINE_PREFIX)).isNotEmpty();
    if (!isCreatedAgain) {
      createTable();
    }
  }

  @Test
  void recoversOnceALeaseWithAPredicateAtTheLostBaselineHasExpired() {
    appendAndClose("a");
    appendAndClose("b");
    deleteRows("b");
    AsyncTransaction transaction = loop.awaitResult(openTable().table.beginTransaction());
    loop.awaitResult(transaction.declareRewrite(RowFilter.matchTag("a").predicate()));
    DataFile removed = appendAndClose("c");
    runCleanup(CleanupOptions.DEFAULT.withRetention(Duration.ZERO).withErasesNow(true));
    loop.awaitResult(transaction.close());
    deleteBaseline();
    assertThatThrownBy(() -> runCleanup(CleanupOptions.DEFAULT))
        .hasMessageContainingAll("baseline", "is damaged");
    deleteRows("c");

    loop.advanceTime(Duration.ofDays(8));
    runCleanup(CleanupOptions.DEFAULT);

    assertThat(hasObject(removed)).isFalse();
    assertThat(storage.listKeys(BASELINE_PREFIX)).isNotEmpty();
  }

  private void deleteBaseline() {
    List<String> keys =
        Lists.transform(storage.listKeys(BASELINE_PREFIX), key -> BASELINE_PREFIX + key);
    assertThat(keys).isNotEmpty();
    storage.objects.deleteObjects(List.copyOf(keys)).join();
    model.erasure.recordBaselineLoss();
  }
}
