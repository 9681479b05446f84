package io.tablelog.data.input;

import static com.google.common.base.Preconditions.checkArgument;
import static io.tablelog.data.engine.Sql.quoteName;
import static io.tablelog.data.engine.Sql.quoteText;
import static io.tablelog.data.input.ScalarConversions.keepIf;

import com.google.common.collect.Lists;
import io.tablelog.core.schema.DecimalType;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.ListType;
import io.tablelog.core.schema.MapType;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.StructType;
import io.tablelog.core.schema.Type;
import io.tablelog.data.engine.Sql;
import io.tablelog.data.engine.ValueType;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/** Writes expressions that convert an input value to a field's type, or raise an error. */
final class ValueConverter {
  private static final int MAX_QUOTED_LENGTH = 80;

  private final InputOptions options;
  private final String rowNumber;

  /** {@code rowNumber} is the expression that error messages give as the row. */
  ValueConverter(InputOptions options, String rowNumber) {
    this.options = options;
    this.rowNumber = rowNumber;
  }

  /** Returns an expression that raises an error with the row number and {@code message}. */
  String raiseError(String message, String... moreExpressions) {
    return "error(concat('row ', %s, %s))"
        .formatted(rowNumber, String.join(", ", Lists.asList(quoteText(message), moreExpressions)));
  }

  String convertField(String value, ValueType source, Field field, String path) {
    Type type = field.type();
    String converted = Sql.formatCast(convertOrNull(value, source, field, path), type);
    String present = formatPresence(value, source, type);
    String invalid =
        raiseError(
            ", column '" + path + "': ",
            "left(%s, %s)"
                .formatted(
                    source.equals(ValueType.TEXT)
                        ? "'''' || " + value + " || ''''"
                        : "CAST(" + value + " AS VARCHAR)",
                    MAX_QUOTED_LENGTH),
            quoteText(describeMismatch(source, type)));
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
    return "coalesce(%s, CASE WHEN %s THEN %s ELSE %s END)"
        .formatted(converted, present, invalid, missing);
  }

  private static String formatPresence(String value, ValueType source, Type type) {
    if (source.equals(ValueType.JSON)) {
      return "CAST(" + value + " AS VARCHAR) <> 'null'";
    }
    return source.equals(ValueType.TEXT) && type != PrimitiveType.STRING
        ? "trim(" + value + ") <> ''"
        : value + " IS NOT NULL";
  }

  private String describeMismatch(ValueType source, Type type) {
    boolean textual = source.equals(ValueType.TEXT) || source.equals(ValueType.JSON);
    String message =
        (textual ? "" : " (" + source.name() + ")")
            + " cannot be stored as "
            + type
            + " without change";
    boolean timestamp = type == PrimitiveType.TIMESTAMP || type == PrimitiveType.TIMESTAMP_NTZ;
    String format =
        type == PrimitiveType.DATE
            ? options.dateFormat()
            : timestamp ? options.timestampFormat() : "";
    if (textual && !format.isEmpty()) {
      return message
          + "; expected the strptime format '"
          + format
          + "'"
          + (format.contains("%Z") ? ", with UTC or a name such as Europe/London for %Z" : "");
    }
    if (textual && type == PrimitiveType.DATE) {
      return message + "; expected YYYY-MM-DD, unless a date format is set";
    }
    if (textual && timestamp) {
      return message
          + "; expected YYYY-MM-DD hh:mm:ss[.ffffff]"
          + (type == PrimitiveType.TIMESTAMP ? "[+hh:mm]" : "")
          + ", unless a timestamp format is set";
    }
    boolean fractional = type.isFloatingPoint() || type instanceof DecimalType;
    return source.equals(ValueType.TEXT) && fractional
        ? message + "; expected no digit grouping, and a decimal point unless decimal comma is set"
        : message;
  }

