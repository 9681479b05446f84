package io.tablelog.simulator.replication;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.collect.Maps;
import io.tablelog.simulator.replica.Entry;
import io.tablelog.simulator.replica.Key;
import io.tablelog.simulator.replica.Replica;
import io.tablelog.simulator.replica.Reply;
import io.tablelog.simulator.replica.Request;
import io.tablelog.simulator.replica.UnavailableException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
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
      Key pageStart = start;
      start = retryStep(() -> copyPage(pageStart));
    }
    replica.startVoting();
    LOG.debug("Voting in epoch {} after copying {} entries", highestEpoch + 1, copiedEntryCount);
  }

  /** Copies the newer entries of one page, and returns the start of the next. */
  private Key copyPage(Key start) throws InterruptedException, ExecutionException {
    List<Reply> replies = callMembers(members, new Request.Scan(start, Key.MAX, PAGE_SIZE, true));
    Key end = ScanMerge.findCoveredEnd(replies, Key.MAX);
    // Each value has the scanned entry of every member.
    Map<Key, List<Entry>> outdated = new LinkedHashMap<>();
    ScanMerge.mergeReplies(
        replies,
        end,
        entries -> {
          if (!hasHighestBallot(entries, 0)) {
            outdated.put(entries.get(0).key(), entries);
          }
        });
    ExecutionException failure = null;
    for (int sourceIndex = 1; sourceIndex < members.size(); sourceIndex++) {
      try {
        copyKeys(sourceIndex, outdated);
      } catch (ExecutionException e) {
        failure = e;
      }
    }
    if (failure != null && !outdated.isEmpty()) {
      throw failure;
    }
    // A crash while a chunk is being deleted also leaves this state, so it must not block the
    // group.
    outdated.keySet().forEach(key -> LOG.warn("No peer has an intact copy of chunk {}", key));
    return end;
  }

  private static boolean hasHighestBallot(List<Entry> entries, int memberIndex) {
    return !Votes.countVotes(entries).highest().ballot().isAfter(entries.get(memberIndex).ballot());
  }

  /**
   * Copies the entries that one peer has intact in their highest ballot, and removes them from
   * {@code outdated}. An entry that not all peers hold may never have been chosen, so its copy must
   * not complete a read quorum: a later disk image could still hold a higher ballot.
   */
  private void copyKeys(int sourceIndex, Map<Key, List<Entry>> outdated)
      throws InterruptedException, ExecutionException {
    List<Key> keys =
        List.copyOf(
            Maps.filterValues(outdated, entries -> hasHighestBallot(entries, sourceIndex))
                .keySet());
    for (int offset = 0; offset < keys.size(); ) {
      Request read = new Request.Read(keys.subList(offset, keys.size()), true, true);
      List<Entry> entries = members.get(sourceIndex).sendRequest(read).get().entries();
      List<Entry> copies = new ArrayList<>();
      for (Entry entry : entries) {
        List<Entry> scanned = requireNonNull(outdated.get(entry.key()));
        Votes peerVotes = Votes.countVotes(scanned.subList(1, scanned.size()));
        if (peerVotes.highest().ballot().isAfter(entry.ballot())) {
          throw new ExecutionException(
              new UnavailableException("A peer has lost key " + entry.key() + " since the scan"));
        }
        boolean isConfirmed =
            peerVotes.isUnanimous() && entry.ballot().equals(peerVotes.highest().ballot());
        if (!InitialWrites.isDamagedChunk(entry)) {
          copies.add(isConfirmed ? entry : entry.withBallot(entry.ballot().markUnconfirmed()));
        }
      }
      replica.installEntries(copies).get();
      copies.forEach(copy -> outdated.remove(copy.key()));
      offset += entries.size();
      copiedEntryCount += copies.size();
    }
  }

  private static List<Reply> callMembers(List<ReplicaClient> targets, Request request)
      throws InterruptedException {
    return retryStep(
        () ->
            Futures.collectResults(
                    targets.stream().map(target -> target.sendRequest(request)).toList())
                .get());
  }

  private interface Step<T> {
    T runStep() throws InterruptedException, ExecutionException;
  }

  private static <T> T retryStep(Step<T> step) throws InterruptedException {
    for (int failureCount = 1; ; failureCount++) {
      try {
        return step.runStep();
      } catch (ExecutionException e) {
        if (failureCount % FAILURES_PER_LOG_MESSAGE == 0) {
          LOG.warn(
              "Catch-up is waiting for a peer or for the disk: {}",
              Throwables.getRootCause(e).getMessage());
        }
        Thread.sleep(RETRY_INTERVAL_MILLIS);
      }
    }
  }
}
