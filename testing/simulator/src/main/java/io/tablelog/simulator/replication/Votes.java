package io.tablelog.simulator.replication;

import com.google.common.collect.Lists;
import io.tablelog.simulator.replica.Entry;
import io.tablelog.simulator.replica.Reply;
import java.util.List;

/** The entries that a majority of replicas reported for one key. */
record Votes(Entry highest, boolean isUnanimous) {
  /** Combines the entries at {@code index} in each reply. */
  static Votes countVotes(List<Reply> replies, int index) {
    return countVotes(Lists.transform(replies, reply -> reply.entries().get(index)));
  }

  static Votes countVotes(List<Entry> entries) {
    Entry highest = entries.get(0);
    boolean isUnanimous = highest.ballot().isConfirmed();
    for (Entry entry : entries) {
      isUnanimous &= entry.ballot().equals(highest.ballot());
      if (entry.ballot().isAfter(highest.ballot())) {
        highest = entry;
      }
    }
    return new Votes(highest, isUnanimous);
  }
}
