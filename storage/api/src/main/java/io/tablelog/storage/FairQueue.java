package io.tablelog.storage;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Serves flows in round-robin order, and the elements of one flow in arrival order. The first
 * element of a flow thus waits for at most one of each other flow. Not thread-safe. Internal to
 * Tablelog's modules.
 */
public final class FairQueue<T> {
  private final Map<String, Queue<T>> flows = new LinkedHashMap<>();
  private int size;

  public void addElement(String flow, T element) {
    flows.computeIfAbsent(flow, unused -> new ArrayDeque<>()).add(element);
    size++;
  }

  public @Nullable T peekElement() {
    return flows.isEmpty() ? null : flows.values().iterator().next().element();
  }

  public @Nullable T pollElement() {
    if (flows.isEmpty()) {
      return null;
    }
    Map.Entry<String, Queue<T>> first = Map.Entry.copyOf(flows.entrySet().iterator().next());
    flows.remove(first.getKey());
    if (first.getValue().size() > 1) {
      flows.put(first.getKey(), first.getValue());
    }
    size--;
    return first.getValue().remove();
  }

  public int getSize() {
    return size;
  }
}
