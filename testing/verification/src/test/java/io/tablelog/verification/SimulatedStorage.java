package io.tablelog.verification;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.tablelog.core.runtime.Futures;
import io.tablelog.storage.ListPage;
import io.tablelog.storage.MemoryObjectStore;
import io.tablelog.storage.ObjectInfo;
import io.tablelog.storage.StorageException;
import io.tablelog.storage.ThrottledException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** An object store with latency, a clock of its own and injected faults. */
final class SimulatedStorage {
  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  enum Method {
    GET,
    LIST,
    PUT,
    CREATE,
    DELETE;

    boolean isWrite() {
      return this != GET && this != LIST;
    }
  }

  record Request(Node node, Method method, String key) {
    boolean createsLogObject() {
      return method == Method.CREATE && key.contains("/log/");
    }
  }

  /** The stored objects, without latency, faults or listeners. */
  final MemoryObjectStore objects = new MemoryObjectStore(this::getTime);

  final Multiset<Method> requestCounts = HashMultiset.create();
  Function<Request, Delivery> deliveryPolicy = request -> Delivery.NORMAL;

  /** The latency of each direction of a request. */
  Function<Request, Duration> baseLatency = this::drawUniformLatency;

  /** Added to each direction of a request. */
  Function<Request, Duration> extraLatency = request -> Duration.ZERO;

  /** Selects the requests that the store refuses because of the request rate. */
  Predicate<Request> throttlingPolicy = request -> false;

  /** Receives the effect of each held request, and runs it when it chooses. */
  Consumer<Runnable> heldRequestListener = effect -> {};

  Consumer<String> creationListener = key -> {};
  Consumer<String> overwriteListener = key -> {};
  Consumer<String> deletionListener = key -> {};
  Duration clockOffset = Duration.ZERO;
  boolean unavailable;
  boolean ignoresCreateCondition;

  private final EventLoop loop;

  SimulatedStorage(EventLoop loop) {
    this.loop = loop;
  }

  /** Returns all keys under {@code prefix}, without it. */
  List<String> listKeys(String prefix) {
    List<String> keys = new ArrayList<>();
    String lastKey = "";
    ListPage page;
    do {
      page = objects.listObjects(prefix, lastKey).join();
      for (ObjectInfo object : page.objects()) {
        lastKey = object.key();
        keys.add(lastKey.substring(prefix.length()));
      }
    } while (page.truncated());
    return keys;
  }

  /** Sends {@code request}, whose {@code effect} returns a completed future. */
  <T> CompletableFuture<T> sendRequest(Request request, Supplier<CompletableFuture<T>> effect) {
    requestCounts.add(request.method());
    Node node = request.node();
    if (throttlingPolicy.test(request)) {
      return node.completeAfter(drawLatency(request))
          .thenCompose(
              unused ->
                  CompletableFuture.failedFuture(
                      new ThrottledException("Injected SlowDown", "SlowDown", null)));
    }
    Delivery delivery =
        unavailable || node.cutOffFromStorage
            ? Delivery.LOST_REQUEST
            : deliveryPolicy.apply(request);
    CompletableFuture<T> response = new CompletableFuture<>();
    Runnable unansweredEffect =
        () -> Futures.observeOutcome(effect.get(), value -> {}, failure -> {});
    switch (delivery) {
      case NORMAL, DUPLICATED, SLOW_RESPONSE ->
          loop.scheduleTask(
              drawLatency(request), () -> answerRequest(request, delivery, effect, response));
      case LOST_RESPONSE -> loop.scheduleTask(drawLatency(request), unansweredEffect);
      case HELD -> heldRequestListener.accept(unansweredEffect);
      case LOST_REQUEST -> {}
    }
    if (delivery == Delivery.LOST_REQUEST
        || delivery == Delivery.LOST_RESPONSE
        || delivery == Delivery.HELD) {
      node.scheduleTask(
          loop.drawChance(0.5) ? TIMEOUT : drawLatency(request),
          () -> response.completeExceptionally(new StorageException("Injected " + delivery, true)));
    }
    return response;
  }

  private <T> void answerRequest(
      Request request,
      Delivery delivery,
      Supplier<CompletableFuture<T>> effect,
      CompletableFuture<T> response) {
    CompletableFuture<T> first = effect.get();
    CompletableFuture<T> result = delivery == Delivery.DUPLICATED ? effect.get() : first;
    request
        .node()
        .scheduleTask(
            delivery == Delivery.SLOW_RESPONSE ? loop.drawDuration(TIMEOUT) : drawLatency(request),
            () ->
                Futures.observeOutcome(
                    result, response::complete, response::completeExceptionally));
  }

  /** Returns the latency of one direction. */
  private Duration drawLatency(Request request) {
    return baseLatency.apply(request).plus(extraLatency.apply(request));
  }

  private Duration drawUniformLatency(Request request) {
    long medianNanos = request.method() == Method.GET ? 12_000_000 : 30_000_000;
    return Duration.ofNanos(loop.random.nextLong(2 * medianNanos));
  }

  private Instant getTime() {
    return loop.getTrueTime().plus(clockOffset);
  }
}
