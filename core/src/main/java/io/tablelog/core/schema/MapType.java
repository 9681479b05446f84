package io.tablelog.core.schema;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.List;

/** Entries with distinct, non-null keys. The fields' names are always "key" and "value". */
public record MapType(Field key, Field value) implements Type {
  public MapType {
    key = new Field(key.id(), "key", key.type(), false);
    value = value.withName("value");
  }

  @Override
  public List<Field> getChildren() {
    return List.of(key, value);
  }

  @Override
  public Type withChildren(List<Field> children) {
    checkArgument(children.size() == 2, "A map has exactly one key field and one value field");
    return new MapType(children.get(0), children.get(1));
  }

  @Override
  public String toString() {
    return "map<" + key.type() + ", " + value.formatType() + ">";
  }
}
