package io.tablelog.data.engine;

import static com.google.common.base.Preconditions.checkArgument;

import io.tablelog.core.schema.DecimalType;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.ListType;
import io.tablelog.core.schema.MapType;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.Schema;
import io.tablelog.core.schema.StructType;
import io.tablelog.core.schema.Type;
import java.io.File;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Writes names, text and types in DuckDB's syntax. */
public final class Sql {
  private static final Pattern WILDCARD = Pattern.compile("[*?\\[]");

  private Sql() {}

  /**
   * Returns the column at {@code index} of {@link #formatPositionalNames}. One of {@code
   * misleadingIndexes} passes through a lambda, which hides its Parquet bounds from the optimizer.
   *
   * <p>A struct passes through a barrier. DuckDB 2.0.0 would push the extraction of a member into
   * the scan, where it can filter by the statistics of another member, and casts deleted rows.
   */
  public static String formatParquetColumn(
      int index, boolean isStruct, Set<Integer> misleadingIndexes) {
    String column = isStruct ? "__internal_barrier(c" + index + ")" : "c" + index;
    return misleadingIndexes.contains(index)
        ? "list_transform([" + column + "], lambda hidden: hidden)[1]"
        : column;
  }

  public static String quoteName(String name) {
    return '"' + name.replace("\"", "\"\"") + '"';
  }

  public static String quoteText(String text) {
    String quoted = "'" + text.replace("'", "''") + "'";
    return text.indexOf('\0') < 0 ? quoted : "(" + quoted.replace("\0", "' || chr(0) || '") + ")";
  }

  /** Returns a list of exactly these files: DuckDB would expand wildcards in their names. */
  public static String formatPaths(Collection<Path> paths) {
    return "[" + joinItems(paths, Sql::formatPath) + "]";
  }

  /** In a pattern, DuckDB takes a backslash for a directory separator on every platform. */
  public static boolean canFormatPath(Path path) {
    String text = path.toAbsolutePath().toString().replace(File.separatorChar, '/');
    return text.indexOf('\\') < 0 || !WILDCARD.matcher(text).find();
  }

  private static String formatPath(Path path) {
    checkArgument(
        canFormatPath(path),
        "The path %s has both a backslash and one of '*', '?' and '['; rename the file",
        path);
    return quoteText(WILDCARD.matcher(path.toAbsolutePath().toString()).replaceAll("[$0]"));
  }

  public static <T> String joinItems(Collection<T> items, Function<T, String> formatter) {
    return items.stream().map(formatter).collect(Collectors.joining(", "));
  }

  public static String joinNames(List<Field> fields) {
    return joinItems(fields, field -> quoteName(field.name()));
  }

  /** Returns the column names c0, c1, ..., which cannot collide with each other. */
  public static String formatPositionalNames(int count) {
    return joinItems(IntStream.range(0, count).boxed().toList(), index -> "c" + index);
  }

  /** Returns a query with the columns of {@code schema} and no rows. */
  public static String selectNoRows(Schema schema) {
    return selectNoRows(schema.getFields());
  }

  public static String selectNoRows(List<Field> columns) {
    return "SELECT %s WHERE false"
        .formatted(
            joinItems(
                columns, field -> formatNull(field.type()) + " AS " + quoteName(field.name())));
  }

  /** Combines queries in a balanced tree, because the parser limits nesting. */
  public static String unionQueries(List<String> queries) {
    int middle = queries.size() / 2;
    return middle == 0
        ? queries.get(0)
        : "(%s) UNION ALL (%s)"
            .formatted(
                unionQueries(queries.subList(0, middle)),
                unionQueries(queries.subList(middle, queries.size())));
  }

  public static String formatNull(Type type) {
    return formatCast("NULL", type);
  }

  public static String formatCast(String expression, Type type) {
    return "CAST(" + expression + " AS " + formatType(type) + ")";
  }

  /** Reads a TIMESTAMP as UTC, without the calendar arithmetic that makes a cast slow. */
  public static String assumeUtc(String expression) {
    return "make_timestamptz(epoch_us(" + expression + "))";
  }

  /**
   * Returns the name that DuckDB's {@code typeof} gives a scalar, or the syntax of a nested type.
   */
  public static String formatType(Type type) {
    return formatType(type, Sql::formatScalarType);
  }

  /** Returns the name of {@code type}, with each scalar in it named by {@code formatScalar}. */
  public static String formatType(Type type, Function<Type, String> formatScalar) {
    if (type instanceof ListType list) {
      return formatType(list.element().type(), formatScalar) + "[]";
    }
    if (type instanceof MapType) {
      return "MAP("
          + joinItems(type.getChildren(), child -> formatType(child.type(), formatScalar))
          + ")";
    }
    if (type instanceof StructType) {
      return "STRUCT("
          + joinItems(
              type.getChildren(),
              child -> quoteName(child.name()) + " " + formatType(child.type(), formatScalar))
          + ")";
    }
    return formatScalar.apply(type);
  }

  private static String formatScalarType(Type type) {
    if (type instanceof DecimalType decimal) {
      return "DECIMAL(" + decimal.precision() + "," + decimal.scale() + ")";
    }
    return switch ((PrimitiveType) type) {
      case BOOLEAN, BIGINT, FLOAT, DOUBLE, DATE -> ((PrimitiveType) type).name();
      case INT -> "INTEGER";
      case STRING -> "VARCHAR";
      case BINARY -> "BLOB";
      case TIMESTAMP -> "TIMESTAMP WITH TIME ZONE";
      case TIMESTAMP_NTZ -> "TIMESTAMP";
    };
  }

  /** Returns whether DuckDB's {@code typeName} is an integer or a decimal. */
  public static boolean isExactNumber(String typeName) {
    return typeName.matches("U?(TINYINT|SMALLINT|INTEGER|BIGINT|HUGEINT)|DECIMAL\\([0-9,]+\\)");
  }

  public static boolean isFloatingPoint(String typeName) {
    return typeName.equals("FLOAT") || typeName.equals("DOUBLE");
  }

  /**
   * Converts a floating-point {@code value} to the widest decimal with {@code scale}, or to NULL if
   * it is out of range. An integer is exact, and a fraction is rounded from its shortest decimal
   * form. DuckDB's cast multiplies in floating point, which changes digits.
   */
  public static String formatWidestDecimal(String value, int scale) {
    return "TRY_CAST(CASE WHEN %1$s = trunc(%1$s) THEN CAST(TRY_CAST(%1$s AS HUGEINT) AS VARCHAR) ELSE CAST(%1$s AS VARCHAR) END AS %2$s)"
        .formatted(value, formatType(new DecimalType(DecimalType.MAX_PRECISION, scale)));
  }
}
