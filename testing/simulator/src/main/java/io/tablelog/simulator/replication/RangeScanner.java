package io.tablelog.simulator.replication;

import com.google.common.collect.Iterables;
import io.tablelog.simulator.replica.Key;
import io.tablelog.simulator.replica.Reply;
import io.tablelog.simulator.replica.Request;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Reads key ranges from a majority of every group. A scan is no snapshot, but it reflects every
 * write that completed before it started, and it fails if any group has no majority.
 */
public final class RangeScanner {
  private static final int MIN_GROUP_LIMIT = 16;

  private final Cluster cluster;
  private final Registers registers;

  /**
   * The keys from the scan's start up to {@code nextKey}, deleted ones included, without bodies.
   *
   * @param nextKey where to continue, or null if the range is exhausted
   */
  public record Page(NavigableMap<Key, Value> values, @Nullable Key nextKey) {}

  public RangeScanner(Cluster cluster, Registers registers) {
    this.cluster = cluster;
    this.registers = registers;
  }

  /** Reads about {@code targetCount} keys from the start of {@code [start, end)}. */
  public CompletableFuture<Page> scanPage(Key start, Key end, int targetCount) {
    int groupCount = cluster.getGroups().size();
    int groupLimit =
        groupCount == 1 ? targetCount : 3 * targetCount / (2 * groupCount) + MIN_GROUP_LIMIT;
    Request request = new Request.Scan(start, end, groupLimit, false);
    return Futures.collectResults(
            cluster.getGroups().stream()
                .map(group -> cluster.callMajority(group, request))
                .toList())
        .thenCompose(repliesByGroup -> buildPage(repliesByGroup, end));
  }

  private CompletableFuture<Page> buildPage(List<List<Reply>> repliesByGroup, Key end) {
    Key coveredEnd = ScanMerge.findCoveredEnd(Iterables.concat(repliesByGroup), end);
    List<Votes> rows = new ArrayList<>();
    for (List<Reply> replies : repliesByGroup) {
      ScanMerge.mergeReplies(replies, coveredEnd, entries -> rows.add(Votes.countVotes(entries)));
    }
    return Futures.collectResults(rows.stream().map(registers::resolveVotes).toList())
        .thenApply(
            resolved -> {
              NavigableMap<Key, Value> values = new TreeMap<>();
              for (int index = 0; index < rows.size(); index++) {
                values.put(rows.get(index).highest().key(), resolved.get(index));
              }
              return new Page(values, coveredEnd.equals(end) ? null : coveredEnd);
            });
  }
}
