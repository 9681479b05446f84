package io.tablelog.simulator.replica;

import java.util.List;

/** A message to a replica. */
public sealed interface Request {
  /** Returns whether the request or its reply carries the body of a chunk. */
  default boolean transfersChunks() {
    return (this instanceof Read read && read.keys().get(0).isChunkKey())
        || (this instanceof Accept accept && accept.entries().get(0).isChunk());
  }

  /**
   * Reads keys. The reply has one entry per key, in order; a truncated reply has only the first
   * ones.
   *
   * @param isCatchUp whether a replica that is itself catching up answers too
   */
  record Read(List<Key> keys, boolean includesBody, boolean isCatchUp) implements Request {}

  /** Reads the headers of at most {@code limit} keys in {@code [start, end)}, in order. */
  record Scan(Key start, Key end, int limit, boolean isCatchUp) implements Request {}

  /**
   * Paxos phase 1. The reply has each key's accepted entry, and the highest ballot promised for any
   * of them, which is {@code ballot} only if all keys are promised.
   */
  record Prepare(List<Key> keys, Ballot ballot, boolean includesBody) implements Request {}

  /**
   * Paxos phase 2, with one fsync for all entries. The reply has an empty entry for each refused
   * key, with the ballot that it lost to. A replica whose epoch is above {@code epoch} refuses all.
   */
  record Accept(long epoch, List<Entry> entries) implements Request {}

  /** Durably raises the replica's epoch to at least {@code epoch}, also while it catches up. */
  record RaiseEpoch(long epoch) implements Request {}
}
