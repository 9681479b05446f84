package io.tablelog.jobs;

import io.tablelog.client.FileTotals;
import io.tablelog.core.expression.Predicate;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.Partition;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.Value;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/** Divides files into units of work. */
public final class FileGroups {
  private FileGroups() {}

  /** Groups {@code files} by partition, in partition order. */
  public static Map<Partition, List<DataFile>> groupByPartition(Collection<DataFile> files) {
    return files.stream()
        .collect(Collectors.groupingBy(DataFile::getPartition, TreeMap::new, Collectors.toList()));
  }

  /** Packs the files of each partition into groups of at most {@code maxByteCount}, or one file. */
  public static List<List<DataFile>> packFiles(Collection<DataFile> files, long maxByteCount) {
    return groupByPartition(files).values().stream()
        .flatMap(group -> splitByWeight(group, DataFile::getByteCount, maxByteCount).stream())
        .toList();
  }

  /** Splits {@code items} into consecutive runs of at most {@code maxWeight}, or of one item. */
  public static <T> List<List<T>> splitByWeight(
      Collection<T> items, ToLongFunction<T> weigher, long maxWeight) {
    List<List<T>> runs = new ArrayList<>();
    long runWeight = 0;
    for (T item : items) {
      long weight = weigher.applyAsLong(item);
      if (runs.isEmpty() || runWeight + weight > maxWeight) {
        runs.add(new ArrayList<>());
        runWeight = 0;
      }
      runs.get(runs.size() - 1).add(item);
      runWeight += weight;
    }
    return runs;
  }

  public static long sumByteCounts(Collection<DataFile> files) {
    return files.stream().mapToLong(DataFile::getByteCount).sum();
  }

  public static long sumRowCounts(Collection<DataFile> files) {
    return files.stream().mapToLong(DataFile::getLiveRowCount).sum();
  }

  public static FileTotals computeTotals(Collection<DataFile> files) {
    return new FileTotals(files.size(), sumRowCounts(files), sumByteCounts(files));
  }

  /**
   * Returns a predicate that matches {@code partitions}, and others with the same column values.
   */
  public static Predicate coverPartitions(
      TableDefinition definition, Collection<Partition> partitions) {
    List<Predicate> conditions = new ArrayList<>();
    List<Field> fields = definition.getPartitionFields();
    for (int index = 0; index < fields.size(); index++) {
      String name = fields.get(index).name();
      Set<Value> values = new HashSet<>();
      for (Partition partition : partitions) {
        values.add(partition.getValue(index));
      }
      Predicate nulls = values.remove(null) ? Predicates.isNull(name) : Predicates.alwaysFalse();
      conditions.add(Predicates.or(nulls, Predicates.in(name, values)));
    }
    return partitions.isEmpty() ? Predicates.alwaysFalse() : Predicates.and(conditions);
  }
}
