package io.tablelog.data;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.tablelog.client.Catalog;
import io.tablelog.client.Table;
import io.tablelog.client.TablelogException;
import io.tablelog.client.VersionUnavailableException;
import io.tablelog.core.cleanup.CleanupOptions;
import io.tablelog.sequencer.KeyedTable;
import io.tablelog.storage.MemoryObjectStore;
import io.tablelog.storage.ObjectStore;
import java.lang.reflect.Method;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Readers that lose a data file after they have planned their version. */
class ExpiringVersionTest extends WarehouseTest {
  private final CompletableFuture<Void> beforeDataRead = new CompletableFuture<>();
  private CompletableFuture<Void> actionResult = CompletableFuture.completedFuture(null);
  private Table table;
  private String dataPath;

  @BeforeEach
  void createRows() {
    ObjectStore memory = new MemoryObjectStore(InstantSource.system());
    catalog.close();
    catalog =
        Catalog.builder()
            .setObjectStore(
                Reflection.newProxy(
                    ObjectStore.class,
                    (proxy, method, arguments) -> {
                      if (method.getName().equals("getRange")
                          && arguments[0].toString().endsWith(".parquet")) {
                        // A hedged read must not overtake the action.
                        beforeDataRead.complete(null);
                        return actionResult.thenCompose(
                            unused -> invokeRead(method, memory, arguments));
                      }
                      return method.invoke(memory, arguments);
                    }))
            .build();
    table = createTable("id int");
    engine
        .appendRowsWithOwnLease(table, createSource(List.of(1), List.of(2)))
        .commitWithoutBatchId();
    dataPath = listFiles(table).get(0).getPath();
  }

  @ParameterizedTest
  @ValueSource(strings = {"query", "lookup", "revert"})
  void reportsTheExpiryOfTheVersion(String operation) {
    actionResult =
        beforeDataRead.thenRunAsync(
            () -> {
              table.getLeases().forEach(lease -> table.releaseLease(lease.id()));
              engine.overwriteRows(table, createSource(List.of(3)), "true").commitWithoutBatchId();
              table.runCleanup(
                  CleanupOptions.DEFAULT.withRetention(Duration.ZERO).withErasesNow(true));
              table.getObjectStore().deleteObjects(List.of(dataPath)).join();
            });

    assertThatThrownBy(() -> runOperation(operation))
        .isInstanceOf(VersionUnavailableException.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"query", "lookup", "revert"})
  void reportsAMissingFileOfARetainedVersion(String operation) {
    actionResult =
        beforeDataRead.thenRunAsync(
            () -> table.getObjectStore().deleteObjects(List.of(dataPath)).join());

    assertThatThrownBy(() -> runOperation(operation))
        .isExactlyInstanceOf(TablelogException.class)
        .hasMessageContaining(dataPath);
  }

  private void runOperation(String operation) {
    var unused =
        switch (operation) {
          case "query" -> queryRows("SELECT max(id) FROM t");
          case "lookup" -> KeyedTable.of(table).lookUpRows(Map.of("id", 1));
          default -> engine.revertVersion(table, 2);
        };
  }

  private static CompletableFuture<?> invokeRead(
      Method method, ObjectStore store, Object[] arguments) {
    try {
      return (CompletableFuture<?>) method.invoke(store, arguments);
    } catch (ReflectiveOperationException e) {
      throw new LinkageError(e.getMessage(), e);
    }
  }
}
