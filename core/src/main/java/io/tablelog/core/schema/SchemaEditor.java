package io.tablelog.core.schema;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.UnaryOperator;

/** Applies field changes to a schema. {@link TableDefinition} checks that the result is legal. */
final class SchemaEditor {
  private SchemaEditor() {}

  static Schema applyChange(Schema schema, SchemaChange change, IntSupplier idSupplier) {
    if (change instanceof SchemaChange.AddColumn add) {
      Field field = new Field(0, getLastName(add.path()), add.type(), true);
      return editSiblings(
          schema,
          add.path(),
          siblings -> siblings.addAll(Schema.assignIds(List.of(field), idSupplier)));
    }
    if (change instanceof SchemaChange.DropColumn drop) {
      return editSiblings(
          schema,
          drop.path(),
          siblings ->
              checkOutsideMapKeys(
                  schema, siblings.remove(getIndex(siblings, getLastName(drop.path())))));
    }
    if (change instanceof SchemaChange.RenameColumn rename) {
      return editField(schema, rename.path(), field -> field.withName(rename.newName()));
    }
    if (change instanceof SchemaChange.WidenColumn widen) {
      checkArgument(!widen.type().isNested(), "Cannot widen to nested type %s", widen.type());
      return editField(schema, widen.path(), field -> field.withType(widen.type()));
    }
    return editField(
        schema,
        ((SchemaChange.MakeNullable) change).path(),
        field -> new Field(field.id(), field.name(), field.type(), true));
  }

  private static void checkOutsideMapKeys(Schema schema, Field dropped) {
    for (int id = dropped.id();
        schema.getParentId(id) != Schema.ROOT_ID;
        id = schema.getParentId(id)) {
      checkArgument(
          !(schema.getField(schema.getParentId(id)).type() instanceof MapType map
              && map.key().id() == id),
          "Cannot drop field '%s' of a map key, because stored keys could become equal",
          dropped.name());
    }
  }

  private static Schema editField(Schema schema, List<String> path, UnaryOperator<Field> editor) {
    return editSiblings(
        schema,
        path,
        siblings -> {
          int index = getIndex(siblings, getLastName(path));
          siblings.set(index, editor.apply(siblings.get(index)));
        });
  }

  private static Schema editSiblings(
      Schema schema, List<String> path, Consumer<List<Field>> editor) {
    return new Schema(editSiblings(schema.getFields(), path, editor));
  }

  private static List<Field> editSiblings(
      List<Field> fields, List<String> path, Consumer<List<Field>> editor) {
    List<Field> result = new ArrayList<>(fields);
    if (path.size() <= 1) {
      editor.accept(result);
      return result;
    }
    int index = getIndex(fields, path.get(0));
    Field parent = fields.get(index);
    checkArgument(parent.type().isNested(), "Field '%s' has no nested fields", parent.name());
    List<Field> children =
        editSiblings(parent.type().getChildren(), path.subList(1, path.size()), editor);
    Type type = parent.type().withChildren(children);
    checkArgument(
        type.getChildren().equals(children),
        "The children of '%s' have fixed names, and a map key is never nullable",
        parent.name());
    result.set(index, parent.withType(type));
    return result;
  }

  private static String getLastName(List<String> path) {
    checkArgument(!path.isEmpty(), "The field path is empty");
    return path.get(path.size() - 1);
  }

  private static int getIndex(List<Field> fields, String name) {
    return fields.indexOf(new Schema(fields).getField(name));
  }
}
