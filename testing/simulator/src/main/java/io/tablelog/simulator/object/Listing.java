package io.tablelog.simulator.object;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One page of a listing.
 *
 * @param objects the objects by key, in key order, without content
 * @param nextMarker the last key or common prefix of a truncated page, and otherwise null
 */
public record Listing(
    Map<String, StoredObject> objects, List<String> commonPrefixes, @Nullable String nextMarker) {

  /**
   * What to list.
   *
   * @param delimiter groups keys into common prefixes unless it is empty
   * @param marker only greater keys and common prefixes are listed
   */
  public record Query(String prefix, String delimiter, String marker, int limit) {}
}
