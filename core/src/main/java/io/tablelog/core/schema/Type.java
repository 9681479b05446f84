package io.tablelog.core.schema;

import java.io.Serializable;
import java.util.List;

/** The type of a field. {@code toString} returns the syntax that {@link #parseText} accepts. */
public sealed interface Type extends Serializable
    permits PrimitiveType, DecimalType, StructType, ListType, MapType {
  /**
   * Parses a type such as {@code map<string, list<decimal(10, 2)>>}.
   *
   * @throws IllegalArgumentException if {@code text} is not a type
   */
  static Type parseText(String text) {
    return new SchemaParser(text).parseCompleteType();
  }

  /** Returns the members of a struct, the element of a list, or the key and value of a map. */
  default List<Field> getChildren() {
    return List.of();
  }

  /** Returns this type with {@code children} in the positions of {@link #getChildren}. */
  default Type withChildren(List<Field> children) {
    return this;
  }

  /** Returns whether this is a struct, list or map. Only other types have a {@link Value}. */
  default boolean isNested() {
    return !getChildren().isEmpty();
  }

  default boolean isFloatingPoint() {
    return this == PrimitiveType.FLOAT || this == PrimitiveType.DOUBLE;
  }

  /** Returns whether {@code target} is a strictly wider scalar type with the same encoding. */
  default boolean canWidenTo(Type target) {
    if (this instanceof DecimalType source && target instanceof DecimalType wider) {
      return wider.scale() == source.scale() && wider.precision() > source.precision();
    }
    return (this == PrimitiveType.INT && target == PrimitiveType.BIGINT)
        || (this == PrimitiveType.FLOAT && target == PrimitiveType.DOUBLE);
  }
}
