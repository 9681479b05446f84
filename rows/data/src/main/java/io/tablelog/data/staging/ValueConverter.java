package io.tablelog.data.staging;

import static com.google.common.base.Preconditions.checkArgument;
import static io.tablelog.data.engine.Sql.quoteName;
import static io.tablelog.data.engine.Sql.quoteText;
import static io.tablelog.data.staging.ScalarConversions.keepIf;

import com.google.common.collect.Lists;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.ListType;
import io.tablelog.core.schema.MapType;
import io.tablelog.core.schema.StructType;
import io.tablelog.core.schema.Type;
import io.tablelog.data.engine.Sql;
import io.tablelog.data.engine.ValueType;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/** Writes expressions that convert a typed value to a field's type, or raise an error. */
public final class ValueConverter {
  private static final int MAX_QUOTED_LENGTH = 80;
  private static final ValueType ABSENT_MEMBER = new ValueType("INTEGER", Map.of());

  private final String location;
  private final String remedy;
  private final boolean allowsOmissions;

  /**
   * Creates a converter.
   *
   * @param location the SQL expression with which each error message starts
   * @param remedy the text that ends the message about a value that would change
   */
  public ValueConverter(String location, String remedy, boolean allowsOmissions) {
    this.location = location;
    this.remedy = remedy;
    this.allowsOmissions = allowsOmissions;
  }

  /** Returns an expression that raises an error with the location and {@code message}. */
  private String raiseError(String message, String... moreExpressions) {
    return "error(concat(%s, %s))"
        .formatted(location, String.join(", ", Lists.asList(quoteText(message), moreExpressions)));
  }

  public String convertField(String value, ValueType source, Field field, String path) {
    Type type = field.type();
    String converted = Sql.formatCast(convertOrNull(value, source, field, path), type);

    String invalid =
        raiseError(
            ", column '" + path + "': ",
            "left(CAST(%s AS VARCHAR), %s)".formatted(value, MAX_QUOTED_LENGTH),
            quoteText(
                " (%s) cannot be stored as %s without change%s"
                    .formatted(source.name(), type, remedy)));
    String missing =
        field.nullable()
            ? "NULL"
            : raiseError(
                ", column '" + path + "': the value is null, but the column is not nullable");
    if (field.nullable()
        && source.name().equals(Sql.formatType(type))
        && converted.equals(Sql.formatCast(value, type))) {
      return value;
    }
    // coalesce evaluates its second argument only for the rows in which the first is NULL.
    return "coalesce(%s, CASE WHEN %s IS NOT NULL THEN %s ELSE %s END)"
        .formatted(converted, value, invalid, missing);
  }

  private String convertOrNull(String value, ValueType source, Field field, String path) {
    return field.type().isNested()
        ? convertContainer(value, source, field, path)
        : ScalarConversions.convertValue(value, source.name(), field.type());
  }

  private String convertContainer(String value, ValueType source, Field field, String path) {
    String item = "e" + field.id();
    if (field.type() instanceof ListType list && source.name().equals(ValueType.LIST)) {
      return transformList(
          value, item, convertChild(item, source.getChild("element"), list.element(), path));
    }
    if (field.type() instanceof MapType map && source.name().equals(ValueType.MAP)) {
      String entry =
          "struct_pack(k := %s, v := %s)"
              .formatted(
                  convertChild(item + "['key']", source.getChild("key"), map.key(), path),
                  convertChild(item + "['value']", source.getChild("value"), map.value(), path));
      return "map_from_entries(" + transformList("map_entries(" + value + ")", item, entry) + ")";
    }
    if (!(field.type() instanceof StructType struct)
        || !(source.isTuple() || source.name().equals(ValueType.STRUCT))) {
      return "NULL";
    }
    List<String> names = List.copyOf(source.children().keySet());
    checkArgument(
        !source.isTuple() || names.size() == struct.fields().size(),
        "the value of '%s' has %s members, expected %s",
        path,
        names.size(),
        struct.fields().size());
    Map<Field, String> sourceNames = new HashMap<>();
    for (String name : names) {
      Optional<Field> member =
          source.isTuple()
              ? Optional.of(struct.fields().get(sourceNames.size()))
              : Field.findByName(struct.fields(), name);
      checkArgument(member.isPresent(), "the table has no column '%s.%s'", path, name);
      sourceNames.put(member.get(), name);
    }
    return keepIf(
        value + " IS NOT NULL",
        packStruct(
            struct.fields(),
            member -> {
              String name = sourceNames.get(member);
              if (name == null && allowsOmissions) {
                return Sql.formatNull(member.type());
              }
              return name == null
                  ? convertChild("CAST(NULL AS INTEGER)", ABSENT_MEMBER, member, path)
                  : convertChild(
                      "struct_extract(%s, %s)"
                          .formatted(
                              value, source.isTuple() ? names.indexOf(name) + 1 : quoteText(name)),
                      source.getChild(name),
                      member,
                      path);
            }));
  }

  private String convertChild(String value, ValueType source, Field child, String parentPath) {
    return convertField(value, source, child, parentPath + "." + child.name());
  }

  private static String transformList(String list, String variable, String body) {
    return "list_transform(%s, lambda %s: %s)".formatted(list, variable, body);
  }

  private static String packStruct(List<Field> members, Function<Field, String> converter) {
    return "struct_pack("
        + Sql.joinItems(
            members, member -> quoteName(member.name()) + " := " + converter.apply(member))
        + ")";
  }
}
