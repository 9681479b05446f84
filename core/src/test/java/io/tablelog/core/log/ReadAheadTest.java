package io.tablelog.core.log;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.tablelog.core.format.LogObject;
import io.tablelog.storage.MemoryObjectStore;
import io.tablelog.storage.ObjectStore;
import java.time.InstantSource;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class ReadAheadTest {
  @Test
  void readsFewLargeObjectsAhead() {
    assertThat(measureMaxReadAhead(1 << 20, 40)).isBetween(8L, 16L);
  }

  @Test
  void readsManySmallObjectsAhead() {
    assertThat(measureMaxReadAhead(100, 400)).isEqualTo(128);
  }

  /** Returns the most objects that were requested, but not yet visited. */
  private static long measureMaxReadAhead(int objectByteCount, long lastSequence) {
    AtomicLong requestCount = new AtomicLong();
    ObjectStore store =
        Reflection.newProxy(
            ObjectStore.class,
            (proxy, method, arguments) -> {
              requestCount.incrementAndGet();
              LogObject body =
                  LogObject.newBuilder()
                      .setSequence(LogFile.parseKey((String) arguments[0]).orElseThrow())
                      .setWriterAddress("x".repeat(objectByteCount))
                      .build();
              ObjectStore memory = new MemoryObjectStore(InstantSource.system());
              memory.putObject("key", LogFile.encodeBody(body)).join();
              return memory.getObject("key");
            });
    AtomicLong maxCount = new AtomicLong();
    new LogReader("tags", store, new LogCache(0))
        .visitRange(
            1,
            lastSequence,
            file -> {
              maxCount.accumulateAndGet(requestCount.get() - file.getSequence() + 1, Math::max);
              return completedFuture(true);
            })
        .join();
    return maxCount.get();
  }
}
