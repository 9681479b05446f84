package io.tablelog.simulator.replication;

import com.google.common.hash.Hashing;
import io.tablelog.simulator.replica.Key;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * The assignment of nodes to replica groups and of keys to groups.
 *
 * <p>Nodes {@code 3g} to {@code 3g + 2} form group {@code g}. A cluster of one or two nodes is one
 * group. In a larger one, up to two remaining nodes store nothing and only coordinate requests.
 */
public record Topology(int nodeCount) {
  private static final int GROUP_SIZE = 3;

  public int getGroupCount() {
    return Math.max(1, nodeCount / GROUP_SIZE);
  }

  public List<Integer> getMembers(int groupIndex) {
    int firstNode = groupIndex * GROUP_SIZE;
    return IntStream.range(firstNode, Math.min(nodeCount, firstNode + GROUP_SIZE)).boxed().toList();
  }

  /** Returns the other members of a node's group, or nothing if the node is in no group. */
  public Optional<List<Integer>> findPeers(int nodeIndex) {
    int groupIndex = nodeIndex / GROUP_SIZE;
    return groupIndex < getGroupCount()
        ? Optional.of(getMembers(groupIndex).stream().filter(node -> node != nodeIndex).toList())
        : Optional.empty();
  }

  public int getGroupIndex(Key key) {
    if (getGroupCount() == 1) {
      return 0;
    }
    return Math.floorMod(
        Hashing.murmur3_32_fixed().hashBytes(key.getBytes()).asInt(), getGroupCount());
  }
}
