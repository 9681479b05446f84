package io.tablelog.core.log;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.core.runtime.Futures;
import io.tablelog.storage.CreateResult;
import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.StoredObject;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;

/**
 * Copies of the newest log objects, {@link #OBJECT_COUNT} to a pack, which save a new process most
 * requests for the log's tail. A pack may be stale, damaged or missing: a copy is used only if the
 * chain of checksums leads to it from a real log object.
 *
 * <p>A slot ends with a trailer that holds the lowest sequence it may contain. Conditional writes
 * only raise that number, so a delayed pack cannot bring back an object that has been redacted.
 */
public final class LogPacks {
  /** A pack ends at a multiple of this, where the hint is updated too. */
  static final int OBJECT_COUNT = LogHint.INTERVAL;

  /** Packs overwrite a ring of this many keys, so they need no cleanup. */
  static final int SLOT_COUNT = 16;

  /** Larger objects take longer to transfer than to request, so copies would gain little. */
  private static final int MAX_BYTE_COUNT = 512 << 10;

  private static final int TRAILER_MAGIC = 0x5041434b; // "PACK"
  private static final int TRAILER_BYTE_COUNT = Integer.BYTES + Long.BYTES;

  private LogPacks() {}

  /** Writes the cached objects that end at {@code lastSequence}, unless they are too large. */
  public static CompletableFuture<Void> writePack(
      ObjectStore store, LogReader log, long lastSequence) {
    List<LogFile> files = new ArrayList<>();
    long byteCount = 0;
    while (files.size() < OBJECT_COUNT) {
      LogFile file = log.findCached(lastSequence - files.size());
      if (file == null) {
        break;
      }
      files.add(file);
      byteCount += Integer.BYTES + file.byteCount();
    }
    if (files.isEmpty() || byteCount > MAX_BYTE_COUNT) {
      return completedFuture(null);
    }
    ByteBuffer pack = ByteBuffer.allocate((int) byteCount);
    for (LogFile file : files) {
      byte[] bytes = LogFile.encodeBody(file.body());
      pack.putInt(bytes.length).put(bytes);
    }
    byte[] copies = Arrays.copyOf(pack.array(), pack.position());
    return writeSlot(store, getKey(lastSequence), copies, lastSequence - files.size() + 1)
        .thenAccept(isWritten -> {});
  }

  /**
   * Yields whether the last pack up to {@code sequence} holds an object after {@code headSequence}.
   */
  public static CompletableFuture<Boolean> hasCopyAfter(
      ObjectStore store, long headSequence, long sequence) {
    long packEnd = sequence - sequence % OBJECT_COUNT;
    return packEnd <= headSequence
        ? completedFuture(false)
        : store
            .getObject(getKey(packEnd))
            .thenApply(
                pack ->
                    pack.flatMap(object -> decodeCopy(ByteBuffer.wrap(object.bytes()), packEnd))
                        .isPresent());
  }

  /**
   * Follows the trailers of the packs after {@code knownSequence}, and yields the last one, or
   * {@code knownSequence} if there is none. The log may lack that sequence.
   */
  static CompletableFuture<Long> findPackedSequence(ObjectStore store, long knownSequence) {
    long nextPackEnd = (knownSequence + 2 * OBJECT_COUNT - 1) / OBJECT_COUNT * OBJECT_COUNT;
    return store
        .getObject(getKey(nextPackEnd))
        .thenCompose(
            slot -> {
              long firstSequence = slot.map(object -> readTrailer(object.bytes())).orElse(0L);
              return firstSequence > knownSequence && firstSequence < Long.MAX_VALUE / 2
                  ? findPackedSequence(store, firstSequence)
                  : completedFuture(knownSequence);
            });
  }

  /** Removes all copies of the objects up to {@code sequence}, and prevents later ones. */
  public static CompletableFuture<Void> clearPacks(ObjectStore store, long sequence) {
    return CompletableFuture.allOf(
        LongStream.iterate(
                OBJECT_COUNT, end -> end < sequence + OBJECT_COUNT, end -> end + OBJECT_COUNT)
            .limit(SLOT_COUNT)
            .mapToObj(
                end ->
                    Futures.repeatStep(
                        () ->
                            writeSlot(store, getKey(end), new byte[0], sequence + 1)
                                .thenApply(isWritten -> !isWritten)))
            .toArray(CompletableFuture<?>[]::new));
  }

  /** Empties the packs from before {@code cutoff} whose log objects are lost, or were replaced. */
  public static CompletableFuture<Void> clearLostCopies(
      ObjectStore store, LogReader log, Instant cutoff) {
    return CompletableFuture.allOf(
        LongStream.range(0, SLOT_COUNT)
            .mapToObj(index -> clearIfLost(store, log, getKey(index * OBJECT_COUNT), cutoff))
            .toArray(CompletableFuture<?>[]::new));
  }

