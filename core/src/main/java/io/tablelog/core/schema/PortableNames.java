package io.tablelog.core.schema;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;

/** The rules under which every engine can name each field. Stored schemas may predate them. */
public final class PortableNames {
  private static final Pattern RESERVED_NAME =
      Pattern.compile(
          "(?i)__tablelog_.*|__duckdb_field_id|__row_(operation|id|from_source|from_target)");

  private PortableNames() {}

  /**
   * Throws {@link IllegalArgumentException} if two fields have one dotted path, such as a column
   * {@code "a.b"} and member {@code b} of a struct {@code a}.
   */
  public static void checkDistinctPaths(Schema schema) {
    checkNoViolations(describeAmbiguousPaths(schema));
  }

  static void checkSchema(Schema schema) {
    checkNoViolations(describeViolations(schema));
  }

  /** Refuses only new violations, so that a table that has some can be repaired step by step. */
  static void checkChange(Schema previous, Schema next) {
    List<String> violations = describeViolations(next);
    violations.removeAll(describeViolations(previous));
    checkNoViolations(violations);
  }

  private static void checkNoViolations(List<String> violations) {
    checkArgument(violations.isEmpty(), "%s", String.join(". ", violations));
  }

  private static List<String> describeViolations(Schema schema) {
    List<String> violations = describeAmbiguousPaths(schema);
    violations.addAll(describeReservedNames(schema));
    return violations;
  }

  private static List<String> describeReservedNames(Schema schema) {
    List<String> violations = new ArrayList<>();
    for (Field field : schema.getFieldsById().values()) {
      if (RESERVED_NAME.matcher(field.name()).matches()) {
        violations.add(
            "The field name '%s' is reserved for an engine's own use; rename it"
                .formatted(field.name()));
      }
    }
    return violations;
  }

  private static List<String> describeAmbiguousPaths(Schema schema) {
    Set<String> paths = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    List<String> violations = new ArrayList<>();
    for (int fieldId : schema.getFieldsById().keySet()) {
      String path = formatPath(schema, fieldId);
      if (!paths.add(path)) {
        violations.add(
            "Two fields have the path '%s', which Iceberg readers cannot distinguish; rename one"
                .formatted(path));
      }
    }
    return violations;
  }

  private static String formatPath(Schema schema, int fieldId) {
    int parentId = schema.getParentId(fieldId);
    String name = schema.getField(fieldId).name();
    return parentId == Schema.ROOT_ID ? name : formatPath(schema, parentId) + "." + name;
  }
}
