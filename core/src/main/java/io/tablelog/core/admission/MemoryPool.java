package io.tablelog.core.admission;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.HashMap;
import java.util.Map;

/**
 * The memory of one class of requests. A request fits while its table and its client together hold
 * less than is left free. So one table gets at most half, one client of it a third, and there is
 * room for a newcomer. Not thread-safe.
 */
final class MemoryPool {
  /** Windows aim at a quarter of the pool, so clients that keep to them are not refused. */
  private static final int WINDOW_DIVISOR = 4;

  /** An idle client may send this fraction of the pool's requests at once. */
  private static final int INITIAL_WINDOW_DIVISOR = 64;

  /** The requests of the pool, a table or a client, and their split by table or by client. */
  private static final class Usage {
    private final Map<String, Usage> parts = new HashMap<>();
    private long byteCount;
    private int requestCount;

    Usage getPart(String key) {
      Usage part = parts.get(key);
      return part == null ? new Usage() : part;
    }

    @CanIgnoreReturnValue
    Usage addToPart(String key, long addedByteCount, int addedRequestCount) {
      Usage part = parts.computeIfAbsent(key, unused -> new Usage());
      part.byteCount += addedByteCount;
      part.requestCount += addedRequestCount;
      if (part.requestCount == 0) {
        parts.remove(key);
      }
      return part;
    }
  }

  private final long capacity;
  private final long minCharge;
  private final int initialWindow;
  private final Usage tables = new Usage();
  private final Usage clients = new Usage();

  MemoryPool(long capacity, int maxRequestCount) {
    this.capacity = capacity;
    this.minCharge = Math.max(1, capacity / maxRequestCount);
    this.initialWindow = maxRequestCount / INITIAL_WINDOW_DIVISOR;
  }

  long getByteCount() {
    return tables.byteCount;
  }

  int getRequestCount() {
    return tables.requestCount;
  }

  /**
   * The minimum bounds the number of requests. The maximum lets any request run in an idle pool.
   */
  long computeCharge(long byteCount) {
    return Math.min(Math.max(byteCount, minCharge), capacity / WINDOW_DIVISOR);
  }

  boolean hasCapacity(String table, String client, long charge) {
    long heldByteCount = tables.getPart(table).byteCount + clients.getPart(client).byteCount;
    return heldByteCount + 2 * charge < capacity - tables.byteCount - charge;
  }

  boolean hasRequestOf(String client) {
    return clients.parts.containsKey(client);
  }

  void addRequest(String table, String client, long charge) {
    updateUsage(table, client, charge, 1);
  }

  void removeRequest(String table, String client, long charge) {
    updateUsage(table, client, -charge, -1);
  }

  /**
   * Returns how many requests {@code client} should have in progress on {@code table}. Its share is
   * the mean of an equal share and its current one. The shares always add up to one, busy clients
   * converge to equal shares, and nearly idle ones leave most of theirs to the others. A window
   * grows with its use, because idle clients would otherwise each be given the whole target.
   */
  int computeWindow(String table, String client) {
    Usage tableUsage = tables.getPart(table);
    Usage own = tableUsage.getPart(client);
    if (own.requestCount == 0) {
      return 1;
    }
    long targetByteCount = (capacity - tables.byteCount + tableUsage.byteCount) / WINDOW_DIVISOR;
    double share =
        (1.0 / tableUsage.parts.size() + (double) own.byteCount / tableUsage.byteCount) / 2;
    int sharedWindow = (int) (share * targetByteCount * own.requestCount / own.byteCount);
    return Math.max(1, Math.min(sharedWindow, initialWindow + 2 * own.requestCount));
  }

  private void updateUsage(String table, String client, long byteCount, int requestCount) {
    tables.byteCount += byteCount;
    tables.requestCount += requestCount;
    tables.addToPart(table, byteCount, requestCount).addToPart(client, byteCount, requestCount);
    clients.addToPart(client, byteCount, requestCount);
  }
}
