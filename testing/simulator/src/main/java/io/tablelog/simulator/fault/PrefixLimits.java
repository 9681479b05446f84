package io.tablelog.simulator.fault;

import java.util.concurrent.CompletableFuture;

/** The profile's request limits for each prefix, which hold for all nodes together. */
public interface PrefixLimits {
  /** A number of operations on one prefix. */
  record Demand(String prefix, boolean isWrite, int operationCount) {}

  /** Counts the operations, and yields how many of them are within the limit. Never fails. */
  CompletableFuture<Integer> admitOperations(Demand demand);

  /** Returns the first segment of {@code key}. */
  static String getPrefix(String key) {
    return key.substring(0, key.indexOf('/') + 1);
  }
}
