package io.tablelog.sequencer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.reflect.Reflection;
import io.tablelog.client.BatchId;
import io.tablelog.client.Catalog;
import io.tablelog.client.Table;
import io.tablelog.client.TablelogException;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.storage.MemoryObjectStore;
import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.StorageException;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

final class DeniedReadTest {
  private static final TableDefinition DEFINITION =
      TableDefinition.parseText("id int, name string").withPrimaryKey(List.of("id"));

  private final ObjectStore store = new MemoryObjectStore(InstantSource.system());

  @Test
  void reportsADeniedReadOfADataFileAsATablelogException() throws Exception {
    try (Catalog writer = Catalog.builder().setObjectStore(store).build()) {
      upsertName(writer.createTable("t", DEFINITION), "old");
    }

    Throwable failure;
    try (Catalog denied = Catalog.builder().setObjectStore(createDenyingStore()).build()) {
      failure = catchThrowable(() -> upsertName(denied.loadTable("t"), "new")).getCause();
    }

    assertThat(failure).hasMessageContaining("AccessDenied");
    try (Catalog reader = Catalog.builder().setObjectStore(store).build()) {
      assertThat(KeyedTable.of(reader.loadTable("t")).lookUpRows(Map.of("id", 1)))
          .containsExactly(Map.of("id", 1, "name", "old"));
    }
    assertThat(failure).isInstanceOf(TablelogException.class);
  }

  private static void upsertName(Table table, String name) {
    ChangeBatch changes =
        ChangeBatch.builder(DEFINITION).addUpsert(Map.of("id", 1, "name", name)).build();
    KeyedTable.of(table).commitBatchAsync(changes, BatchId.of(name, 0), null).join();
  }

  private ObjectStore createDenyingStore() {
    return Reflection.newProxy(
        ObjectStore.class,
        (proxy, method, arguments) ->
            method.getName().matches("getObject|getRange")
                    && arguments[0].toString().contains("/data/")
                ? CompletableFuture.failedFuture(new StorageException("403 AccessDenied", false))
                : method.invoke(store, arguments));
  }
}
