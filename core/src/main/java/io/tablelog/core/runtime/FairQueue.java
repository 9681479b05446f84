package io.tablelog.core.runtime;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A queue that serves tables in turn, and the clients of each table in turn. The items of one
 * client and table keep their order. Not thread-safe.
 */
public final class FairQueue<T> {
  private final Map<String, Map<String, Queue<T>>> tables = new LinkedHashMap<>();

  public void addItem(String table, String client, T item) {
    tables
        .computeIfAbsent(table, unused -> new LinkedHashMap<>())
        .computeIfAbsent(client, unused -> new ArrayDeque<>())
        .add(item);
  }

  public boolean isEmpty() {
    return tables.isEmpty();
  }

  /** Removes the next item, skipping the clients whose first item is not ready. */
  public @Nullable T pollItem(Predicate<T> isReady) {
    for (Map.Entry<String, Map<String, Queue<T>>> table : tables.entrySet()) {
      for (Map.Entry<String, Queue<T>> client : table.getValue().entrySet()) {
        if (isReady.test(client.getValue().element())) {
          return removeItem(table.getKey(), client.getKey());
        }
      }
    }
    return null;
  }

  /** Reinsertion moves the table and the client to the end of their turns. */
  private T removeItem(String table, String client) {
    Map<String, Queue<T>> clients = requireNonNull(tables.remove(table));
    Queue<T> items = requireNonNull(clients.remove(client));
    T item = items.remove();
    if (!items.isEmpty()) {
      clients.put(client, items);
    }
    if (!clients.isEmpty()) {
      tables.put(table, clients);
    }
    return item;
  }
}
