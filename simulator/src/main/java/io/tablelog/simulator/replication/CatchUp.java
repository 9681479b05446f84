package io.tablelog.simulator.replication;

import com.google.common.base.Throwables;
import io.tablelog.simulator.replica.Ballot;
import io.tablelog.simulator.replica.Entry;
import io.tablelog.simulator.replica.Key;
import io.tablelog.simulator.replica.Replica;
import io.tablelog.simulator.replica.Reply;
import io.tablelog.simulator.replica.Request;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings a starting replica up to date, whether its disk is current, old or empty.
 *
 * <p>It first raises the epoch at every peer. From then on no proposal that holds a vote from
 * before the restart can complete. It then copies each entry that a peer has in a newer ballot.
 * Peers answer both steps while they catch up themselves, so restarting a whole group does not
 * deadlock.
 */
public final class CatchUp {
  private static final Logger LOG = LoggerFactory.getLogger(CatchUp.class);
  private static final int PAGE_SIZE = 4096;
  private static final long RETRY_INTERVAL_MILLIS = 50;
  private static final int FAILURES_PER_LOG_MESSAGE = 200;

  private final Replica replica;
  private final List<ReplicaClient> members = new ArrayList<>();
  private long copiedEntryCount;

  /** Prepares the catch-up of {@code replica}, whose own client is {@code self}. */
  public CatchUp(Replica replica, ReplicaClient self, List<ReplicaClient> peers) {
    this.replica = replica;
    members.add(self);
    members.addAll(peers);
  }

  /** Blocks until the replica votes. It waits for as long as a peer is unreachable. */
  public void runCatchUp() throws InterruptedException {
    long highestEpoch =
        callMembers(members, new Request.RaiseEpoch(0)).stream()
            .mapToLong(Reply::epoch)
            .max()
            .orElseThrow();
    // The own disk comes first: the node that picks an epoch must remember it if a peer forgets.
    Request raise = new Request.RaiseEpoch(highestEpoch + 1);
    callMembers(members.subList(0, 1), raise);
    callMembers(members, raise);
    for (Key start = Key.MIN; members.size() > 1 && !start.equals(Key.MAX); ) {
      start = copyPage(start);
    }
    replica.startVoting();
    LOG.debug("Voting in epoch {} after copying {} entries", highestEpoch + 1, copiedEntryCount);
  }

  /** Copies the newer entries of one page, and returns the start of the next. */
  private Key copyPage(Key start) throws InterruptedException {
    List<Reply> replies = callMembers(members, new Request.Scan(start, Key.MAX, PAGE_SIZE, true));
    Key end = ScanMerge.findCoveredEnd(replies, Key.MAX);
    Map<Integer, List<Key>> keysBySource = new HashMap<>();
    Map<Key, Ballot> confirmedBallots = new HashMap<>();
    ScanMerge.mergeReplies(
        replies,
        end,
        entries -> {
          Entry highest = Votes.countVotes(entries).highest();
          if (highest.ballot().isAfter(entries.get(0).ballot())) {
            keysBySource
                .computeIfAbsent(entries.indexOf(highest), source -> new ArrayList<>())
                .add(highest.key());
            if (Votes.countVotes(entries.subList(1, entries.size())).isUnanimous()) {
              confirmedBallots.put(highest.key(), highest.ballot());
            }
          }
        });
    for (Map.Entry<Integer, List<Key>> source : keysBySource.entrySet()) {
      copyKeys(members.get(source.getKey()), source.getValue(), confirmedBallots);
    }
    return end;
  }

  /**
   * Copies entries from one peer. An entry that not all peers hold may never have been chosen, so
   * its copy must not complete a read quorum: a later disk image could still hold a higher ballot.
   */
  private void copyKeys(ReplicaClient source, List<Key> keys, Map<Key, Ballot> confirmedBallots)
      throws InterruptedException {
    for (int offset = 0; offset < keys.size(); ) {
      Request read = new Request.Read(keys.subList(offset, keys.size()), true, true);
      List<Entry> entries =
          callMembers(List.of(source), read).get(0).entries().stream()
              .map(
                  entry ->
                      entry.ballot().equals(confirmedBallots.get(entry.key()))
                          ? entry
                          : entry.withBallot(entry.ballot().markUnconfirmed()))
              .toList();
      replica.installEntries(entries).join();
      offset += entries.size();
      copiedEntryCount += entries.size();
    }
  }

  private static List<Reply> callMembers(List<ReplicaClient> targets, Request request)
      throws InterruptedException {
    for (int failureCount = 1; ; failureCount++) {
      try {
        return Futures.collectResults(
                targets.stream().map(target -> target.sendRequest(request)).toList())
            .get();
      } catch (ExecutionException e) {
        if (failureCount % FAILURES_PER_LOG_MESSAGE == 0) {
          LOG.warn("Catch-up is waiting for a peer: {}", Throwables.getRootCause(e).getMessage());
        }
        Thread.sleep(RETRY_INTERVAL_MILLIS);
      }
    }
  }
}
