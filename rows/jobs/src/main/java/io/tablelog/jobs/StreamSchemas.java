package io.tablelog.jobs;

import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.Schema;
import java.util.List;
import java.util.Optional;

/** Compares the schema that a running stream started with to the table's current one. */
public final class StreamSchemas {
  private StreamSchemas() {}

  /**
   * Returns a field of {@code original}, at any depth, that {@code current} has dropped or whose
   * name it gives to another field. The stream would read or write that name as null. A plain
   * rename and an added field are harmless, because files identify fields by id.
   */
  public static Optional<Field> findReplacedField(Schema original, Schema current) {
    return original.getFieldsById().values().stream()
        .filter(field -> isReplaced(field, current))
        .findFirst();
  }

  private static boolean isReplaced(Field field, Schema current) {
    if (current.findField(field.id()).isEmpty()) {
      return true;
    }
    int parentId = current.getParentId(field.id());
    List<Field> siblings =
        parentId == Schema.ROOT_ID
            ? current.getFields()
            : current.getField(parentId).type().getChildren();
    return Field.findByName(siblings, field.name())
        .filter(named -> named.id() != field.id())
        .isPresent();
  }
}
