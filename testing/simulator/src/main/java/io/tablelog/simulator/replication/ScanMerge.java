package io.tablelog.simulator.replication;

import io.tablelog.simulator.replica.Ballot;
import io.tablelog.simulator.replica.Entry;
import io.tablelog.simulator.replica.Key;
import io.tablelog.simulator.replica.Reply;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Aligns the scan replies of several replicas by key. */
final class ScanMerge {
  private ScanMerge() {}

  /** Returns the exclusive end of the range that every reply covers completely. */
  static Key findCoveredEnd(Iterable<Reply> replies, Key requestedEnd) {
    Key end = requestedEnd;
    for (Reply reply : replies) {
      if (reply.isTruncated()) {
        Key replyEnd = reply.entries().get(reply.entries().size() - 1).key().getSuccessor();
        end = replyEnd.compareTo(end) < 0 ? replyEnd : end;
      }
    }
    return end;
  }

  /**
   * Passes, for each key below {@code end} in ascending order, one entry per reply. A reply that
   * lacks the key contributes an entry with {@link Ballot#ZERO}.
   */
  static void mergeReplies(List<Reply> replies, Key end, Consumer<List<Entry>> consumer) {
    int[] offsets = new int[replies.size()];
    while (true) {
      Key smallest = end;
      for (int index = 0; index < offsets.length; index++) {
        List<Entry> entries = replies.get(index).entries();
        if (offsets[index] < entries.size()
            && entries.get(offsets[index]).key().compareTo(smallest) < 0) {
          smallest = entries.get(offsets[index]).key();
        }
      }
      if (smallest.equals(end)) {
        return;
      }
      List<Entry> row = new ArrayList<>(offsets.length);
      for (int index = 0; index < offsets.length; index++) {
        List<Entry> entries = replies.get(index).entries();
        boolean hasKey =
            offsets[index] < entries.size() && entries.get(offsets[index]).key().equals(smallest);
        row.add(hasKey ? entries.get(offsets[index]++) : Entry.createEmpty(smallest, Ballot.ZERO));
      }
      consumer.accept(row);
    }
  }
}
