package io.tablelog.data;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.tablelog.client.Catalog;
import io.tablelog.client.Table;
import io.tablelog.client.TablelogException;
import io.tablelog.storage.MemoryObjectStore;
import io.tablelog.storage.ObjectNotFoundException;
import io.tablelog.storage.ObjectStore;
import java.time.InstantSource;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Row changes that lose a data file while they run. */
class ClosedLeaseTest extends WarehouseTest {
  private final AtomicReference<Runnable> beforeNextDataRead = new AtomicReference<>(() -> {});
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
                        beforeNextDataRead.getAndSet(() -> {}).run();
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
  @ValueSource(strings = {"id = 1", "id + 0 = 1"})
  void restartsIfFileWasDeletedAfterLeaseClosed(String condition) {
    beforeNextDataRead.set(
        () -> {
          table.getLeases().forEach(lease -> table.releaseLease(lease.id()));
          engine
              .overwriteRows(table, createSource(List.of(1), List.of(3)), "true")
              .commitWithoutBatchId();
          table.getObjectStore().deleteObjects(List.of(dataPath)).join();
        });
    engine.deleteRows(table, condition).commitWithoutBatchId();
    assertThat(readTable()).containsExactly("3");
  }

  @Test
  void reportsMissingFileUnderOpenLease() {
    beforeNextDataRead.set(() -> table.getObjectStore().deleteObjects(List.of(dataPath)).join());
    assertThatThrownBy(engine.deleteRows(table, "id = 1")::commitWithoutBatchId)
        .isInstanceOf(TablelogException.class)
        .hasCauseInstanceOf(ObjectNotFoundException.class)
        .hasMessageContaining(dataPath);
  }
}
