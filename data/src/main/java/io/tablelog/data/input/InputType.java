package io.tablelog.data.input;

import static java.util.Objects.requireNonNull;

import io.tablelog.data.engine.Session;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The type of an input value.
 *
 * @param name DuckDB's name of a scalar type, or one of the constants here
 * @param children the members of a struct, the element of a list, or a map's key and value
 */
record InputType(String name, Map<String, InputType> children) {
  static final String STRUCT = "struct";
  static final String LIST = "list";
  static final String MAP = "map";

  /** A CSV field or a JSON string: the text of a value of any type. */
  static final InputType TEXT = new InputType("text", Map.of());

  /** A value in a JSON Lines file. */
  static final InputType JSON = new InputType("json", Map.of());

  /**
   * A Parquet INT96 timestamp, read in two parts so that neither its range nor its nanoseconds are
   * lost.
   */
  static final String INT96 = "STRUCT(date DATE, \"time\" TIME_NS)";

  /** Resolves a DuckDB type name, having DuckDB take nested types apart. */
  static InputType parseName(Session session, String typeName) {
    if (typeName.endsWith("]")) {
      return new InputType(
          LIST,
          Map.of("element", parseName(session, typeName.substring(0, typeName.lastIndexOf('[')))));
    }
    boolean struct = typeName.startsWith("STRUCT(");
    if (typeName.equals(INT96) || (!struct && !typeName.startsWith("MAP("))) {
      return new InputType(typeName, Map.of());
    }
    Map<String, InputType> children = new LinkedHashMap<>();
    session
        .describeQuery(
            "SELECT unnest(%s) FROM (SELECT CAST(NULL AS %s) AS v)"
                .formatted(struct ? "v" : "map_entries(v)[1]", typeName))
        .forEach((name, childType) -> children.put(name, parseName(session, childType)));
    return new InputType(struct ? STRUCT : MAP, children);
  }

  InputType getChild(String childName) {
    return requireNonNull(children.get(childName));
  }
}
