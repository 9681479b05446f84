package io.tablelog.maintenance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.reflect.Reflection;
import io.tablelog.client.Catalog;
import io.tablelog.client.TablelogException;
import io.tablelog.core.cleanup.CleanupOptions;
import io.tablelog.core.expression.Predicates;
import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.StorageException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Storage denies all requests after a growing number, until the operation needs no more. */
class StorageFailureTest extends WarehouseTest {
  @ParameterizedTest
  @ValueSource(strings = {"purge", "repair"})
  void throwsOnlyTablelogExceptions(String operation) {
    appendFiles(0, 1, 3);
    List<Throwable> failures = new ArrayList<>();

    for (int allowedCount = 0; ; allowedCount++) {
      try (Catalog denied = Catalog.builder().setObjectStore(createStore(allowedCount)).build()) {
        Throwable failure = catchThrowable(() -> runOperation(operation, denied));
        if (failure == null) {
          break;
        }
        failures.add(failure);
      }
    }

    assertThat(failures).isNotEmpty().hasOnlyElementsOfType(TablelogException.class);
  }

  private static void runOperation(String operation, Catalog denied) throws InterruptedException {
    if (operation.equals("repair")) {
      var unused = new TableRepair(denied, "t").runRepair();
      return;
    }
    try (MaintenanceWorker worker = new MaintenanceWorker(denied, WorkerSettings.DEFAULT)) {
      var unused = worker.purgeTable("t", Predicates.alwaysTrue(), CleanupOptions.DEFAULT);
    }
  }

  private ObjectStore createStore(int allowedCount) {
    ObjectStore store = catalog.getObjectStore();
    AtomicInteger requestCount = new AtomicInteger();
    return Reflection.newProxy(
        ObjectStore.class,
        (proxy, method, arguments) -> {
          if (method.getReturnType() == CompletableFuture.class
              && requestCount.incrementAndGet() > allowedCount) {
            return CompletableFuture.failedFuture(new StorageException("403 AccessDenied", false));
          }
          return method.getName().equals("close") ? null : method.invoke(store, arguments);
        });
  }
}
