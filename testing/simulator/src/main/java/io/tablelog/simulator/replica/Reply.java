package io.tablelog.simulator.replica;

import java.util.List;

/**
 * A replica's answer. It describes only durable entries.
 *
 * @param epoch the replica's epoch when it handled the request
 * @param promised the highest promised ballot, in a reply to a prepare request
 * @param isTruncated whether a read or scan stopped before its end
 */
public record Reply(long epoch, Ballot promised, List<Entry> entries, boolean isTruncated) {
  static Reply createComplete(long epoch, List<Entry> entries) {
    return new Reply(epoch, Ballot.ZERO, entries, false);
  }
}
