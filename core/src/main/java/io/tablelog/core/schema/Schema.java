package io.tablelog.core.schema;

import static com.google.common.base.Preconditions.checkArgument;

import java.io.Serializable;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** The ordered columns of a table. Every field, nested or not, has a distinct positive id. */
public final class Schema implements Serializable {
  /** The limit on nesting, which keeps recursive decoders within their stack. */
  public static final int MAX_DEPTH = 32;

  /** The parent id of a top-level field. */
  public static final int ROOT_ID = 0;

  private static final long serialVersionUID = 1;

  private final List<Field> fields;
  private final NavigableMap<Integer, Field> fieldsById = new TreeMap<>();
  private final NavigableMap<Integer, Integer> parentIds = new TreeMap<>();

  public Schema(List<Field> fields) {
    this.fields = Field.copySiblings(fields);
    indexFields(this.fields, ROOT_ID, 1);
  }

  /**
   * Parses columns such as {@code id bigint not null, tags list<string>, "unit price" decimal(9,
   * 2), address struct<city string, zip int>}, and numbers the fields from 1.
   *
   * @throws IllegalArgumentException if {@code text} is not a valid schema
   */
  public static Schema parseText(String text) {
    return createWithNewIds(new SchemaParser(text).parseCompleteFields());
  }

  /** Creates a schema that ignores the ids in {@code fields} and numbers them from 1. */
  public static Schema createWithNewIds(List<Field> fields) {
    int[] lastId = {0};
    return new Schema(assignIds(fields, () -> ++lastId[0]));
  }

  /** Numbers siblings before their children, so that top-level columns have ids 1 to n. */
  static List<Field> assignIds(List<Field> fields, IntSupplier idSupplier) {
    List<Field> result = new ArrayList<>();
    for (Field field : fields) {
      result.add(new Field(idSupplier.getAsInt(), field.name(), field.type(), field.nullable()));
    }
    result.replaceAll(
        field ->
            field.withType(
                field.type().withChildren(assignIds(field.type().getChildren(), idSupplier))));
    return result;
  }

  private void indexFields(List<Field> siblings, int parentId, int depth) {
    for (Field field : siblings) {
      checkArgument(depth <= MAX_DEPTH, "Types are nested deeper than %s levels", MAX_DEPTH);
      checkArgument(
          field.id() > 0 && fieldsById.put(field.id(), field) == null,
          "Field '%s' has id=%s, which is not positive or not unique",
          field.name(),
          field.id());
      parentIds.put(field.id(), parentId);
      indexFields(field.type().getChildren(), field.id(), depth + 1);
    }
  }

  /** Returns the top-level columns. */
  public List<Field> getFields() {
    return fields;
  }

  /** Returns the fields at every depth, ordered by id. */
  public NavigableMap<Integer, Field> getFieldsById() {
    return Collections.unmodifiableNavigableMap(fieldsById);
  }

  /** Finds a field at any depth. */
  public Optional<Field> findField(int fieldId) {
    return Optional.ofNullable(fieldsById.get(fieldId));
  }

  /** Finds a top-level column, ignoring letter case. */
  public Optional<Field> findField(String name) {
    return Field.findByName(fields, name);
  }

  /** Returns a field at any depth, or throws {@link IllegalArgumentException}. */
  public Field getField(int fieldId) {
    return findField(fieldId)
        .orElseThrow(() -> new IllegalArgumentException("No field has id=" + fieldId));
  }

  /** Returns a top-level column, or throws {@link IllegalArgumentException}. */
  public Field getField(String name) {
    return findField(name)
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "Unknown column '%s'; the columns are %s"
                        .formatted(name, fields.stream().map(Field::name).toList())));
  }

  /** Returns the id of the field that contains {@code fieldId}, or {@link #ROOT_ID}. */
  public int getParentId(int fieldId) {
    return parentIds.getOrDefault(fieldId, ROOT_ID);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof Schema schema && fields.equals(schema.fields);
  }

  @Override
  public int hashCode() {
    return fields.hashCode();
  }

  @Override
  public String toString() {
    return Field.formatFields(fields);
  }
}
