package io.tablelog.simulator.replication;

import io.tablelog.simulator.replica.Ballot;
import io.tablelog.simulator.replica.Entry;
import io.tablelog.simulator.replica.Key;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * The state of a key.
 *
 * @param version the number of writes and deletes that led to it
 * @param writeIds the ids of the last of those, newest first; a proposer whose reply was lost finds
 *     out from them whether its write was applied
 * @param firstDeletedMillis when the key was first deleted, or 0
 * @param metadata empty if the key is absent
 */
public record Value(
    long version, List<Long> writeIds, long firstDeletedMillis, byte[] metadata, byte[] body) {
  private static final int MAX_WRITE_ID_COUNT = 32;

  /** The state of a key that was never written. */
  static final Value INITIAL = new Value(0, List.of(), 0, Entry.NO_BYTES, Entry.NO_BYTES);

  public boolean isPresent() {
    return metadata.length > 0;
  }

  /** Returns the next state; {@code newMetadata} is not empty. */
  public Value withContent(byte[] newMetadata, byte[] newBody) {
    return withTaggedContent(ThreadLocalRandom.current().nextLong(), newMetadata, newBody);
  }

  /**
   * Returns the next state, which {@link #hasTaggedWrite} recognizes on any node by {@code tag}.
   */
  public Value withTaggedContent(long tag, byte[] newMetadata, byte[] newBody) {
    return createSuccessor(tag, firstDeletedMillis, newMetadata, newBody);
  }

  /**
   * Returns whether a write after {@code sinceVersion} had {@code tag}.
   *
   * @throws UnknownOutcomeException if too many writes followed to tell
   */
  public boolean hasTaggedWrite(long tag, long sinceVersion) {
    for (int distance = 0; distance < version - sinceVersion; distance++) {
      if ((getWriteId(distance) ^ getWriteId(distance + 1L)) == tag) {
        return true;
      }
    }
    return false;
  }

  /** Returns the next state, in which the key is absent. */
  public Value withDeletion(long nowMillis) {
    return createSuccessor(
        ThreadLocalRandom.current().nextLong(),
        firstDeletedMillis == 0 ? nowMillis : firstDeletedMillis,
        Entry.NO_BYTES,
        Entry.NO_BYTES);
  }

  private Value createSuccessor(long tag, long deletedMillis, byte[] newMetadata, byte[] newBody) {
    List<Long> newWriteIds = new ArrayList<>();
    // Chaining keeps ids distinct when one tag is proposed on top of different states.
    newWriteIds.add(tag ^ getWriteId(0));
    newWriteIds.addAll(writeIds.subList(0, Math.min(writeIds.size(), MAX_WRITE_ID_COUNT - 1)));
    return new Value(version + 1, newWriteIds, deletedMillis, newMetadata, newBody);
  }

  /**
   * Returns whether this state is {@code proposed} or derives from it.
   *
   * @throws UnknownOutcomeException if too many writes followed to tell
   */
  boolean derivesFrom(Value proposed) {
    long distance = version - proposed.version;
    return distance >= 0 && getWriteId(distance) == proposed.getWriteId(0);
  }

  /** Returns the id of the write that produced the state {@code distance} versions ago. */
  private long getWriteId(long distance) {
    if (distance == version) {
      return 0;
    } else if (distance >= writeIds.size()) {
      throw new UnknownOutcomeException(
          "%d concurrent writes hide the outcome of this one".formatted(distance));
    }
    return writeIds.get((int) distance);
  }

  Entry encodeEntry(Key key, Ballot ballot) {
    ByteBuffer header =
        ByteBuffer.allocate((2 + writeIds.size()) * Long.BYTES + 1 + metadata.length)
            .putLong(version)
            .putLong(firstDeletedMillis)
            .put((byte) writeIds.size());
    writeIds.forEach(header::putLong);
    return new Entry(key, ballot, header.put(metadata).array(), body);
  }

  static Value decodeEntry(Entry entry) {
    if (entry.header().length == 0) {
      return INITIAL;
    }
    ByteBuffer header = ByteBuffer.wrap(entry.header());
    long version = header.getLong();
    long firstDeletedMillis = header.getLong();
    List<Long> writeIds = new ArrayList<>();
    for (int remaining = header.get(); remaining > 0; remaining--) {
      writeIds.add(header.getLong());
    }
    byte[] metadata = new byte[header.remaining()];
    header.get(metadata);
    return new Value(version, writeIds, firstDeletedMillis, metadata, entry.body());
  }

  Value withoutBody() {
    return new Value(version, writeIds, firstDeletedMillis, metadata, Entry.NO_BYTES);
  }
}
