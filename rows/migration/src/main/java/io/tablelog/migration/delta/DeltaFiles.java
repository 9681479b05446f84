package io.tablelog.migration.delta;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.charset.StandardCharsets.UTF_8;

import io.delta.kernel.data.Row;
import io.delta.kernel.internal.actions.AddFile;
import io.delta.kernel.internal.actions.DeletionVectorDescriptor;
import io.delta.kernel.internal.deletionvectors.DeletionVectorUtils;
import io.delta.kernel.internal.util.VectorUtils;
import io.tablelog.core.file.ColumnStatistics;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.Partition;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.StatisticsPolicy;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.Type;
import io.tablelog.core.schema.Value;
import io.tablelog.migration.source.SourceContext;
import io.tablelog.migration.source.SourceFile;
import io.tablelog.migration.source.SourceRoot;
import io.tablelog.parquet.format.FileRules;
import io.tablelog.parquet.format.ParquetFooter;
import java.math.BigDecimal;
import java.net.URLDecoder;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;

/** Converts the file actions of a Delta log. Thread-safe. */
final class DeltaFiles {
  private static final Value FIRST_GREGORIAN_DAY =
      Value.ofLong(LocalDate.of(1582, 10, 15).toEpochDay());
  private static final Value FIRST_UNREBASED_TIME =
      Value.of(PrimitiveType.TIMESTAMP, Instant.parse("1900-01-01T00:00:00Z"));

  private final SourceContext context;
  private final SourceRoot root;
  private final DeltaSchema schema;
  private final TableDefinition definition;
  private final boolean hasFieldIds;
  private final List<Field> statisticsColumns;
  private final List<Field> partitionColumns;

  DeltaFiles(
      SourceContext context,
      SourceRoot root,
      DeltaSchema schema,
      TableDefinition definition,
      boolean hasFieldIds) {
    this.context = context;
    this.root = root;
    this.schema = schema;
    this.definition = definition;
    this.hasFieldIds = hasFieldIds;
    statisticsColumns =
        StatisticsPolicy.listFieldIds(definition).stream()
            .map(definition.getSchema()::getField)
            .toList();
    partitionColumns = definition.getPartitionSpec().listIdentityColumns(definition.getSchema());
  }

  /** Returns the location of the file of an {@code add} or {@code remove} action. */
  String resolvePath(Row action) {
    return resolveUri(action.getString(action.getSchema().indexOf("path")));
  }

  /** Returns the partition of a {@code remove} action, if it has the current partition columns. */
  Optional<Partition> findRemovedPartition(Row action) {
    int index = action.getSchema().indexOf("partitionValues");
    Map<String, String> texts =
        action.isNullAt(index) ? Map.of() : VectorUtils.toJavaMap(action.getMap(index));
    return texts.size() == partitionColumns.size()
            && partitionColumns.stream().map(schema::getPhysicalName).allMatch(texts::containsKey)
            && (!texts.isEmpty() || !definition.getPartitioning().hasEvolved())
        ? Optional.of(parsePartition(texts))
        : Optional.empty();
  }

  SourceFile convertFile(Row action) {
    AddFile add = new AddFile(action);
    String location = resolveUri(add.getPath());
    RoaringBitmap deleted =
        add.getDeletionVector()
            .filter(vector -> vector.getCardinality() > 0)
            .map(this::readVector)
            .orElseGet(RoaringBitmap::new);
    DeltaStatistics statistics = new DeltaStatistics(add.getStatsJson());
    DataFile.Builder file;
    if (statistics.findRowCount().isPresent()) {
      file =
          DataFile.builder()
              .setByteCount(add.getSize())
              .setRowCount(statistics.findRowCount().getAsLong())
              .setHasFieldIds(hasFieldIds);
      boolean mayBeRebased = false;
      for (Field column : statisticsColumns) {
        ColumnStatistics converted =
            statistics.convertColumn(
                column,
                schema.getPhysicalName(column),
                schema.isWidened(column),
                !deleted.isEmpty());
        file.addStatistics(converted);
        mayBeRebased |= dependsOnCalendar(column.type(), converted.lowerBound());
      }
      if (mayBeRebased) {
        var unused = readCheckedFooter(location, add.getSize());
      }
    } else {
      file = readCheckedFooter(location, add.getSize()).describeFile(definition, hasFieldIds);
    }
    return new SourceFile(
        file.setPath(location)
            .setPartition(parsePartition(VectorUtils.toJavaMap(add.getPartitionValues())))
            .build(),
        deleted);
  }

