package io.tablelog.core.schema;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.List;

/** A sequence of values. The name of {@code element} is always "element". */
public record ListType(Field element) implements Type {
  public ListType {
    element = element.withName("element");
  }

  @Override
  public List<Field> getChildren() {
    return List.of(element);
  }

  @Override
  public Type withChildren(List<Field> children) {
    checkArgument(children.size() == 1, "A list has exactly one element field");
    return new ListType(children.get(0));
  }

  @Override
  public String toString() {
    return "list<" + element.formatType() + ">";
  }
}
