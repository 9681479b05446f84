package io.tablelog.core.log;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.core.format.Baseline;
import io.tablelog.core.format.LogObject;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.storage.ObjectStore;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Reads one table's log objects through a cache. Absence is never cached. Thread-safe. */
public final class LogReader {
  private static final long READ_AHEAD_BYTE_COUNT = 16 << 20;

  /** The order of publication. The replacement of a damaged baseline may keep its sequence. */
  public static final Comparator<Baseline> BASELINE_ORDER =
      Comparator.comparingLong(Baseline::getSequence)
          .thenComparingLong(Baseline::getFirstCheckpointSequence);

  /**
   * The longest usual tail: a checkpoint interval, and the objects that land during a checkpoint.
   */
  private static final int PREFETCH_COUNT = 256;

  /** Fewer objects are not worth the second round of requests that a missing pack costs. */
  private static final int MIN_PACKED_COUNT = 8;

  /** A search keeps smaller objects whole, because its caller may read the last one it passed. */
  private static final int MAX_RETAINED_PROBE_RECORD_COUNT = 64;

  private static final Duration HEAD_CHECK_INTERVAL = Duration.ofSeconds(1);

  /** The store had the head {@code sequence} at the time {@code nanos}. */
  private record StoredHead(long sequence, long nanos) {}

  private final String table;
  private final ObjectStore store;
  private final LogCache cache;
  private final Map<Long, CompletableFuture<LogFile>> runningReads = new ConcurrentHashMap<>();
  private final AtomicReference<Baseline> baseline =
      new AtomicReference<>(Baseline.getDefaultInstance());
  private final AtomicLong highestFetchedSequence = new AtomicLong();
  private volatile StoredHead storedHead = new StoredHead(0, 0);

  public LogReader(String table, ObjectStore store, LogCache cache) {
    this.table = table;
    this.store = store;
    this.cache = cache;
  }

  /** Returns the newest baseline that any object read so far has named. */
  public Baseline getBaseline() {
    return requireNonNull(baseline.get());
  }

  /** Returns the object if it is in memory, unless it may have been redacted since. */
  public @Nullable LogFile findCached(long sequence) {
    LogFile file = cache.findFile(table, sequence);
    if (file == null) {
      return null;
    }
    // An earlier reader of this table may have cached the object.
    recordBaseline(file);
    return sequence <= getBaseline().getSequence() && LogRedaction.hasValues(file.body())
        ? null
        : file;
  }

  /** Returns the object, or empty if it did not exist at some moment during this call. */
  public CompletableFuture<Optional<LogFile>> findFile(long sequence) {
    LogFile cached = findCached(sequence);
    if (cached != null) {
      return completedFuture(Optional.of(cached));
    }
    return store
        .getObject(LogFile.getKey(sequence))
        .thenApply(
            stored ->
                stored.map(object -> addToCache(LogFile.decodeBytes(sequence, object.bytes()))));
  }

  /**
   * Fails if the store no longer has the head {@code sequence} with {@code checksum}, because the
   * table was restored or created again under a running process. A bucket is not asked about a head
   * that it has just shown, so that a busy table pays no request.
   */
  public CompletableFuture<Void> checkUnchanged(long sequence, long checksum, Scheduler scheduler) {
    StoredHead known = storedHead;
    if (sequence == 0
        || (!store.getLocation("").startsWith("/")
            && known.sequence() >= sequence
            && scheduler.getNanoTime() - known.nanos() < HEAD_CHECK_INTERVAL.toNanos())) {
      return completedFuture(null);
    }
    return store
        .getObject(LogFile.getKey(sequence))
        .thenAccept(
            stored -> {
              if (stored.isEmpty()
                  || LogFile.decodeBytes(sequence, stored.get().bytes()).checksum() != checksum) {
                throw new CorruptLogException(
                    sequence,
                    "is missing or has changed in %s; if the table was restored or replaced, restart this process"
                        .formatted(store.getLocation("")));
              }
              storedHead = new StoredHead(sequence, scheduler.getNanoTime());
            });
  }

  /** Records a new head, unless it comes from the cache of an earlier reader. */
  public void recordHead(long sequence, long nowNanos) {
    if (sequence > storedHead.sequence() && sequence <= highestFetchedSequence.get()) {
      storedHead = new StoredHead(sequence, nowNanos);
    }
  }

  /** Forgets all objects that have been read, and their baseline. No read may be in flight. */
  public void evictObjects() {
    cache.evictTable(table);
    baseline.set(Baseline.getDefaultInstance());
  }

  /** Returns an object that is known to exist. Concurrent calls share one request. */
  public CompletableFuture<LogFile> readFile(long sequence) {
    return shareRead(sequence, completedFuture(null));
  }