  private static boolean dependsOnCalendar(Type type, @Nullable Value lowerBound) {
    return lowerBound != null
        && ((type == PrimitiveType.DATE && lowerBound.compareTo(FIRST_GREGORIAN_DAY) < 0)
            || (type == PrimitiveType.TIMESTAMP && lowerBound.compareTo(FIRST_UNREBASED_TIME) < 0));
  }

  private ParquetFooter readCheckedFooter(String location, long byteCount) {
    ParquetFooter footer = context.storage().readFooter(location, byteCount);
    try {
      FileRules.checkCalendar(footer, context.storage().openRanges(location, byteCount));
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException("in file " + location + ", " + e.getMessage(), e);
    }
    return footer;
  }

  private String resolveUri(String text) {
    // Unlike in a form, a plus sign in a path is not a space.
    String path = text.contains("%") ? URLDecoder.decode(text.replace("+", "%2B"), UTF_8) : text;
    int slashIndex = text.indexOf('/');
    if (slashIndex == 0 && !root.getLocation().startsWith("/")) {
      return root.getLocation().replaceFirst("(s3://[^/]+).*", "$1") + path;
    }
    boolean isAbsolute = slashIndex == 0 || (slashIndex > 0 && text.charAt(slashIndex - 1) == ':');
    return root.resolvePath(isAbsolute ? path : root.getLocation() + "/" + path);
  }

  private RoaringBitmap readVector(DeletionVectorDescriptor vector) {
    RoaringBitmap positions = new RoaringBitmap();
    if (vector.isInline()) {
      for (long position :
          DeletionVectorUtils.loadNewDvAndBitmap(
                  new LogEngine(context.storage()), root.getLocation(), vector)
              ._2
              .toArray()) {
        positions.add(Math.toIntExact(position));
      }
    } else {
      String location =
          vector.getStorageType().equals(DeletionVectorDescriptor.PATH_DV_MARKER)
              ? resolveUri(vector.getPathOrInlineDv())
              : vector.getAbsolutePath(root.getLocation());
      // The size excludes the length before the bitmap, and the checksum after it.
      positions =
          context
              .storage()
              .readVector(
                  location,
                  vector.getOffset().orElse(0),
                  vector.getSizeInBytes() + 2L * Integer.BYTES);
    }
    checkArgument(
        positions.getLongCardinality() == vector.getCardinality(),
        "%s has %s positions",
        vector,
        positions.getLongCardinality());
    return positions;
  }

  private Partition parsePartition(Map<String, String> texts) {
    Partition partition = Partition.EMPTY;
    for (Field column : partitionColumns) {
      String name = schema.getPhysicalName(column);
      String text =
          texts.containsKey(name)
              ? texts.get(name)
              : texts.keySet().stream()
                  .filter(name::equalsIgnoreCase)
                  .findFirst()
                  .map(texts::get)
                  .orElse(null);
      // Delta's protocol reads an empty string as null.
      partition =
          partition.appendValue(
              column.id(), text == null || text.isEmpty() ? null : parseValue(column, text));
    }
    return partition;
  }

  private Value parseValue(Field column, String text) {
    Type type = column.type();
    try {
      if (type == PrimitiveType.STRING || type == PrimitiveType.BINARY) {
        return Value.ofString(text);
      } else if (type == PrimitiveType.BOOLEAN) {
        return Value.of(type, Boolean.parseBoolean(text));
      } else if (type == PrimitiveType.DATE) {
        return Value.ofLong(LocalDate.parse(text).toEpochDay());
      } else if (type == PrimitiveType.TIMESTAMP_NTZ) {
        return Value.of(type, LocalDateTime.parse(text.replace(' ', 'T')));
      }
      return Value.of(
          type, type == PrimitiveType.TIMESTAMP ? parseTimestamp(text) : new BigDecimal(text));
    } catch (DateTimeException | IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "partition column '%s' has the value '%s': %s"
              .formatted(column.name(), text, e.getMessage()),
          e);
    }
  }

  private Instant parseTimestamp(String text) {
    if (text.contains("T")) {
      return OffsetDateTime.parse(text).toInstant();
    }
    ZoneId zone = context.timeZone();
    checkArgument(
        zone != null,
        "it is in the time zone of the writer's session, which the log does not record; give that zone as --time-zone");
    return LocalDateTime.parse(text.replace(' ', 'T')).atZone(zone).toInstant();
  }
}
