package io.tablelog.data.engine;

import static java.util.Objects.requireNonNull;

import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The type of a value in an input file or in a query result.
 *
 * @param name DuckDB's name of a scalar or tuple type, or one of the constants here
 * @param children the members of a struct, the element of a list, or a map's key and value
 */
public record ValueType(String name, Map<String, ValueType> children) {
  public static final String STRUCT = "struct";
  public static final String LIST = "list";
  public static final String MAP = "map";
  private static final String TUPLE_PREFIX = "TUPLE(";

  /**
   * A Parquet INT96 timestamp, read in two parts so that neither its range nor its nanoseconds are
   * lost.
   */
  public static final String INT96 = "STRUCT(date DATE, \"time\" TIME_NS)";

  /** Resolves a DuckDB type name, having DuckDB take nested types apart. */
  public static ValueType parseName(Session session, String typeName) {
    if (typeName.endsWith("]")) {
      return new ValueType(
          LIST,
          Map.of("element", parseName(session, typeName.substring(0, typeName.lastIndexOf('[')))));
    }
    boolean tuple = typeName.startsWith(TUPLE_PREFIX);
    boolean struct = tuple || typeName.startsWith("STRUCT(");
    if (typeName.equals(INT96) || (!struct && !typeName.startsWith("MAP("))) {
      return new ValueType(typeName, Map.of());
    }
    Map<String, ValueType> children = new LinkedHashMap<>();
    session
        .describeQuery(
            "SELECT unnest(%s) FROM (SELECT CAST(NULL AS %s) AS v)"
                .formatted(struct ? "v" : "map_entries(v)[1]", typeName))
        .forEach((name, childType) -> children.put(name, parseName(session, childType)));
    return new ValueType(tuple ? typeName : struct ? STRUCT : MAP, children);
  }

  /** Returns whether this is a struct whose members have positions and no names. */
  public boolean isTuple() {
    return name.startsWith(TUPLE_PREFIX);
  }

  /** Returns the name that {@link #parseName} resolves to this type. */
  public String formatName() {
    return switch (name) {
      case LIST -> getChild("element").formatName() + "[]";
      case MAP -> "MAP(" + Sql.joinItems(children.values(), ValueType::formatName) + ")";
      case STRUCT ->
          "STRUCT(%s)"
              .formatted(
                  Sql.joinItems(
                      children.keySet(),
                      key -> Sql.quoteName(key) + " " + getChild(key).formatName()));
      default -> name;
    };
  }

  public ValueType getChild(String childName) {
    return requireNonNull(children.get(childName));
  }
}