  private static CompletableFuture<Void> clearIfLost(
      ObjectStore store, LogReader log, String key, Instant cutoff) {
    return store
        .getObject(key)
        .thenCompose(
            slot -> {
              byte[] bytes = slot.map(StoredObject::bytes).orElse(new byte[0]);
              long packEnd = (readTrailer(bytes) + OBJECT_COUNT - 1) / OBJECT_COUNT * OBJECT_COUNT;
              Optional<LogFile> copy =
                  packEnd <= 0 ? Optional.empty() : decodeCopy(ByteBuffer.wrap(bytes), packEnd);
              if (copy.isEmpty()
                  || !Instant.ofEpochMilli(copy.get().body().getTimestampMs()).isBefore(cutoff)) {
                return completedFuture(null);
              }
              byte[] trailer =
                  Arrays.copyOfRange(bytes, bytes.length - TRAILER_BYTE_COUNT, bytes.length);
              return log.findFile(packEnd)
                  .thenCompose(
                      stored ->
                          stored
                                  .filter(file -> file.checksum() == copy.get().checksum())
                                  .isPresent()
                              ? completedFuture(null)
                              : store
                                  .replaceIfMatch(key, trailer, slot.orElseThrow().etag())
                                  .thenAccept(isReplaced -> {}));
            });
  }

  /** Yields true if the slot's trailer is now at least {@code firstSequence}. */
  private static CompletableFuture<Boolean> writeSlot(
      ObjectStore store, String key, byte[] copies, long firstSequence) {
    byte[] bytes =
        ByteBuffer.allocate(copies.length + TRAILER_BYTE_COUNT)
            .put(copies)
            .putInt(TRAILER_MAGIC)
            .putLong(firstSequence)
            .array();
    return store
        .getObject(key)
        .thenCompose(
            stored -> {
              if (stored.isEmpty()) {
                return store.createIfAbsent(key, bytes).thenApply(CreateResult.CREATED::equals);
              }
              return readTrailer(stored.get().bytes()) >= firstSequence
                  ? completedFuture(true)
                  : store.replaceIfMatch(key, bytes, stored.get().etag());
            });
  }

  /** Returns the sequence in the trailer, or 0 if {@code slot} has none. */
  private static long readTrailer(byte[] slot) {
    int offset = slot.length - TRAILER_BYTE_COUNT;
    ByteBuffer buffer = ByteBuffer.wrap(slot);
    return offset >= 0 && buffer.getInt(offset) == TRAILER_MAGIC
        ? buffer.getLong(offset + Integer.BYTES)
        : 0;
  }

  /**
   * Caches the valid copies of the objects from {@code firstSequence} to {@code lastSequence},
   * which must exist and end a pack. The future never fails.
   */
  static CompletableFuture<Void> loadPacks(
      ObjectStore store, LogReader log, long firstSequence, long lastSequence) {
    CompletableFuture<OptionalLong> nextChecksum =
        log.readFile(lastSequence).thenApply(file -> OptionalLong.of(file.checksum()));
    for (long end = lastSequence; end >= firstSequence; end -= OBJECT_COUNT) {
      long packEnd = end;
      long packStart = Math.max(firstSequence, end - OBJECT_COUNT + 1);
      nextChecksum =
          nextChecksum.thenCombine(
              store.getObject(getKey(end)),
              (checksum, pack) -> cacheCopies(log, pack, packStart, packEnd, checksum));
    }
    return nextChecksum.handle((checksum, failure) -> null);
  }

  /** Returns the checksum of the object before {@code firstSequence}, if all copies are valid. */
  private static OptionalLong cacheCopies(
      LogReader log,
      Optional<StoredObject> pack,
      long firstSequence,
      long lastSequence,
      OptionalLong lastChecksum) {
    if (pack.isEmpty() || lastChecksum.isEmpty()) {
      return OptionalLong.empty();
    }
    ByteBuffer copies = ByteBuffer.wrap(pack.get().bytes());
    long expectedChecksum = lastChecksum.getAsLong();
    for (long sequence = lastSequence; sequence >= firstSequence; sequence--) {
      Optional<LogFile> file = decodeCopy(copies, sequence);
      if (file.isEmpty() || file.get().checksum() != expectedChecksum) {
        return OptionalLong.empty();
      }
      expectedChecksum = log.addToCache(file.get()).body().getPreviousChecksum();
    }
    return OptionalLong.of(expectedChecksum);
  }

  private static Optional<LogFile> decodeCopy(ByteBuffer copies, long sequence) {
    int byteCount = copies.remaining() < Integer.BYTES ? -1 : copies.getInt();
    if (byteCount < 0 || byteCount > copies.remaining()) {
      return Optional.empty();
    }
    byte[] bytes = new byte[byteCount];
    copies.get(bytes);
    try {
      // A redacted object only states its original checksum, which therefore proves nothing.
      return Optional.of(LogFile.decodeBytes(sequence, bytes))
          .filter(file -> !file.body().hasRedaction());
    } catch (CorruptLogException staleOrDamaged) {
      return Optional.empty();
    }
  }

  static String getKey(long lastSequence) {
    return "log_pack_" + lastSequence / OBJECT_COUNT % SLOT_COUNT;
  }
}
