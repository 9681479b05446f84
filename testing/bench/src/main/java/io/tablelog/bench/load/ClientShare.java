package io.tablelog.bench.load;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * The clients that one process runs.
 *
 * @param shardsByKind the process's shard of each kind of client; it runs none of an absent kind
 */
public record ClientShare(Map<String, Shard> shardsByKind) {
  public static final List<String> KINDS = List.of("writer", "merge", "dashboard");
  public static final ClientShare ALL =
      new ClientShare(
          KINDS.stream().collect(Collectors.toMap(kind -> kind, kind -> new Shard(0, 1))));

  /** One of {@code count} processes that run a kind of client in round-robin order. */
  public record Shard(int index, int count) {}

  boolean includesClient(String kind, int clientIndex) {
    Shard shard = shardsByKind.get(kind);
    return shard != null && clientIndex % shard.count() == shard.index();
  }
}
