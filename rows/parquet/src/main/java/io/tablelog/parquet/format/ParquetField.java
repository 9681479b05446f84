package io.tablelog.parquet.format;

import static com.google.common.base.Preconditions.checkArgument;

import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.Schema;
import io.tablelog.core.schema.TableDefinition;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.FieldRepetitionType;
import org.apache.parquet.format.RowGroup;
import org.apache.parquet.format.SchemaElement;

/**
 * A field of a Parquet schema, with the standard and legacy encodings of lists and maps resolved.
 *
 * @param children a struct's members, a list's element, or a map's key and value
 * @param leafIndex for a scalar, the index of its column chunk in each row group
 */
public record ParquetField(
    SchemaElement element, Shape shape, List<ParquetField> children, int leafIndex) {
  /** The kinds of field. */
  public enum Shape {
    SCALAR,
    STRUCT,
    LIST,
    MAP
  }

  public String getName() {
    return element.getName();
  }

  public OptionalInt getFieldId() {
    return element.isSetField_id() ? OptionalInt.of(element.getField_id()) : OptionalInt.empty();
  }

  public boolean isNullable() {
    return element.getRepetition_type() == FieldRepetitionType.OPTIONAL;
  }

  /**
   * Returns the child of this struct that holds {@code field}, if the file has one.
   *
   * @param hasFieldIds {@link DataFile#hasFieldIds}: whether to match by id or by name mapping
   */
  public Optional<ParquetField> findChild(
      Field field, TableDefinition definition, boolean hasFieldIds) {
    if (hasFieldIds) {
      return children.stream()
          .filter(child -> child.getFieldId().orElse(0) == field.id())
          .findFirst();
    }
    List<String> names = definition.getImportedNames(field.id());
    return children.stream()
        .filter(child -> names.stream().anyMatch(child.getName()::equalsIgnoreCase))
        .findFirst();
  }

  /** Builds the root struct from a footer's depth-first list of elements. */
  static ParquetField parseSchema(List<SchemaElement> elements) {
    return resolveStruct(parseGroups(elements));
  }

  /** Builds the tree as it is stored, in which every group is a struct. */
  static ParquetField parseGroups(List<SchemaElement> elements) {
    return parseElement(elements.iterator(), new AtomicInteger(), 0);
  }

  private static ParquetField parseElement(
      Iterator<SchemaElement> elements, AtomicInteger leafCount, int depth) {
    checkArgument(elements.hasNext(), "the schema is truncated");
    checkArgument(depth <= 2 * Schema.MAX_DEPTH, "the schema is nested too deeply");
    SchemaElement element = elements.next();
    if (depth > 0 && element.getNum_children() == 0) {
      checkArgument(element.isSetType(), "field '%s' has no type", element.getName());
      return new ParquetField(element, Shape.SCALAR, List.of(), leafCount.getAndIncrement());
    }
    List<ParquetField> children = new ArrayList<>();
    for (int i = 0; i < element.getNum_children(); i++) {
      children.add(parseElement(elements, leafCount, depth + 1));
    }
    return new ParquetField(element, Shape.STRUCT, children, -1);
  }

  private static ParquetField resolveStruct(ParquetField group) {
    return group.withShape(
        Shape.STRUCT, group.children.stream().map(ParquetField::resolveMember).toList());
  }

  private static ParquetField resolveMember(ParquetField field) {
    // A repeated field without an annotated parent is a list of required elements.
    return field.isRepeated()
        ? field.withShape(Shape.LIST, List.of(resolveValue(field)))
        : resolveValue(field);
  }

  /** Applies the format's backward-compatibility rules for nested types. */
  private static ParquetField resolveValue(ParquetField field) {
    if (field.shape == Shape.SCALAR) {
      return field;
    }
    ParquetField repeated = field.children.get(0);
    if (field.children.size() != 1 || !repeated.isRepeated()) {
      return resolveStruct(field);
    }
    if (field.hasListAnnotation()) {
      boolean twoLevel =
          repeated.children.size() != 1
              || repeated.children.get(0).isRepeated()
              || repeated.getName().equals("array")
              || repeated.getName().equals(field.getName() + "_tuple");
      return field.withShape(
          Shape.LIST, List.of(resolveValue(twoLevel ? repeated : repeated.children.get(0))));
    }
    if (field.hasMapAnnotation()) {
      return field.withShape(Shape.MAP, resolveStruct(repeated).children);
    }
    return resolveStruct(field);
  }

  /** Returns the column chunk of this scalar. */
  public ColumnChunk getChunk(RowGroup rowGroup) {
    checkArgument(
        leafIndex < rowGroup.getColumnsSize(), "a row group lacks column '%s'", getName());
    return rowGroup.getColumns().get(leafIndex);
  }

  boolean hasListAnnotation() {
    return element.getConverted_type() == ConvertedType.LIST
        || (element.isSetLogicalType() && element.getLogicalType().isSetLIST());
  }

  boolean hasMapAnnotation() {
    return element.getConverted_type() == ConvertedType.MAP
        || element.getConverted_type() == ConvertedType.MAP_KEY_VALUE
        || (element.isSetLogicalType() && element.getLogicalType().isSetMAP());
  }

  boolean isRepeated() {
    return element.getRepetition_type() == FieldRepetitionType.REPEATED;
  }

  private ParquetField withShape(Shape newShape, List<ParquetField> newChildren) {
    return new ParquetField(element, newShape, newChildren, -1);
  }
}
