package io.tablelog.core.schema;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.Serializable;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** A column, or a child of a nested type. Data files refer to it by {@code id}, never by name. */
public record Field(int id, String name, Type type, boolean nullable) implements Serializable {
  private static final Pattern UNQUOTED_NAME = Pattern.compile("[A-Za-z_][A-Za-z0-9_]*");

  public Field {
    checkArgument(
        !name.isEmpty() && name.chars().noneMatch(Character::isISOControl),
        "Field name '%s' is empty or contains a control character",
        name);
    Utf8Text.checkEncodable("A field name", name);
  }

  public Field withName(String newName) {
    return new Field(id, newName, type, nullable);
  }

  public Field withType(Type newType) {
    return new Field(id, name, newType, nullable);
  }

  /** Finds the field called {@code name}, ignoring letter case. */
  public static Optional<Field> findByName(List<Field> fields, String name) {
    return fields.stream().filter(field -> field.name.equalsIgnoreCase(name)).findFirst();
  }

  static List<Field> copySiblings(List<Field> fields) {
    checkArgument(!fields.isEmpty(), "A schema or struct requires at least one field");
    Set<String> names = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    for (Field field : fields) {
      checkArgument(
          names.add(field.name), "Duplicate field name '%s' (names ignore case)", field.name);
    }
    return List.copyOf(fields);
  }

  static String formatFields(List<Field> fields) {
    return fields.stream().map(Field::toString).collect(Collectors.joining(", "));
  }

  String formatType() {
    return nullable ? type.toString() : type + " not null";
  }

  @Override
  public String toString() {
    boolean unquoted = UNQUOTED_NAME.matcher(name).matches();
    return (unquoted ? name : '"' + name.replace("\"", "\"\"") + '"') + " " + formatType();
  }
}