  /**
   * Starts to read a range of existing objects near the head from {@link LogPacks}. Reads of that
   * range wait for the packs, and then request only the objects that those lacked.
   */
  public void prefetchPacks(long firstSequence, long lastSequence) {
    long packEnd = lastSequence - lastSequence % LogPacks.OBJECT_COUNT;
    long packStart =
        Math.max(firstSequence, packEnd - LogPacks.SLOT_COUNT * LogPacks.OBJECT_COUNT + 1);
    if (packEnd - packStart >= MIN_PACKED_COUNT) {
      CompletableFuture<Void> packs = LogPacks.loadPacks(store, this, packStart, packEnd);
      for (long sequence = packStart; sequence < packEnd; sequence++) {
        var unused = shareRead(sequence, packs);
      }
    }
  }

  private CompletableFuture<LogFile> shareRead(long sequence, CompletableFuture<Void> start) {
    LogFile cached = findCached(sequence);
    if (cached != null) {
      return completedFuture(cached);
    }
    CompletableFuture<LogFile> created = new CompletableFuture<>();
    CompletableFuture<LogFile> running = runningReads.putIfAbsent(sequence, created);
    if (running != null) {
      return running;
    }
    Futures.observeOutcome(
        start
            .thenCompose(unused -> fetchFile(sequence))
            .whenComplete((file, failure) -> runningReads.remove(sequence)),
        created::complete,
        created::completeExceptionally);
    return created;
  }

  /** Starts to read the first objects of a range that {@link #visitRange} will need. */
  public void prefetchFiles(long firstSequence, long lastSequence) {
    long endSequence = Math.min(lastSequence + 1, firstSequence + PREFETCH_COUNT);
    for (long sequence = firstSequence; sequence < endSequence; sequence++) {
      var unused = readFile(sequence);
    }
  }

  private CompletableFuture<LogFile> fetchFile(long sequence) {
    return findFile(sequence)
        .thenApply(
            file -> file.orElseThrow(() -> CorruptLogException.createForMissingObject(sequence)));
  }

  /**
   * Passes the existing objects from {@code firstSequence} to {@code lastSequence} to {@code
   * visitor} in order, one at a time, until it yields false. Reads ahead in parallel.
   */
  public CompletableFuture<Void> visitRange(
      long firstSequence,
      long lastSequence,
      Function<LogFile, CompletableFuture<Boolean>> visitor) {
    return visitRange(firstSequence, lastSequence, READ_AHEAD_BYTE_COUNT, visitor);
  }

  /** Like the other form, but reads ahead about {@code readAheadByteCount} bytes of heap. */
  public CompletableFuture<Void> visitRange(
      long firstSequence,
      long lastSequence,
      long readAheadByteCount,
      Function<LogFile, CompletableFuture<Boolean>> visitor) {
    Queue<CompletableFuture<LogFile>> window = new ArrayDeque<>();
    ReadAhead readAhead = new ReadAhead(readAheadByteCount);
    long[] nextSequence = {firstSequence};
    return Futures.repeatStep(
        () -> {
          while (window.size() < readAhead.getObjectCount() && nextSequence[0] <= lastSequence) {
            window.add(readFile(nextSequence[0]++));
          }
          return window.isEmpty()
              ? completedFuture(false)
              : window
                  .remove()
                  .thenCompose(
                      file -> {
                        readAhead.recordObject(file);
                        return visitor.apply(file);
                      });
        });
  }

  /**
   * Tests an existing object for a search. A large object that is read only to be passed over
   * leaves just its header in the cache.
   *
   * @param condition must not depend on the object's records or closed leases
   */
  CompletableFuture<Boolean> testHeader(long sequence, Predicate<LogObject> condition) {
    LogObject header = cache.findHeader(table, sequence);
    if (header != null) {
      return completedFuture(condition.test(header));
    }
    return readFile(sequence)
        .thenApply(
            file -> {
              boolean holds = condition.test(file.body());
              if (!holds && file.body().getRecordsCount() > MAX_RETAINED_PROBE_RECORD_COUNT) {
                cache.dropRecords(table, file);
              }
              return holds;
            });
  }

  LogFile addToCache(LogFile file) {
    recordBaseline(file);
    cache.addFile(table, file);
    highestFetchedSequence.accumulateAndGet(file.getSequence(), Math::max);
    return file;
  }

  private void recordBaseline(LogFile file) {
    recordBaseline(file.body().getBaseline());
  }

  /** Makes {@code candidate} the result of {@link #getBaseline}, unless a newer one is known. */
  public void recordBaseline(Baseline candidate) {
    baseline.accumulateAndGet(
        candidate, (known, named) -> BASELINE_ORDER.compare(named, known) > 0 ? named : known);
  }
}
