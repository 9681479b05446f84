package io.tablelog.core.routing;

import com.google.common.hash.Hashing;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/** Rendezvous hashing: all processes with the same member addresses compute the same order. */
public final class ServerRanking {
  private ServerRanking() {}

  /** Returns {@code addresses} from the table's preferred committer down. */
  public static List<String> rankServers(String table, Collection<String> addresses) {
    record Score(long value, String address) {}
    return addresses.stream()
        .map(
            address ->
                new Score(
                    Hashing.murmur3_128()
                        .hashString(table + "/" + address, StandardCharsets.UTF_8)
                        .asLong(),
                    address))
        .sorted(Comparator.comparingLong(Score::value).thenComparing(Score::address))
        .map(Score::address)
        .toList();
  }
}
