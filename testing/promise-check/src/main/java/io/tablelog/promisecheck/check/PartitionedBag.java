package io.tablelog.promisecheck.check;

import io.tablelog.promisecheck.history.Request;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToIntFunction;

/** An immutable multiset of rows or files. Versions share their unchanged partitions. */
final class PartitionedBag<T> {
  private final ToIntFunction<T> partitioner;
  private final Map<Integer, List<T>> partitions;

  PartitionedBag(ToIntFunction<T> partitioner) {
    this(partitioner, Map.of());
  }

  private PartitionedBag(ToIntFunction<T> partitioner, Map<Integer, List<T>> partitions) {
    this.partitioner = partitioner;
    this.partitions = partitions;
  }

  /** Returns the elements of one partition, or of {@link Request#ALL_PARTITIONS}. */
  List<T> getElements(int partition) {
    return partition == Request.ALL_PARTITIONS
        ? partitions.values().stream().flatMap(List::stream).toList()
        : partitions.getOrDefault(partition, List.of());
  }

  boolean containsElement(T element) {
    return getElements(partitioner.applyAsInt(element)).contains(element);
  }

  /** Removes one occurrence of each of {@code removed}, if there is one, and adds {@code added}. */
  PartitionedBag<T> replaceElements(List<T> removed, List<T> added) {
    Map<Integer, List<T>> changed = new HashMap<>();
    removed.forEach(element -> copyPartition(changed, element).remove(element));
    added.forEach(element -> copyPartition(changed, element).add(element));
    partitions.forEach(changed::putIfAbsent);
    return new PartitionedBag<>(partitioner, changed);
  }

  private List<T> copyPartition(Map<Integer, List<T>> copies, T element) {
    return copies.computeIfAbsent(
        partitioner.applyAsInt(element), partition -> new ArrayList<>(getElements(partition)));
  }
}
