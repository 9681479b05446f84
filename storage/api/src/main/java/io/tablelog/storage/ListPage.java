package io.tablelog.storage;

import java.util.List;

/**
 * One page of a listing.
 *
 * @param truncated whether more keys may follow; a truncated page is never empty
 */
public record ListPage(List<ObjectInfo> objects, boolean truncated) {
  /** The largest number of objects in a page. */
  public static final int MAX_OBJECT_COUNT = 1000;

  public ListPage {
    objects = List.copyOf(objects);
  }

  /** Builds a page from sorted objects, which may exceed {@link #MAX_OBJECT_COUNT}. */
  static ListPage limitObjects(List<ObjectInfo> objects) {
    return objects.size() > MAX_OBJECT_COUNT
        ? new ListPage(objects.subList(0, MAX_OBJECT_COUNT), true)
        : new ListPage(objects, false);
  }
}
