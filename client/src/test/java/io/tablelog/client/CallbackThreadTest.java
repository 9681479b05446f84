package io.tablelog.client;

import static io.tablelog.client.TestFiles.appendFiles;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.tablelog.core.expression.Predicates;
import io.tablelog.storage.ObjectStore;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class CallbackThreadTest extends DirectModeFixture {
  @Test
  void stagesAListWhileCallbacksOfTheChangeFeedBlock() throws InterruptedException {
    appendFiles(table, "a", 30_000);
    int callbackCount = Runtime.getRuntime().availableProcessors() + 4;
    CountDownLatch blocked = new CountDownLatch(callbackCount);
    CompletableFuture<Void> attached = new CompletableFuture<>();
    CompletableFuture<Void> requested = new CompletableFuture<>();
    CompletableFuture<Void> released = new CompletableFuture<>();
    ObjectStore delaying =
        Reflection.newProxy(
            ObjectStore.class,
            (proxy, method, arguments) -> {
              Object result = method.invoke(store, arguments);
              if (result instanceof CompletableFuture<?> response
                  && arguments[0].toString().contains("/metadata/")) {
                requested.complete(null);
                return attached.thenCompose(unused -> response);
              }
              return result;
            });
    try (Catalog reader = Catalog.builder().setObjectStore(delaying).build()) {
      AsyncTable handle = reader.loadTable("tags").getAsync();
      for (int index = 0; index < callbackCount; index++) {
        var unused =
            handle
                .readChanges(1, 2, Predicates.alwaysTrue())
                .thenRun(
                    () -> {
                      blocked.countDown();
                      released.join();
                    });
      }
      assertThat(requested).succeedsWithin(1, TimeUnit.MINUTES);
      attached.complete(null);

      assertThat(blocked.await(1, TimeUnit.MINUTES)).isTrue();
      appendFiles(table, "b", 30_000);
      assertThat(table.getSnapshot().getFileCount()).isEqualTo(60_000);
    } finally {
      released.complete(null);
    }
  }
}
