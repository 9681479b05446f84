package io.tablelog.core.schema;

import java.util.List;

/** One or more named fields, whose names differ by more than letter case. */
public record StructType(List<Field> fields) implements Type {
  public StructType {
    fields = Field.copySiblings(fields);
  }

  @Override
  public List<Field> getChildren() {
    return fields;
  }

  @Override
  public Type withChildren(List<Field> children) {
    return new StructType(children);
  }

  @Override
  public String toString() {
    return "struct<" + Field.formatFields(fields) + ">";
  }
}
