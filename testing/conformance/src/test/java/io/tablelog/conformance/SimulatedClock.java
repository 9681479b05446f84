package io.tablelog.conformance;

import com.google.common.reflect.Reflection;
import io.tablelog.core.runtime.SystemScheduler;
import io.tablelog.storage.ListPage;
import io.tablelog.storage.ObjectInfo;
import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.StoredObject;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;

/** Moves the wall clock of this process forward, and that of a local store with it. */
final class SimulatedClock implements AutoCloseable {
  private final NavigableMap<Instant, Duration> offsetsByRealTime =
      new ConcurrentSkipListMap<>(Map.of(Instant.MIN, Duration.ZERO));

  SimulatedClock() {
    SystemScheduler.getInstance().setClock(() -> shiftTime(Instant.now()));
  }

  void advanceTime(Duration duration) {
    offsetsByRealTime.put(Instant.now(), offsetsByRealTime.lastEntry().getValue().plus(duration));
  }

  /** Returns a view of {@code store} whose modification times are on this clock. */
  ObjectStore wrapStore(ObjectStore store) {
    return Reflection.newProxy(
        ObjectStore.class,
        (proxy, method, arguments) -> {
          Object result = method.invoke(store, arguments);
          return result instanceof CompletableFuture<?> future
              ? future.thenApply(this::shiftResult)
              : result;
        });
  }

  @Override
  public void close() {
    SystemScheduler.getInstance().setClock(InstantSource.system());
  }

  private Object shiftResult(Object result) {
    if (result instanceof Optional<?> optional) {
      return optional.map(this::shiftResult);
    } else if (result instanceof StoredObject object) {
      return new StoredObject(object.bytes(), shiftTime(object.lastModified()), object.etag());
    } else if (result instanceof ListPage page) {
      return new ListPage(page.objects().stream().map(this::shiftInfo).toList(), page.truncated());
    }
    return result instanceof ObjectInfo info ? shiftInfo(info) : result;
  }

  private ObjectInfo shiftInfo(ObjectInfo info) {
    return new ObjectInfo(info.key(), info.byteCount(), shiftTime(info.lastModified()));
  }

  private Instant shiftTime(Instant realTime) {
    return realTime.plus(offsetsByRealTime.floorEntry(realTime).getValue());
  }
}
