package io.tablelog.jobs;

import com.google.common.collect.Multimaps;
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
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.ToLongFunction;

/** Divides files into units of work. */
public final class FileGroups {
  private FileGroups() {}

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

  /** Returns a predicate that matches exactly {@code partitions}. */
  public static Predicate matchPartitions(
      TableDefinition definition, Collection<Partition> partitions) {
    return partitions.isEmpty()
        ? Predicates.alwaysFalse()
        : matchValues(definition.getPartitionFields(), partitions);
  }

  private static Predicate matchValues(List<Field> fields, Collection<Partition> partitions) {
    if (fields.isEmpty()) {
      return Predicates.alwaysTrue();
    }
    Field field = fields.get(0);
    Map<Optional<Value>, Collection<Partition>> partitionsByValue =
        Multimaps.index(
                partitions,
                partition -> Optional.ofNullable(partition.getValue(partition.indexOf(field.id()))))
            .asMap();
    if (fields.size() == 1) {
      return matchAnyValue(field, partitionsByValue.keySet());
    }
    return Predicates.or(
        partitionsByValue.entrySet().stream()
            .map(
                entry ->
                    Predicates.and(
                        matchAnyValue(field, Set.of(entry.getKey())),
                        matchValues(fields.subList(1, fields.size()), entry.getValue())))
            .toList());
  }

  private static Predicate matchAnyValue(Field field, Set<Optional<Value>> values) {
    return Predicates.or(
        values.contains(Optional.empty())
            ? Predicates.isNull(field.name())
            : Predicates.alwaysFalse(),
        Predicates.in(field.name(), values.stream().flatMap(Optional::stream).toList()));
  }
}
