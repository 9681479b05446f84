package io.tablelog.data.sql;

import static com.google.common.base.Preconditions.checkArgument;

import io.tablelog.core.schema.DecimalType;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.ListType;
import io.tablelog.core.schema.MapType;
import io.tablelog.core.schema.StructType;
import io.tablelog.core.schema.Type;
import io.tablelog.data.engine.Sql;
import io.tablelog.data.engine.ValueType;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Writes the cast of an assigned value to its column's type. DuckDB's cast alone would discard
 * unknown struct members, and change the digits of a floating-point number that becomes a decimal.
 */
final class AssignmentCasts {
  private AssignmentCasts() {}

  /**
   * Throws {@link IllegalArgumentException} if {@code source} has a member that {@code field}
   * lacks.
   */
  static String formatCast(String value, ValueType source, Field field, String path) {
    return Sql.formatCast(convertValue(value, source, field, path), field.type());
  }

  private static String convertValue(String value, ValueType source, Field field, String path) {
    Type type = field.type();
    String item = "e" + field.id();
    checkArgument(
        !type.isNested() || !source.name().equals("VARIANT"),
        "a VARIANT may have members that column '%s' lacks; cast it to JSON",
        path);
    if (type instanceof DecimalType decimal && Sql.isFloatingPoint(source.name())) {
      // The second argument is evaluated only to raise the error for a value out of range.
      return "coalesce(%s, %s)"
          .formatted(Sql.formatWidestDecimal(value, decimal.scale()), Sql.formatCast(value, type));
    }
    if (source.name().matches("VARCHAR|JSON|VARIANT")) {
      return AssignedTexts.addTimeChecks(value, source, field, path);
    }
    if (type instanceof ListType list && source.name().equals(ValueType.LIST)) {
      return "list_transform(%s, lambda %s: %s)"
          .formatted(
              value, item, castChild(item, source.getChild("element"), list.element(), path));
    }
    if (type instanceof MapType map && source.name().equals(ValueType.MAP)) {
      return "map_from_entries(list_transform(map_entries(%s), lambda %s: struct_pack(k := %s, v := %s)))"
          .formatted(
              value,
              item,
              castChild(item + "['key']", source.getChild("key"), map.key(), path),
              castChild(item + "['value']", source.getChild("value"), map.value(), path));
    }
    boolean hasMembers =
        source.isTuple()
            ? type instanceof StructType
            : source.name().equals(ValueType.STRUCT)
                && (type instanceof StructType || type instanceof MapType);
    return hasMembers ? convertMembers(value, source, type, path) : value;
  }

  /**
   * Converts the members of a struct or a tuple, which become those of a struct or a map's entries.
   */
  private static String convertMembers(String value, ValueType source, Type type, String path) {
    List<Field> targets = type.getChildren();
    checkArgument(
        !source.isTuple() || source.children().size() == targets.size(),
        "the value of '%s' has %s members, expected %s",
        path,
        source.children().size(),
        targets.size());
    List<String> members = new ArrayList<>();
    source
        .children()
        .forEach(
            (sourceName, childType) -> {
              String name = source.isTuple() ? targets.get(members.size()).name() : sourceName;
              Optional<Field> target =
                  type instanceof MapType map
                      ? Optional.of(map.value())
                      : Field.findByName(targets, name);
              checkArgument(target.isPresent(), "the table has no column '%s.%s'", path, name);
              String member = "struct_extract_at(%s, %s)".formatted(value, members.size() + 1);
              members.add(
                  Sql.quoteName(type instanceof MapType ? name : target.get().name())
                      + " := "
                      + castChild(member, childType, target.get(), path));
            });
    return "CASE WHEN %s IS NOT NULL THEN struct_pack(%s) END"
        .formatted(value, String.join(", ", members));
  }

  private static String castChild(String value, ValueType source, Field child, String parentPath) {
    return formatCast(value, source, child, parentPath + "." + child.name());
  }
}
