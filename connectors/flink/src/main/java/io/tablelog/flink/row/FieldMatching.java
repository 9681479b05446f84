package io.tablelog.flink.row;

import static com.google.common.base.Preconditions.checkArgument;

import io.tablelog.core.schema.Field;
import java.util.Collection;
import java.util.List;
import java.util.function.ObjIntConsumer;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** Assigns the fields of a Flink row, or of its type, to the fields of a table or struct. */
public final class FieldMatching {
  private static final Pattern DEFAULT_NAME = Pattern.compile("[fF][0-9]+");

  private FieldMatching() {}

  /**
   * Calls {@code consumer} with each of {@code names} and the index of its field.
   *
   * @throws IllegalArgumentException if a name has no field, or if two names have the same one
   */
  public static void matchNames(
      List<Field> fields, Collection<String> names, ObjIntConsumer<String> consumer) {
    boolean[] isMatched = new boolean[fields.size()];
    int index = -1;
    for (String name : names) {
      index = findIndex(fields, name, index + 1);
      checkArgument(
          !isMatched[index], "A row has two fields named '%s' that differ only in case", name);
      isMatched[index] = true;
      consumer.accept(name, index);
    }
  }

  static void checkFieldCount(List<Field> fields, int fieldCount) {
    checkArgument(
        fieldCount == fields.size(), "A row has %s fields; expected %s", fieldCount, fields);
  }

  /**
   * Returns whether {@code names} are Flink's defaults, and no such name contradicts its position
   * in {@code fields}.
   */
  static boolean isPositional(List<Field> fields, Collection<String> names) {
    return areDefaultNames(names)
        && Field.findByName(fields, "f0").isEmpty()
        && IntStream.range(0, fields.size())
            .noneMatch(index -> hasOtherDefaultName(fields.get(index), index));
  }

  private static boolean hasOtherDefaultName(Field field, int index) {
    return DEFAULT_NAME.matcher(field.name()).matches()
        && !field.name().equalsIgnoreCase("f" + index);
  }

  /** Types.ROW names the fields of positional rows f0, f1 and so on. */
  private static boolean areDefaultNames(Collection<String> names) {
    int index = 0;
    for (String name : names) {
      if (!name.startsWith("f") || !name.equals("f" + index++)) {
        return false;
      }
    }
    return index > 0;
  }

  /** Searches from {@code firstIndex}, which succeeds at once when a row has the table's order. */
  private static int findIndex(List<Field> fields, String name, int firstIndex) {
    for (int step = 0; step < fields.size(); step++) {
      int index = (firstIndex + step) % fields.size();
      if (fields.get(index).name().equalsIgnoreCase(name)) {
        return index;
      }
    }
    throw new IllegalArgumentException(
        "A row has the unknown field '%s'; expected %s".formatted(name, fields));
  }
}
