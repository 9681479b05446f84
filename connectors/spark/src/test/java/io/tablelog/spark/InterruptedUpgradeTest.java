package io.tablelog.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.tablelog.client.Catalog;
import io.tablelog.storage.LocalObjectStore;
import io.tablelog.storage.ObjectStore;
import java.io.File;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.hadoop.fs.FileUtil;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes a table that has format version 2, but whose files have no row ids yet. */
class InterruptedUpgradeTest extends SparkFixture {
  @BeforeEach
  void interruptUpgradeAfterItsFirstLogObject() throws IOException {
    FileUtil.unZip(new File("src/test/resources/fixtures/checkpoints-1.zip"), directory.toFile());
    runSql("INSERT INTO input SELECT id, 'a' FROM range(4, 9)");
    ObjectStore store = new LocalObjectStore(directory.resolve("warehouse"));
    AtomicInteger logWriteCount = new AtomicInteger();
    ObjectStore failingStore =
        Reflection.newProxy(
            ObjectStore.class,
            (proxy, method, arguments) ->
                method.getName().equals("createIfAbsent")
                        && arguments[0].toString().startsWith("input/log/")
                        && logWriteCount.incrementAndGet() > 1
                    ? CompletableFuture.failedFuture(new IllegalStateException("injected"))
                    : method.invoke(store, arguments));
    try (store;
        Catalog upgrader = Catalog.builder().setObjectStore(failingStore).build()) {
      assertThatThrownBy(upgrader.loadTable("input")::upgradeFormat)
          .hasStackTraceContaining("injected");
    }
    assertThat(catalog.loadTable("input").getSnapshot().getFormatVersion()).isEqualTo(2);
    assertThat(queryRows("SELECT count(_row_id) FROM input")).containsExactly("0");
  }

  @Test
  void changesRowsWithAndWithoutIdsByACorrelatedSubquery() {
    runSql(
        "INSERT INTO input VALUES (9, 'a')",
        "UPDATE input t SET id = (SELECT sum(r.id) FROM range(20) r WHERE r.id % 10 = t.id) WHERE id > 7",
        "DELETE FROM input WHERE id NOT IN (SELECT id FROM range(5, 100))");

    assertThat(queryRows("SELECT id FROM input"))
        .containsExactlyInAnyOrder("5", "6", "7", "26", "28");
  }

  @Test
  void mergesWhileTheUpgradeFinishes() {
    registerHook(() -> assertThat(catalog.loadTable("input").upgradeFormat()).isTrue());

    runSql(
        """
        MERGE INTO input t USING (SELECT run_hook(id) AS id, 'z' AS p FROM range(8, 10)) s
        ON t.id = s.id WHEN MATCHED THEN UPDATE SET * WHEN NOT MATCHED THEN INSERT *""");

    assertThat(queryRows("SELECT * FROM input WHERE id > 6"))
        .containsExactlyInAnyOrder("7,a", "8,z", "9,z");
    assertThat(queryRows("SELECT count(DISTINCT _row_id) FROM input")).containsExactly("9");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "UPDATE input SET p = 'z' WHERE run_hook(id) = 8",
        "MERGE INTO input t USING (SELECT 8L id, 'z' p) s ON run_hook(t.id) = s.id WHEN MATCHED THEN UPDATE SET * WHEN NOT MATCHED THEN INSERT *"
      })
  void keepsTheRowIdsThatTheUpgradeAssignsMeanwhile(String statement) {
    registerHook(() -> assertThat(catalog.loadTable("input").upgradeFormat()).isTrue());
    runSql(statement);
    assertThat(queryRows("SELECT id, _row_id, p FROM input"))
        .containsExactlyInAnyOrderElementsOf(
            queryRows(
                "SELECT id, _row_id, if(id = 8, 'z', p) FROM input VERSION AS OF "
                    + (getVersion("input") - 1)));
  }

  @Test
  void evaluatesAChangedRowAgainWithTheIdThatTheUpgradeAssigns() {
    registerHook(() -> assertThat(catalog.loadTable("input").upgradeFormat()).isTrue());
    runSql("UPDATE input SET p = 'z' WHERE coalesce(_row_id, run_hook(-id)) < 0");
    assertThat(queryRows("SELECT count_if(p = 'z'), count(_row_id) FROM input"))
        .containsExactly("0,8");
  }
}
