package io.tablelog.simulator.replica;

import java.util.concurrent.ThreadLocalRandom;

/**
 * A Paxos ballot, ordered by epoch, then counter, then tie-breaker.
 *
 * <p>Every replica restart raises its group's epoch above 0. Ballots of epoch 0 are
 * <em>initial</em>: they need no prepare phase, because all writers that use one for a key write
 * the same content.
 */
public record Ballot(long epoch, long counter, long tieBreaker) implements Comparable<Ballot> {
  /** The ballot of a key that was never written. */
  public static final Ballot ZERO = new Ballot(0, 0, 0);

  /** Low bits of the tie-breaker that proposers leave at zero, for {@link #markUnconfirmed}. */
  private static final int RESERVED_BIT_COUNT = 16;

  /** Returns a ballot that no other proposer uses. */
  public static Ballot createUnique(long epoch, long counter) {
    return new Ballot(epoch, counter, ThreadLocalRandom.current().nextLong() << RESERVED_BIT_COUNT);
  }

  /** Returns an initial ballot; {@code rank} is positive, and a higher rank overwrites a lower. */
  public static Ballot createInitial(long rank) {
    return new Ballot(0, rank, 0);
  }

  /**
   * Returns a ballot that has the same order relative to every other proposal but is not {@link
   * #isConfirmed}.
   */
  public Ballot markUnconfirmed() {
    return epoch == 0 ? this : new Ballot(epoch, counter, tieBreaker | 1);
  }

  /** Returns whether an entry with this ballot counts as a vote in a read quorum. */
  public boolean isConfirmed() {
    return Long.numberOfTrailingZeros(tieBreaker) >= RESERVED_BIT_COUNT;
  }

  public boolean isAfter(Ballot other) {
    return compareTo(other) > 0;
  }

  public static Ballot selectMax(Ballot first, Ballot second) {
    return first.isAfter(second) ? first : second;
  }

  @Override
  public int compareTo(Ballot other) {
    if (epoch != other.epoch) {
      return Long.compare(epoch, other.epoch);
    }
    return counter != other.counter
        ? Long.compare(counter, other.counter)
        : Long.compare(tieBreaker, other.tieBreaker);
  }
}
