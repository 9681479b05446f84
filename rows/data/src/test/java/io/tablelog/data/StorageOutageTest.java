package io.tablelog.data;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.tablelog.client.Catalog;
import io.tablelog.client.Table;
import io.tablelog.client.TableUnavailableException;
import io.tablelog.client.TablelogException;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.data.input.RowSource;
import io.tablelog.jobs.compaction.CompactionOptions;
import io.tablelog.sequencer.KeyedTable;
import io.tablelog.storage.MemoryObjectStore;
import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.StorageException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Tag("slow")
class StorageOutageTest {
  @ParameterizedTest
  @CsvSource({"true,compact", "true,delete", "false,delete", "true,query", "true,lookup"})
  void reportsAFailedReadOfDataAsATablelogException(boolean isRetryable, String operation) {
    AtomicBoolean isUnavailable = new AtomicBoolean();
    ObjectStore memory = new MemoryObjectStore(InstantSource.system());
    ObjectStore store =
        Reflection.newProxy(
            ObjectStore.class,
            (proxy, method, arguments) -> {
              if (method.getReturnType() != CompletableFuture.class) {
                return method.invoke(memory, arguments);
              }
              if (method.getName().matches("get.*|download.*")
                  && arguments[0].toString().endsWith(".parquet")) {
                isUnavailable.set(true);
              }
              return isUnavailable.get()
                  ? CompletableFuture.failedFuture(
                      new StorageException("Injected failure", isRetryable))
                  : method.invoke(memory, arguments);
            });
    Class<?> expectedType = isRetryable ? TableUnavailableException.class : TablelogException.class;
    try (Catalog catalog =
            Catalog.builder()
                .setObjectStore(store)
                .setRequestTimeout(Duration.ofSeconds(5))
                .build();
        DataEngine engine = DataEngine.openEngine()) {
      Table table = catalog.createTable("t", TableDefinition.parseText("id bigint"));
      for (int index = 0; index < 2; index++) {
        engine
            .appendRows(table, RowSource.ofRows(List.of(List.of(1L), List.of(2L))))
            .commitWithoutBatchId();
      }

      assertThatThrownBy(
              switch (operation) {
                case "compact" -> engine.createCompactor(table, CompactionOptions.DEFAULT)::runPass;
                case "delete" -> engine.deleteRows(table, "id = 1")::commitWithoutBatchId;
                case "query" -> () -> engine.runQuery(catalog, "SELECT max(id) FROM t").close();
                default -> () -> KeyedTable.of(table).lookUpRows(Map.of("id", 1L));
              })
          .isExactlyInstanceOf(expectedType);
    }
  }
}
