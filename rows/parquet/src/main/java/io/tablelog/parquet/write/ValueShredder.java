package io.tablelog.parquet.write;

import static com.google.common.base.Preconditions.checkArgument;

import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.StructType;
import io.tablelog.parquet.format.ValueRules;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Splits the objects of one field into the levels and values of the leaves below it. */
final class ValueShredder {
  private final Field field;
  private final int definitionLevel;
  private final int childRepetitionLevel;
  private final List<ValueShredder> children = new ArrayList<>();
  private final List<PageBuffer> leaves = new ArrayList<>();

  /** Calls {@code createLeaf} for each scalar below {@code field}, depth first. */
  ValueShredder(
      Field field,
      int parentDefinitionLevel,
      int repetitionLevel,
      Supplier<PageBuffer> createLeaf) {
    int repeatedGroupCount = field.type() instanceof StructType ? 0 : 1;
    this.field = field;
    this.definitionLevel = parentDefinitionLevel + (field.nullable() ? 1 : 0);
    this.childRepetitionLevel = repetitionLevel + repeatedGroupCount;
    for (Field child : field.type().getChildren()) {
      ValueShredder shredder =
          new ValueShredder(
              child, definitionLevel + repeatedGroupCount, childRepetitionLevel, createLeaf);
      children.add(shredder);
      leaves.addAll(shredder.leaves);
    }
    if (children.isEmpty()) {
      leaves.add(createLeaf.get());
    }
  }

  static void checkNullable(Field field) {
    checkArgument(field.nullable(), "a value is null, but '%s' is not nullable", field.name());
  }

  void writeValue(@Nullable Object value, int repetitionLevel) {
    if (value == null) {
      checkNullable(field);
      writeEmptyEntries(repetitionLevel, definitionLevel - 1);
    } else if (children.isEmpty()) {
      leaves.get(0).appendEntry(repetitionLevel, definitionLevel, value);
    } else if (field.type() instanceof StructType) {
      for (int index = 0; index < children.size(); index++) {
        children.get(index).writeValue(((List<?>) value).get(index), repetitionLevel);
      }
    } else if (value instanceof Map<?, ?> entries) {
      checkArgument(
          ValueRules.hasDistinctKeys(children.get(0).field.type(), entries.keySet()),
          "a map has two equal keys");
      writeElements(children.get(0), entries.keySet(), repetitionLevel);
      writeElements(children.get(1), entries.values(), repetitionLevel);
    } else {
      writeElements(children.get(0), (List<?>) value, repetitionLevel);
    }
  }

  private void writeElements(
      ValueShredder child, Collection<?> elements, int firstRepetitionLevel) {
    if (elements.isEmpty()) {
      child.writeEmptyEntries(firstRepetitionLevel, definitionLevel);
    }
    int repetitionLevel = firstRepetitionLevel;
    for (Object element : elements) {
      child.writeValue(element, repetitionLevel);
      repetitionLevel = childRepetitionLevel;
    }
  }

  private void writeEmptyEntries(int repetitionLevel, int entryDefinitionLevel) {
    for (PageBuffer leaf : leaves) {
      leaf.appendEntry(repetitionLevel, entryDefinitionLevel, null);
    }
  }
}
