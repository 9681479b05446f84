package io.tablelog.parquet.format;

import static java.util.stream.Collectors.joining;

import com.google.common.collect.Maps;
import io.tablelog.core.schema.Value;
import java.io.IOException;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.parquet.column.ColumnReader;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.Type;
import org.jspecify.annotations.Nullable;

/**
 * Whether every supported reader returns the rows of a foreign file exactly. {@link FileRules}
 * refuse the files that no table may have. A file with a {@link Defect} may be in a table, and only
 * Iceberg's Java reader, which its Spark and Flink connectors use, misreads it.
 *
 * @param columnsByDefect the first top-level column with each defect
 */
public record FileProfile(Map<Defect, String> columnsByDefect) {
  /** A property of a valid Parquet file that makes Iceberg's Java reader return wrong rows. */
  public enum Defect {
    /** The reader compares a literal in microseconds with the stored bounds. */
    MILLISECOND_TIMESTAMPS("timestamps in milliseconds"),
    /** The reader skips the row group for {@code x > 100}, although NaN sorts last. */
    NAN_OUTSIDE_BOUNDS("NaN values that its bounds ignore"),
    /**
     * The reader skips a row group whose dictionary or Bloom filter lacks 0.0 for {@code x = 0}.
     */
    NEGATIVE_ZERO("a row group whose zeros are all -0.0"),
    /** The reader joins the lists of adjacent rows. Only earlier releases imported such files. */
    TWO_LEVEL_LIST("two-level lists"),
    /** The reader misses the column. Delta's column mapping writes such files. */
    UNNUMBERED_ELEMENTS("a field id, but list or map elements without one"),
    /** The reader ignores the name mapping, and misses the column. */
    UNNUMBERED_COLUMN("no field id, although other columns have one"),
    /** The reader compares names exactly, and misses the column. */
    UNMAPPED_SPELLING("another letter case than the table's name mapping"),
    /** The reader looks a name up by its dotted path, and finds the other field. */
    AMBIGUOUS_PATH("a dotted path that another field has or had"),
    /** In format 3, the reader prefers the stored values to the table's lineage. */
    FOREIGN_LINEAGE("the row lineage of another table");

    private final String description;

    Defect(String description) {
      this.description = description;
    }

    /** Returns whether a reader that skips no row group returns the right rows. */
    public boolean affectsOnlyFilters() {
      return this == MILLISECOND_TIMESTAMPS || this == NAN_OUTSIDE_BOUNDS || this == NEGATIVE_ZERO;
    }
  }

  private static final Value ZERO = Value.ofDouble(0);

  public FileProfile {
    columnsByDefect = Maps.immutableEnumMap(columnsByDefect);
  }

  /**
   * Checks a foreign file that is to become part of a table, and returns its profile. Blocks.
   *
   * @throws IllegalArgumentException if the file violates the {@link FileRules}
   */
  public static FileProfile checkForeignFile(ParquetFooter footer, FileRanges file) {
    FileRules.checkDataFile(footer, file);
    return inspectFile(footer, file);
  }

  /** Finds all defects. Blocks to read the floating-point chunks that the footer cannot clear. */
  public static FileProfile inspectFile(ParquetFooter footer, FileRanges file) {
    return findDefects(footer, file);
  }

  /** Finds only the defects that do not depend on values, without I/O. */
  public static FileProfile inspectFooter(ParquetFooter footer) {
    return findDefects(footer, null);
  }

  /** Returns a profile with the defects of both. */
  public FileProfile withDefectsOf(FileProfile other) {
    Map<Defect, String> columns = new HashMap<>(other.columnsByDefect);
    columns.putAll(columnsByDefect);
    return new FileProfile(columns);
  }

  public FileProfile withoutDefect(Defect defect) {
    return new FileProfile(Maps.filterKeys(columnsByDefect, other -> other != defect));
  }

  public boolean isExact() {
    return columnsByDefect.isEmpty();
  }

  /** Returns a text such as "column 'seen' has timestamps in milliseconds", or "" if exact. */
  public String describeDefects() {
    return columnsByDefect.entrySet().stream()
        .map(entry -> "column '%s' has %s".formatted(entry.getValue(), entry.getKey().description))
        .collect(joining(", and "));
  }

