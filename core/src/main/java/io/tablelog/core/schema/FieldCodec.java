package io.tablelog.core.schema;

import static com.google.common.base.Preconditions.checkArgument;

import io.tablelog.core.format.FieldProto;
import io.tablelog.core.format.FieldProto.Kind;
import java.util.List;

/** Converts fields to and from their stored form. */
final class FieldCodec {
  private FieldCodec() {}

  static List<FieldProto> encodeFields(List<Field> fields) {
    return fields.stream().map(FieldCodec::encodeField).toList();
  }

  static List<Field> decodeFields(List<FieldProto> protos) {
    return protos.stream()
        .map(
            proto ->
                new Field(
                    proto.getId(),
                    decodeName(proto, protos),
                    decodeType(proto),
                    proto.getNullable()))
        .toList();
  }

  /**
   * Stored definitions may have "?" in place of unpaired surrogates, and so repeat a name. Each
   * repetition gets its field id as a suffix.
   */
  private static String decodeName(FieldProto proto, List<FieldProto> siblings) {
    String name = proto.getName();
    boolean isRepeated =
        name.contains("?")
            && siblings.stream()
                .anyMatch(
                    other ->
                        other.getId() < proto.getId() && other.getName().equalsIgnoreCase(name));
    return isRepeated ? name + "_" + proto.getId() : name;
  }

  private static FieldProto encodeField(Field field) {
    Type type = field.type();
    FieldProto.Builder proto =
        FieldProto.newBuilder()
            .setId(field.id())
            .setName(field.name())
            .setNullable(field.nullable())
            .addAllChildren(encodeFields(type.getChildren()));
    if (type instanceof PrimitiveType primitive) {
      proto.setKind(Kind.valueOf(primitive.name()));
    } else if (type instanceof DecimalType decimal) {
      proto.setKind(Kind.DECIMAL).setPrecision(decimal.precision()).setScale(decimal.scale());
    } else if (type instanceof StructType) {
      proto.setKind(Kind.STRUCT);
    } else {
      proto.setKind(type instanceof ListType ? Kind.LIST : Kind.MAP);
    }
    return proto.build();
  }

  private static Type decodeType(FieldProto proto) {
    List<Field> children = decodeFields(proto.getChildrenList());
    Type type =
        switch (proto.getKind()) {
          case DECIMAL -> new DecimalType(proto.getPrecision(), proto.getScale());
          case STRUCT -> new StructType(children);
          case LIST -> new ListType(getChild(children, 0));
          case MAP -> new MapType(getChild(children, 0), getChild(children, 1));
          case KIND_UNSPECIFIED, UNRECOGNIZED ->
              throw new IllegalArgumentException(
                  "Field '%s' has unknown kind=%s"
                      .formatted(proto.getName(), proto.getKindValue()));
          default -> PrimitiveType.valueOf(proto.getKind().name());
        };
    checkArgument(
        type.getChildren().size() == children.size(),
        "Field '%s' has unexpected children",
        proto.getName());
    return type;
  }

  private static Field getChild(List<Field> children, int index) {
    checkArgument(index < children.size(), "A list or map lacks child %s", index);
    return children.get(index);
  }
}
