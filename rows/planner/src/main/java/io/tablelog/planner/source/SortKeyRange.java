package io.tablelog.planner.source;

import java.io.Serializable;

/** The sort keys from {@code firstKey} to {@code lastKey}, both included. */
record SortKeyRange(int firstKey, int lastKey) implements Serializable {
  static final SortKeyRange ALL = new SortKeyRange(Integer.MIN_VALUE, Integer.MAX_VALUE);

  boolean containsKey(int key) {
    return firstKey <= key && key <= lastKey;
  }
}