  private static FileProfile findDefects(ParquetFooter footer, @Nullable FileRanges file) {
    Map<Defect, String> columns = new EnumMap<>(Defect.class);
    footer.getRoot().children().stream()
        .filter(FileProfile::hasTwoLevelList)
        .forEach(column -> columns.putIfAbsent(Defect.TWO_LEVEL_LIST, column.getName()));
    footer.getRoot().children().stream()
        .filter(FileProfile::hasUnnumberedElements)
        .forEach(column -> columns.putIfAbsent(Defect.UNNUMBERED_ELEMENTS, column.getName()));
    FileRules.applyRule(
        footer,
        (leaf, rowGroup) -> {
          // No filter refers to a value in a list or a map.
          if (leaf.maxRepetitionLevel() > 0) {
            return;
          }
          Type type = leaf.field().element().getType();
          if (type == Type.INT64 && ParquetTypes.getMicrosPerUnit(leaf.field().element()) > 1) {
            columns.putIfAbsent(Defect.MILLISECOND_TIMESTAMPS, leaf.columnName());
          } else if (file != null && (type == Type.FLOAT || type == Type.DOUBLE)) {
            findValueDefects(footer, file, leaf, rowGroup)
                .forEach(defect -> columns.putIfAbsent(defect, leaf.columnName()));
          }
        });
    return new FileProfile(columns);
  }

  private static boolean hasUnnumberedElements(ParquetField field) {
    return field.getFieldId().isPresent()
        && field.children().stream()
            .anyMatch(child -> child.getFieldId().isEmpty() || hasUnnumberedElements(child));
  }

  private static boolean hasTwoLevelList(ParquetField field) {
    return FileRules.isTwoLevelList(field)
        || field.children().stream().anyMatch(FileProfile::hasTwoLevelList);
  }

  private static Set<Defect> findValueDefects(
      ParquetFooter footer, FileRanges file, LeafColumn leaf, RowGroup rowGroup)
      throws IOException {
    Set<Defect> defects = listPossibleDefects(footer, leaf, rowGroup);
    if (defects.isEmpty()) {
      return defects;
    }
    ColumnMetaData chunk = leaf.getChunkMetadata(rowGroup);
    Set<Defect> observed = EnumSet.noneOf(Defect.class);
    try (ColumnChunkReader reader = new ColumnChunkReader(file, leaf, rowGroup)) {
      ColumnReader values = reader.openValues();
      for (long index = 0; index < chunk.getNum_values() && !defects.isEmpty(); index++) {
        if (values.getCurrentDefinitionLevel() == leaf.maxDefinitionLevel()) {
          double value = chunk.getType() == Type.FLOAT ? values.getFloat() : values.getDouble();
          if (Double.isNaN(value)) {
            observed.add(Defect.NAN_OUTSIDE_BOUNDS);
          } else if (Double.compare(value, -0.0) == 0) {
            observed.add(Defect.NEGATIVE_ZERO);
          } else if (value == 0) {
            defects.remove(Defect.NEGATIVE_ZERO);
          }
        }
        values.consume();
      }
    }
    defects.retainAll(observed);
    return defects;
  }

  /** Returns the defects of a floating-point chunk that its metadata does not exclude. */
  private static Set<Defect> listPossibleDefects(
      ParquetFooter footer, LeafColumn leaf, RowGroup rowGroup) {
    FooterStatistics decoder =
        new FooterStatistics(footer.getMetadata(), footer.getWriter(), leaf.field());
    Statistics statistics = decoder.getChunkStatistics(rowGroup);
    List<Value> bounds = decoder.decodeBounds(statistics);
    Set<Defect> defects = EnumSet.noneOf(Defect.class);
    long nanCount = decoder.getNanCount(statistics);
    boolean boundsExcludeNan =
        statistics.isSetMax_value() && footer.getWriter().omitsBoundsWithNan();
    if (!bounds.isEmpty() && (nanCount > 0 || (nanCount < 0 && !boundsExcludeNan))) {
      defects.add(Defect.NAN_OUTSIDE_BOUNDS);
    }
    if (DictionaryPruning.allowsPruningByValue(leaf.getChunkMetadata(rowGroup))
        && (bounds.isEmpty()
            || (bounds.get(0).compareTo(ZERO) <= 0 && bounds.get(1).compareTo(ZERO) >= 0))) {
      defects.add(Defect.NEGATIVE_ZERO);
    }
    return defects;
  }
}
