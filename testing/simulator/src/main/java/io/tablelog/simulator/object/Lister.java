package io.tablelog.simulator.object;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.simulator.replica.Key;
import io.tablelog.simulator.replication.RangeScanner;
import io.tablelog.simulator.replication.Value;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Lists keys in UTF-8 byte order. A listing fails if any replica group lacks a majority. */
public final class Lister {
  private static final int DELETION_PAGE_SIZE = 10_000;

  private final RangeScanner scanner;

  /**
   * One page of deleted keys.
   *
   * @param firstDeletedMillis the time of each key's first deletion
   * @param nextMarker the marker of the next page, or null at the end
   */
  public record DeletionPage(Map<String, Long> firstDeletedMillis, @Nullable String nextMarker) {}

  Lister(RangeScanner scanner) {
    this.scanner = scanner;
  }

  public CompletableFuture<Listing> listObjects(String bucket, Listing.Query query) {
    return listNamespace(ObjectName.getNamespace(bucket), query);
  }

  /** Lists the keys under {@code prefix} and after {@code marker} that were ever deleted. */
  public CompletableFuture<DeletionPage> listDeletions(ObjectName prefix, String marker) {
    String namespace = ObjectName.getNamespace(prefix.bucket());
    Key start = getStartKey(namespace, prefix.key(), marker);
    return scanner
        .scanPage(start, prefix.getRegisterKey().getPrefixEnd(), DELETION_PAGE_SIZE)
        .thenApply(
            page -> {
              Map<String, Long> deletions = new LinkedHashMap<>();
              page.values()
                  .forEach(
                      (key, value) -> {
                        if (value.firstDeletedMillis() != 0) {
                          deletions.put(getName(namespace, key), value.firstDeletedMillis());
                        }
                      });
              return new DeletionPage(
                  deletions,
                  page.nextKey() == null ? null : getName(namespace, page.values().lastKey()));
            });
  }

  /** Lists the register keys that start with {@code namespace}, and omits it from the result. */
  CompletableFuture<Listing> listNamespace(String namespace, Listing.Query query) {
    return query.limit() == 0
        ? completedFuture(new Listing(Map.of(), List.of(), null))
        : new PageBuilder(namespace, query)
            .scanFrom(getStartKey(namespace, query.prefix(), query.marker()));
  }

  private static Key getStartKey(String namespace, String prefix, String marker) {
    Key prefixStart = Key.encodeText(namespace + prefix);
    Key afterMarker = Key.encodeText(namespace + marker).getSuccessor();
    return marker.isEmpty() ? prefixStart : Collections.max(List.of(prefixStart, afterMarker));
  }

  private static String getName(String namespace, Key key) {
    return key.toString().substring(namespace.length());
  }

  private final class PageBuilder {
    private static final int MAX_SCAN_SIZE = 4096;

    private final String namespace;
    private final Listing.Query query;
    private final Map<String, StoredObject> objects = new LinkedHashMap<>();
    private final List<String> commonPrefixes = new ArrayList<>();
    private String lastName;
    private int scanSize;

    PageBuilder(String namespace, Listing.Query query) {
      this.namespace = namespace;
      this.query = query;
      this.lastName = query.marker();
      this.scanSize = Math.min(query.limit(), MAX_SCAN_SIZE) + 1;
    }

    CompletableFuture<Listing> scanFrom(Key start) {
      Key end = Key.encodeText(namespace + query.prefix()).getPrefixEnd();
      return scanner.scanPage(start, end, scanSize).thenCompose(this::addPage);
    }

    private CompletableFuture<Listing> addPage(RangeScanner.Page page) {
      String commonPrefix = null;
      for (Map.Entry<Key, Value> entry : page.values().entrySet()) {
        if (!entry.getValue().isPresent()) {
          continue;
        }
        String name = getName(namespace, entry.getKey());
        commonPrefix = findCommonPrefix(name);
        if (commonPrefix != null && query.marker().startsWith(commonPrefix)) {
          continue;
        } else if (lastName.equals(commonPrefix)) {
          continue;
        } else if (objects.size() + commonPrefixes.size() == query.limit()) {
          return completedFuture(new Listing(objects, commonPrefixes, lastName));
        } else if (commonPrefix == null) {
          objects.put(name, StoredObject.decodeValue(entry.getValue()).orElseThrow());
        } else {
          commonPrefixes.add(commonPrefix);
        }
        lastName = commonPrefix == null ? name : commonPrefix;
      }
      Key next = page.nextKey();
      if (next == null) {
        return completedFuture(new Listing(objects, commonPrefixes, null));
      } else if (commonPrefix == null) {
        // The page held deleted keys, so more of them are likely to follow.
        scanSize = Math.min(4 * scanSize, MAX_SCAN_SIZE);
        return scanFrom(next);
      }
      scanSize = Math.min(scanSize, 64);
      return scanFrom(
          Collections.max(List.of(next, Key.encodeText(namespace + commonPrefix).getPrefixEnd())));
    }

    private @Nullable String findCommonPrefix(String name) {
      String delimiter = query.delimiter();
      int index = delimiter.isEmpty() ? -1 : name.indexOf(delimiter, query.prefix().length());
      return index < 0 ? null : name.substring(0, index + delimiter.length());
    }
  }
}
