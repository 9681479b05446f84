package io.tablelog.data.input;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tablelog.core.schema.Field;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Matches the names in an input with the columns of a table or the members of a struct. */
public final class FieldIndex {
  private static final int MAX_LISTED_LENGTH = 500;

  private final List<Field> fields;
  private final Map<String, Integer> exactIndexes = new HashMap<>();
  private final Map<String, Integer> foldedIndexes = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

  public FieldIndex(List<Field> fields) {
    this.fields = fields;
    fields.forEach(field -> exactIndexes.put(field.name(), exactIndexes.size()));
    foldedIndexes.putAll(exactIndexes);
  }

  /** Ignores letter case, and surrounding whitespace that the field's name does not have. */
  @Nullable Integer findIndex(String name) {
    Integer index = exactIndexes.get(name);
    return index != null
        ? index
        : foldedIndexes.get(foldedIndexes.containsKey(name) ? name : name.strip());
  }

  /**
   * Returns the index of the field that each of {@code names} denotes.
   *
   * @throws IllegalArgumentException if a name is unknown, or two denote one field
   */
  public int[] getIndexes(Collection<?> names) {
    int[] result = new int[names.size()];
    boolean[] matched = new boolean[fields.size()];
    int count = 0;
    for (Object name : names) {
      Integer index = findIndex(String.valueOf(name));
      if (index == null) {
        throw new IllegalArgumentException(
            "the table has no column %s; expected one of %s"
                .formatted(
                    InvalidValueException.quoteValue(name),
                    Ascii.truncate(
                        Lists.transform(fields, Field::name).toString(),
                        MAX_LISTED_LENGTH,
                        "...")));
      }
      checkArgument(!matched[index], "column '%s' occurs twice", name);
      matched[index] = true;
      result[count++] = index;
    }
    return result;
  }

  /**
   * Returns the columns at {@code indexes}, which must include each that is not nullable, unless
   * {@code allowsOmissions} is set.
   */
  @CanIgnoreReturnValue
  public Input.Columns requireColumns(int[] indexes, boolean allowsOmissions) {
    Input.Columns columns =
        new Input.Columns(Arrays.stream(indexes).mapToObj(fields::get).toList());
    for (Field field : fields) {
      checkArgument(
          allowsOmissions || field.nullable() || columns.present().contains(field),
          "required column '%s' is missing",
          field.name());
    }
    return columns;
  }

  /**
   * Returns an element for each field: {@code values} at their {@code indexes}, and null elsewhere.
   */
  @Nullable Object[] arrangeValues(int[] indexes, Collection<?> values) {
    @Nullable Object[] arranged = new Object[fields.size()];
    int position = 0;
    for (Object value : values) {
      arranged[indexes[position++]] = value;
    }
    return arranged;
  }
}
