package io.tablelog.migration.iceberg;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Utf8;
import com.google.common.collect.Maps;
import io.tablelog.core.file.ColumnStatistics;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.Partition;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.PartitionField;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.StatisticsPolicy;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.Value;
import io.tablelog.migration.source.SourceRoot;
import io.tablelog.migration.source.SourceStorage;
import io.tablelog.parquet.format.Bounds;
import io.tablelog.parquet.format.ParquetFooter;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import org.apache.iceberg.ContentFile;
import org.apache.iceberg.FileFormat;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.ByteBuffers;
import org.jspecify.annotations.Nullable;

/** Converts the entries of Iceberg's data manifests. Thread-safe. */
final class IcebergFiles {
  private final SourceStorage storage;
  private final SourceRoot root;
  private final TableMetadata metadata;
  private final TableDefinition definition;
  private final boolean hasNameMapping;
  private final List<Field> statisticsColumns;
  private final Map<Integer, SortedMap<Integer, PartitionField>> fieldsBySpecId;

  IcebergFiles(
      SourceStorage storage, SourceRoot root, TableMetadata metadata, TableDefinition definition) {
    this.storage = storage;
    this.root = root;
    this.metadata = metadata;
    this.definition = definition;
    hasNameMapping = IcebergSchemas.findNameMapping(metadata).isPresent();
    statisticsColumns =
        StatisticsPolicy.listFieldIds(definition).stream()
            .map(definition.getSchema()::getField)
            .toList();
    fieldsBySpecId =
        Map.copyOf(
            Maps.transformValues(
                metadata.specsById(),
                spec -> IcebergSchemas.convertSpec(spec, definition.getSchema())));
  }

  static void checkFormat(ContentFile<?> entry, FileFormat expected) {
    checkArgument(
        entry.format() == expected,
        "file %s has the format %s, expected %s",
        entry.location(),
        entry.format(),
        expected);
    checkArgument(entry.keyMetadata() == null, "file %s is encrypted", entry.location());
  }

  DataFile convertFile(ContentFile<?> entry) {
    checkFormat(entry, FileFormat.PARQUET);
    String location = root.resolvePath(entry.location());
    DataFile.Builder builder =
        DataFile.builder().setByteCount(entry.fileSizeInBytes()).setRowCount(entry.recordCount());
    for (Field column : statisticsColumns) {
      builder.addStatistics(convertStatistics(entry, column));
    }
    if (hasNameMapping) {
      // Only its footer shows whether a file has field ids.
      ParquetFooter footer = storage.readFooter(location, entry.fileSizeInBytes());
      if (footer.getRoot().children().stream().allMatch(column -> column.getFieldId().isEmpty())) {
        builder = footer.describeFile(definition, /* hasFieldIds= */ false);
      }
    }
    return builder.setPath(location).setPartition(convertPartition(entry)).build();
  }

  Partition convertPartition(ContentFile<?> entry) {
    Partition partition = Partition.EMPTY;
    for (var indexed : requireNonNull(fieldsBySpecId.get(entry.specId())).entrySet()) {
      PartitionField field = indexed.getValue();
      Object stored = entry.partition().get(indexed.getKey(), Object.class);
      Value value = stored == null ? null : convertValue(stored);
      if (value != null && field.transform().isTemporal() && value.toLong() <= 0) {
        Value lower = convertBound(entry.lowerBounds(), field.sourceId());
        checkArgument(
            lower == null || field.applyTransform(lower).equals(value),
            "file %s has rows outside its partition, as Iceberg before 0.11 wrote for times before 1970; rewrite it",
            entry.location());
      }
      try {
        partition = partition.appendValue(field, value);
      } catch (IllegalArgumentException e) {
        throw new IllegalArgumentException(
            "file %s has an invalid value of its partition %s; rewrite it"
                .formatted(entry.location(), field.formatTerm(definition.getSchema())),
            e);
      }
    }
    return partition;
  }

  private ColumnStatistics convertStatistics(ContentFile<?> entry, Field column) {
    long nanCount =
        column.type().isFloatingPoint() ? getCount(entry.nanValueCounts(), column.id()) : 0;
    Value lower = convertBound(entry.lowerBounds(), column.id());
    Value upper = convertBound(entry.upperBounds(), column.id());
    // A writer that counts no NaN may have let one distort both bounds.
    boolean hasBounds =
        nanCount >= 0
            && !(column.type().isFloatingPoint()
                && (Value.NAN.equals(lower) || Value.NAN.equals(upper)))
            && (lower == null || upper == null || lower.compareTo(upper) <= 0);
    return Bounds.truncateBounds(
        new ColumnStatistics(
            column.id(),
            getCount(entry.nullValueCounts(), column.id()),
            nanCount,
            hasBounds ? lower : null,
            hasBounds ? upper : null),
        column.type());
  }

  private static long getCount(@Nullable Map<Integer, Long> counts, int fieldId) {
    return counts == null
        ? ColumnStatistics.UNKNOWN_COUNT
        : Math.max(
            ColumnStatistics.UNKNOWN_COUNT,
            counts.getOrDefault(fieldId, ColumnStatistics.UNKNOWN_COUNT));
  }

  private @Nullable Value convertBound(@Nullable Map<Integer, ByteBuffer> bounds, int fieldId) {
    ByteBuffer bound = bounds == null ? null : bounds.get(fieldId);
    if (bound == null) {
      return null;
    }
    var type = metadata.schema().findType(fieldId);
    if (type.equals(Types.StringType.get())) {
      // A bound that was cut inside a character may not have been rounded up.
      byte[] bytes = ByteBuffers.toByteArray(bound);
      return Utf8.isWellFormed(bytes) ? Value.fromBytes(bytes) : null;
    }
    return convertValue(Conversions.<Object>fromByteBuffer(type, bound));
  }

  private static Value convertValue(Object value) {
    if (value instanceof BigDecimal decimal) {
      return Value.ofBigInteger(decimal.unscaledValue());
    } else if (value instanceof Float || value instanceof Double) {
      return Value.ofDouble(((Number) value).doubleValue());
    } else if (value instanceof Number number) {
      return Value.ofLong(number.longValue());
    } else if (value instanceof ByteBuffer bytes) {
      return Value.fromBytes(ByteBuffers.toByteArray(bytes));
    }
    return value instanceof Boolean
        ? Value.of(PrimitiveType.BOOLEAN, value)
        : Value.ofString(((CharSequence) value).toString());
  }
}
