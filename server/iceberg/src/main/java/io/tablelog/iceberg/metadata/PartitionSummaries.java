package io.tablelog.iceberg.metadata;

import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.Partition;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.apache.iceberg.GenericPartitionFieldSummary;
import org.apache.iceberg.ManifestFile.PartitionFieldSummary;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.StructLike;
import org.apache.iceberg.types.Comparators;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.NaNUtil;
import org.jspecify.annotations.Nullable;

/** Computes the ranges of partition values by which a reader skips a manifest. */
final class PartitionSummaries {
  private PartitionSummaries() {}

  /** Returns a summary for each partition column. */
  static List<PartitionFieldSummary> summarizeFiles(
      List<DataFile> sortedFiles, PartitionSpec spec, IcebergLayout layout) {
    List<DataFile> firstFiles = new ArrayList<>();
    Partition partition = null;
    for (DataFile file : sortedFiles) {
      if (partition == null || !file.isInPartition(partition)) {
        partition = file.getPartition();
        firstFiles.add(file);
      }
    }
    Function<DataFile, StructLike> converter = layout.createPartitionConverter();
    List<PartitionFieldSummary> summaries = new ArrayList<>();
    for (Types.NestedField field : spec.partitionType().fields()) {
      List<@Nullable Object> values = new ArrayList<>();
      firstFiles.forEach(
          file -> values.add(converter.apply(file).get(summaries.size(), Object.class)));
      summaries.add(summarizeValues(values, field.type().asPrimitiveType()));
    }
    return summaries;
  }

  private static PartitionFieldSummary summarizeValues(
      List<@Nullable Object> values, Type.PrimitiveType type) {
    List<Object> ordered =
        values.stream()
            .filter(value -> value != null && !NaNUtil.isNaN(value))
            .sorted(Comparators.forType(type))
            .toList();
    return new GenericPartitionFieldSummary(
        values.contains(null),
        values.stream().anyMatch(NaNUtil::isNaN),
        ordered.isEmpty() ? null : Conversions.toByteBuffer(type, ordered.get(0)),
        ordered.isEmpty() ? null : Conversions.toByteBuffer(type, ordered.get(ordered.size() - 1)));
  }
}
