package io.tablelog.simulator.replication;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.simulator.replica.Ballot;
import io.tablelog.simulator.replica.Entry;
import io.tablelog.simulator.replica.Key;
import io.tablelog.simulator.replica.Reply;
import io.tablelog.simulator.replica.Request;
import io.tablelog.simulator.replica.UnavailableException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * One read-modify-write of one key, by CASPaxos: prepare reads the value, accept writes the next.
 * It applies its change at most once however many rounds it takes.
 */
final class Proposal {
  private final ReplicaGroup group;
  private final Key key;
  private final Function<Value, Optional<Value>> change;

  /** The changes sent in earlier rounds, any one of which another proposer may have completed. */
  private final List<Update> sentUpdates;

  private long highestCounter;

  Proposal(
      ReplicaGroup group,
      Key key,
      Function<Value, Optional<Value>> change,
      List<Update> sentUpdates) {
    this.sentUpdates = new ArrayList<>(sentUpdates);
    this.group = group;
    this.key = key;
    this.change = change;
  }

  /** Runs one round; it fails with {@link UnavailableException} if another round is needed. */
  CompletableFuture<Update> runRound() {
    Ballot ballot = group.createBallot(highestCounter);
    highestCounter = ballot.counter();
    return group
        .callMajority(new Request.Prepare(List.of(key), ballot, true))
        .thenCompose(replies -> handlePromises(ballot, replies));
  }

  private CompletableFuture<Update> handlePromises(Ballot ballot, List<Reply> replies) {
    Votes votes = Votes.countVotes(replies, 0);
    Value latest = Value.decodeEntry(votes.highest());
    Optional<Update> earlierUpdate =
        sentUpdates.stream().filter(sent -> latest.derivesFrom(sent.current())).findFirst();
    Update update =
        earlierUpdate.orElseGet(() -> new Update(latest, change.apply(latest).orElse(latest)));
    boolean isNewWrite = earlierUpdate.isEmpty() && update.isApplied();
    // A unanimous majority is a read quorum. Earlier accepts of this proposal are dead only if the
    // chosen value is newer than they are; otherwise the write-back below supersedes them.
    if (!isNewWrite
        && votes.isUnanimous()
        && sentUpdates.stream().allMatch(sent -> sent.current().version() <= latest.version())) {
      return completedFuture(update);
    }
    for (Reply reply : replies) {
      if (!reply.promised().equals(ballot)) {
        throw recordPreemption(reply.promised());
      }
    }
    if (isNewWrite) {
      sentUpdates.add(update);
    }
    Entry entry = (isNewWrite ? update.current() : latest).encodeEntry(key, ballot);
    return group
        .callMajority(new Request.Accept(ballot.epoch(), List.of(entry)))
        .thenApply(acceptReplies -> checkAcceptance(acceptReplies, update));
  }

  private Update checkAcceptance(List<Reply> replies, Update update) {
    for (Reply reply : replies) {
      if (!reply.entries().isEmpty()) {
        throw recordPreemption(reply.entries().get(0).ballot());
      }
    }
    return update;
  }

  private UnavailableException recordPreemption(Ballot winner) {
    highestCounter = Math.max(highestCounter, winner.counter());
    return new UnavailableException("Concurrent writes to the same key preempted this request");
  }
}
