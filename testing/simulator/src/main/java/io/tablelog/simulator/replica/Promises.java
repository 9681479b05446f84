package io.tablelog.simulator.replica;

import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The ballots that a replica has promised and not yet accepted. Not thread-safe.
 *
 * <p>Promises live in memory only: a restart raises the epoch, which supersedes all of them.
 */
final class Promises {
  private static final long RETENTION_NANOS = TimeUnit.SECONDS.toNanos(20);

  private final Map<Key, Promise> promisesByAge = new LinkedHashMap<>();

  /** Covers every evicted promise, for all keys. */
  private Ballot floor = Ballot.ZERO;

  /** {@code accepted} is the ballot of the key's entry, and a newer entry removes the promise. */
  private record Promise(Ballot ballot, Ballot accepted, long createdNanos) {}

  /**
   * Returns the lowest ballot that may be accepted for {@code key} in place of {@code proposed}.
   */
  Ballot getMinimumBallot(Key key, Ballot proposed) {
    Promise promise = promisesByAge.get(key);
    Ballot promised = promise == null ? Ballot.ZERO : promise.ballot();
    // The floor stands for other keys too; it would refuse every initial ballot.
    return proposed.epoch() == 0 ? promised : Ballot.selectMax(promised, floor);
  }

  /** Returns the ballot of the entry of {@code key}, or null if the key has no promise. */
  @Nullable Ballot findAcceptedBallot(Key key) {
    Promise promise = promisesByAge.get(key);
    return promise == null ? null : promise.accepted();
  }

  void addPromise(Key key, Ballot ballot, Ballot accepted) {
    long nowNanos = System.nanoTime();
    promisesByAge.remove(key);
    promisesByAge.put(key, new Promise(ballot, accepted, nowNanos));
    for (Iterator<Promise> oldest = promisesByAge.values().iterator(); oldest.hasNext(); ) {
      Promise promise = oldest.next();
      if (nowNanos - promise.createdNanos() < RETENTION_NANOS) {
        break;
      }
      floor = Ballot.selectMax(floor, promise.ballot());
      oldest.remove();
    }
  }

  /** Drops the promise of a key whose accepted ballot now covers it. */
  void removePromise(Key key) {
    promisesByAge.remove(key);
  }
}
