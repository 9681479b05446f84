package io.tablelog.maintenance;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Joiner;
import com.google.common.collect.Sets;
import io.tablelog.core.runtime.Listings;
import io.tablelog.core.service.TableNames;
import io.tablelog.parquet.store.Transfers;
import io.tablelog.storage.ObjectInfo;
import io.tablelog.storage.ObjectStore;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;

/**
 * The objects in which servers name the tables with recent commits, so that workers on any machine
 * need not poll them. Each line has a table's directory and its log sequence. Not thread-safe.
 */
public final class ActivityFeed {
  private static final String KEY_PREFIX = "member.activity/";
  private static final Pattern LINE = Pattern.compile("(\\S+) (\\d{1,18})");

  private final ObjectStore warehouse;
  private Set<ObjectInfo> readObjects = Set.of();

  ActivityFeed(ObjectStore warehouse) {
    this.warehouse = warehouse;
  }

  /** Replaces the object of the server at {@code address}. */
  public static CompletableFuture<Void> publishSequences(
      ObjectStore warehouse, String address, Map<String, Long> sequencesByDirectory) {
    return warehouse.putObject(
        KEY_PREFIX + address.replaceAll("[^A-Za-z0-9.-]", "_"),
        Joiner.on('\n').withKeyValueSeparator(' ').join(sequencesByDirectory).getBytes(UTF_8));
  }

  /** Returns the sequences, by directory, in the objects that changed since the previous call. */
  Map<String, Long> readNewSequences() {
    Set<ObjectInfo> objects = new HashSet<>();
    Transfers.awaitResult(Listings.visitRange(warehouse, KEY_PREFIX, "", null, objects::addAll));
    Map<String, Long> sequences = new HashMap<>();
    for (ObjectInfo object : Sets.difference(objects, readObjects)) {
      Transfers.awaitResult(warehouse.getObject(object.key())).stream()
          .flatMap(stored -> new String(stored.bytes(), UTF_8).lines())
          .map(LINE::matcher)
          .filter(line -> line.matches() && TableNames.isDirectory(line.group(1)))
          .forEach(
              line -> sequences.merge(line.group(1), Long.parseLong(line.group(2)), Math::max));
    }
    readObjects = objects;
    return sequences;
  }
}
