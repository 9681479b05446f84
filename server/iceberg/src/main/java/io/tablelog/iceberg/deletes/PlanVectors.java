package io.tablelog.iceberg.deletes;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.github.benmanes.caffeine.cache.AsyncCache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.common.collect.Streams;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.DeletionVector;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.iceberg.metadata.ExportFiles;
import io.tablelog.iceberg.metadata.IcebergLayout;
import io.tablelog.storage.ObjectNotFoundException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Stores the vectors of server plans for Iceberg's Java library, which reads only the positions
 * that a task refers to. So concurrent plans share objects, whatever their versions. Thread-safe.
 */
public final class PlanVectors {
  /** Plans that arrive within this time of an object's start share the next object. */
  private static final Duration BATCH_INTERVAL = Duration.ofMillis(30);

  private static final int MAX_CACHED_COUNT = 100_000;

  /** Exceeds the time for which plans use one key prefix. */
  private static final Duration MAX_CACHE_AGE = Duration.ofMinutes(15);

  private record BatchKey(String prefixLocation, int icebergFormat) {}

  private record VectorKey(BatchKey batch, String dataPath, DeletionVector vector) {}

  private record Request(DataFile file, CompletableFuture<StoredVector> result) {}

  private final AsyncCache<VectorKey, StoredVector> storedVectors = createCache();
  private final AsyncCache<String, Long> byteCountsByLocation = createCache();

  /** Has the waiting requests of each prefix whose batch interval is running. */
  private final Map<BatchKey, List<Request>> waitingRequests = new HashMap<>();

  private final SharedDeleteWriter writer;
  private final Scheduler scheduler;
  private final Executor blockingExecutor;

  public PlanVectors(SharedDeleteWriter writer, Scheduler scheduler, Executor blockingExecutor) {
    this.writer = writer;
    this.scheduler = scheduler;
    this.blockingExecutor = blockingExecutor;
  }

  /**
   * Yields a stored vector for each of {@code files}. In Iceberg format 3, a vector of one part is
   * read from the table's own object, and needs no copy.
   *
   * @param keyPrefix yields a prefix for new objects, which must stay for as long as it is yielded
   */
  public CompletableFuture<List<StoredVector>> storeVectors(
      List<DataFile> files, IcebergLayout layout, Supplier<CompletableFuture<String>> keyPrefix) {
    Map<Boolean, List<DataFile>> filesByNeedsCopy =
        files.stream()
            .collect(
                Collectors.partitioningBy(
                    file -> !layout.hasDeletionVectors() || file.listVectorParts().size() > 1));
    List<DataFile> copiedFiles = requireNonNull(filesByNeedsCopy.get(true));
    Map<DataFile, CompletableFuture<StoredVector>> vectors = new HashMap<>();
    requireNonNull(filesByNeedsCopy.get(false))
        .forEach(file -> vectors.put(file, describeOwnVector(file, layout)));
    CompletableFuture<Void> requested =
        copiedFiles.isEmpty()
            ? completedFuture(null)
            : keyPrefix
                .get()
                .thenAccept(prefix -> vectors.putAll(requestCopies(copiedFiles, layout, prefix)));
    return requested.thenCompose(
        unused -> Futures.collectResults(files.stream().map(vectors::get).toList()));
  }

  private static <K, V> AsyncCache<K, V> createCache() {
    return Caffeine.newBuilder()
        .executor(Runnable::run)
        .maximumSize(MAX_CACHED_COUNT)
        .expireAfterWrite(MAX_CACHE_AGE)
        .buildAsync();
  }

  private CompletableFuture<StoredVector> describeOwnVector(DataFile file, IcebergLayout layout) {
    DeletionVector.Part part = file.listVectorParts().get(0);
    return byteCountsByLocation
        .get(
            layout.getLocation(part.path()),
            (location, executor) ->
                layout
                    .getStore()
                    .headObject(part.path())
                    .thenApply(
                        object ->
                            object
                                .orElseThrow(() -> new ObjectNotFoundException(location))
                                .byteCount()))
        .thenApply(
            byteCount -> new StoredVector(part.path(), byteCount, part.offset(), part.byteCount()));
  }

  private Map<DataFile, CompletableFuture<StoredVector>> requestCopies(
      List<DataFile> files, IcebergLayout layout, String keyPrefix) {
    BatchKey batch = new BatchKey(layout.getLocation(keyPrefix), layout.getFormat());
    Map<DataFile, CompletableFuture<StoredVector>> vectors = new HashMap<>();
    List<Request> requests = new ArrayList<>();
    for (DataFile file : files) {
      CompletableFuture<StoredVector> result = new CompletableFuture<>();
      CompletableFuture<StoredVector> shared =
          storedVectors.get(
              new VectorKey(batch, file.getPhysicalPath(), file.findDeletionVector().orElseThrow()),
              (key, executor) -> result);
      vectors.put(file, shared);
      if (shared == result) {
        requests.add(new Request(file, result));
      }
    }
    if (!requests.isEmpty() && enqueueRequests(batch, requests)) {
      startBatch(batch, layout, keyPrefix);
    }
    return vectors;
  }

  /** Returns whether no batch interval was running. */
  private synchronized boolean enqueueRequests(BatchKey batch, List<Request> requests) {
    boolean isIdle = !waitingRequests.containsKey(batch);
    waitingRequests.computeIfAbsent(batch, key -> new ArrayList<>()).addAll(requests);
    return isIdle;
  }

  /** Ends the batch interval if no request is waiting. */
  private synchronized List<Request> takeRequests(BatchKey batch) {
    List<Request> requests = requireNonNull(waitingRequests.remove(batch));
    if (!requests.isEmpty()) {
      waitingRequests.put(batch, new ArrayList<>());
    }
    return requests;
  }

  /** An object depends only on the format and the location of {@code layout}, which plans share. */
  private void startBatch(BatchKey batch, IcebergLayout layout, String keyPrefix) {
    List<Request> requests = takeRequests(batch);
    if (requests.isEmpty()) {
      return;
    }
    for (List<Request> group : separateVersions(requests)) {
      Futures.observeOutcome(
          completedFuture(group)
              .thenComposeAsync(files -> writeVectors(files, layout, keyPrefix), blockingExecutor),
          vectors ->
              Streams.forEachPair(
                  group.stream(),
                  vectors.stream(),
                  (request, vector) -> request.result().complete(vector)),
          failure -> group.forEach(request -> request.result().completeExceptionally(failure)));
    }
    scheduler.scheduleTask(BATCH_INTERVAL, () -> startBatch(batch, layout, keyPrefix));
  }

  /** Returns groups that each have a data file at most once. */
  private static Collection<List<Request>> separateVersions(List<Request> requests) {
    Multiset<String> seenPaths = HashMultiset.create();
    Map<Integer, List<Request>> groups = new HashMap<>();
    for (Request request : requests) {
      groups
          .computeIfAbsent(
              seenPaths.add(request.file().getPhysicalPath(), 1), count -> new ArrayList<>())
          .add(request);
    }
    return groups.values();
  }

  private CompletableFuture<List<StoredVector>> writeVectors(
      List<Request> requests, IcebergLayout layout, String keyPrefix) {
    ExportFiles output = new ExportFiles(layout.getStore(), keyPrefix, scheduler);
    List<StoredVector> vectors =
        writer
            .writeVectors(Lists.transform(requests, Request::file), List.of(), layout, output)
            .vectors();
    return output.awaitWrites().thenApply(unused -> vectors);
  }
}
