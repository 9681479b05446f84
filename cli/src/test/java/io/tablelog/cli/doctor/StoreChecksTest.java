package io.tablelog.cli.doctor;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.tablelog.storage.CreateResult;
import io.tablelog.storage.MemoryObjectStore;
import io.tablelog.storage.ObjectStore;
import java.io.IOException;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class StoreChecksTest {
  @Test
  void detectsWrongClock() throws IOException {
    ObjectStore store =
        new MemoryObjectStore(
            InstantSource.offset(InstantSource.system(), Duration.ofMinutes(-10)));
    assertThat(listFailedChecks(store)).containsExactly("clock");
  }

  @Test
  void detectsStoreThatIgnoresConditions() throws IOException {
    ObjectStore memory = new MemoryObjectStore(InstantSource.system());
    Map<String, Object> resultsByMethod =
        Map.of("createIfAbsent", CreateResult.CREATED, "replaceIfMatch", true);
    ObjectStore store =
        Reflection.newProxy(
            ObjectStore.class,
            (proxy, method, arguments) ->
                resultsByMethod.containsKey(method.getName())
                    ? memory
                        .putObject((String) arguments[0], (byte[]) arguments[1])
                        .thenApply(unused -> resultsByMethod.get(method.getName()))
                    : method.invoke(memory, arguments));
    assertThat(listFailedChecks(store)).containsExactly("create-if-absent", "conditional replace");
    assertThat(memory.listObjects("", "").join().objects()).isEmpty();
  }

  @Test
  void detectsStoreThatIgnoresTheStartOfAListing() throws IOException {
    ObjectStore memory = new MemoryObjectStore(InstantSource.system());
    ObjectStore store =
        Reflection.newProxy(
            ObjectStore.class,
            (proxy, method, arguments) ->
                method.getName().equals("listObjects")
                    ? memory.listObjects((String) arguments[0], "")
                    : method.invoke(memory, arguments));
    assertThat(listFailedChecks(store)).containsExactly("listing order");
    assertThat(memory.listObjects("", "").join().objects()).isEmpty();
  }

  private static Stream<String> listFailedChecks(ObjectStore store) throws IOException {
    Findings findings = new Findings();
    new StoreChecks(store, "table", findings).checkWrites();
    return findings.listFindings().stream()
        .filter(finding -> finding.status() == Finding.Status.FAIL)
        .map(Finding::name);
  }
}