  private String convertOrNull(String value, ValueType source, Field field, String path) {
    Type type = field.type();
    if (source.equals(ValueType.JSON)) {
      return type.isNested()
          ? convertJsonContainer(value, field, path)
          : convertJsonScalar(value, type);
    }
    if (source.equals(ValueType.TEXT) && type.isNested()) {
      return convertJsonContainer(
          keepIf("json_valid(" + value + ")", JsonSyntax.quoteLongNumbers(value, List.of(field))),
          field,
          path);
    }
    boolean keepsSpaces = type == PrimitiveType.STRING || type == PrimitiveType.BINARY;
    if (source.equals(ValueType.TEXT)
        || (source.name().equals("VARCHAR") && !keepsSpaces && !type.isNested())) {
      String parsed = ScalarConversions.parseText(value, type, options);
      // Trimming copies the text, so it is done only for the values that need it.
      return keepsSpaces
          ? parsed
          : "coalesce(%s, %s)"
              .formatted(parsed, ScalarConversions.parseText("trim(" + value + ")", type, options));
    }
    return type.isNested()
        ? convertContainer(value, source, field, path)
        : ScalarConversions.convertValue(value, source.name(), type);
  }

  private String convertJsonScalar(String json, Type type) {
    String parsed =
        ScalarConversions.parseText("json_extract_string(" + json + ", '$')", type, options);
    boolean needsString = type == PrimitiveType.STRING || type == PrimitiveType.BINARY;
    return needsString ? keepIf("starts_with(" + json + ", '\"')", parsed) : parsed;
  }

  private String convertJsonContainer(String json, Field field, String path) {
    // Naming the value keeps the size of the expression linear in the depth of the type.
    String value = "v" + field.id();
    String item = "e" + field.id();
    String keys = "json_keys(" + value + ")";
    String members = "json_extract(" + value + ", '$.*')";
    String valid =
        "json_type(%s) = '%s'"
            .formatted(value, field.type() instanceof ListType ? "ARRAY" : "OBJECT");
    String converted;
    if (field.type() instanceof ListType list) {
      converted =
          transformList(
              "json_extract(" + value + ", '$[*]')",
              item,
              convertChild(item, ValueType.JSON, list.element(), path));
    } else if (field.type() instanceof MapType map) {
      converted =
          "map(%s, %s)"
              .formatted(
                  transformList(keys, item, convertChild(item, ValueType.TEXT, map.key(), path)),
                  transformList(
                      members, item, convertChild(item, ValueType.JSON, map.value(), path)));
    } else {
      String lowerKeys = transformList(keys, item, "lower(" + item + ")");
      List<Field> children = field.type().getChildren();
      valid +=
          " AND len(list_intersect(%s, [%s])) = len(%s)"
              .formatted(
                  lowerKeys,
                  Sql.joinItems(children, child -> "lower(" + quoteText(child.name()) + ")"),
                  keys);
      converted =
          packStruct(
              children,
              child ->
                  convertChild(
                      "%s[list_position(%s, lower(%s))]"
                          .formatted(members, lowerKeys, quoteText(child.name())),
                      ValueType.JSON,
                      child,
                      path));
    }
    return transformList("[" + json + "]", value, keepIf(valid, converted)) + "[1]";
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
    if (!(field.type() instanceof StructType struct) || !source.name().equals(ValueType.STRUCT)) {
      return "NULL";
    }
    Map<Field, String> sourceNames = new HashMap<>();
    for (String name : source.children().keySet()) {
      Optional<Field> member = Field.findByName(struct.fields(), name);
      checkArgument(member.isPresent(), "the table has no column '%s.%s'", path, name);
      sourceNames.put(member.get(), name);
    }
    return keepIf(
        value + " IS NOT NULL",
        packStruct(
            struct.fields(),
            member -> {
              String name = sourceNames.get(member);
              return name == null
                  ? convertChild("CAST(NULL AS JSON)", ValueType.JSON, member, path)
                  : convertChild(
                      "struct_extract(%s, %s)".formatted(value, quoteText(name)),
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
