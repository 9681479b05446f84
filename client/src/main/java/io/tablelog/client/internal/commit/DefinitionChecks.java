package io.tablelog.client.internal.commit;

import io.tablelog.client.DefinitionCheck;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.Schema;
import io.tablelog.core.schema.SchemaChange;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.core.schema.TableProperties;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/** The definition checks that the client adds by itself. */
public final class DefinitionChecks {
  private DefinitionChecks() {}

  /** Returns a check that reports the first conflict of {@code checks}. */
  public static DefinitionCheck combineChecks(List<DefinitionCheck> checks) {
    return checks.stream().allMatch(DefinitionCheck.NONE::equals)
        ? DefinitionCheck.NONE
        : current ->
            checks.stream().flatMap(check -> check.findConflict(current).stream()).findFirst();
  }

  /** Rejects a definition with {@code deletion-vectors=false} if {@code addsVector} holds. */
  public static DefinitionCheck requireVectorsAllowed(BooleanSupplier addsVector) {
    return definition ->
        TableProperties.allowsDeletionVectors(definition) || !addsVector.getAsBoolean()
            ? Optional.empty()
            : Optional.of("The table has turned off deletion vectors, which this commit adds");
  }

  /**
   * The check for files whose schema is unknown. If a name has belonged to two fields, they may
   * hold its values under either id.
   */
  public static Optional<String> findReusedName(TableDefinition current) {
    Schema schema = current.getSchema();
    return schema.getFieldsById().values().stream()
        .filter(
            field ->
                current
                    .findFirstFieldId(schema.getParentId(field.id()), field.name())
                    .filter(firstId -> firstId != field.id())
                    .isPresent())
        .findFirst()
        .map(
            field ->
                "The name '%s' has belonged to another field, for which the files may have been written; declare their schema with DefinitionCheck.rejectReplacedFields"
                    .formatted(field.name()));
  }

  /** Accepts only a definition that {@code changes} leave as it is. */
  public static DefinitionCheck requireNoEffect(List<SchemaChange> changes) {
    return current -> {
      try {
        return current.applyChanges(changes.toArray(SchemaChange[]::new)).equals(current)
            ? Optional.empty()
            : Optional.of("That undid one of the transaction's schema changes " + changes);
      } catch (IllegalArgumentException illegal) {
        return Optional.of(String.valueOf(illegal.getMessage()));
      }
    };
  }

  /**
   * Accepts only a definition that has the additions, widenings and relaxed requirements from
   * {@code base} to {@code written}, under the same field ids. Any other change may have taken an
   * id that was not committed.
   */
  public static DefinitionCheck requireChangedFields(Schema base, Schema written) {
    return current ->
        Stream.concat(
                written.getFieldsById().values().stream()
                    .filter(field -> !keepsChange(field, base, written, current.getSchema())),
                current.getSchema().getFieldsById().values().stream()
                    .filter(field -> mayLackRequiredValue(field, written, current.getSchema())))
            .findFirst()
            .map(
                field ->
                    "Files may follow schema changes that were replaced, for field '%s' with fieldId=%d and type=%s; write the rows in a new transaction"
                        .formatted(field.name(), field.id(), field.type()));
  }

  /**
   * Rejects a definition that has widened one of the float fields {@code fieldIds} of {@code read}.
   */
  public static DefinitionCheck rejectWidenedFloats(Schema read, Set<Integer> fieldIds) {
    List<Field> floatFields =
        read.getFieldsById().values().stream()
            .filter(field -> field.type() == PrimitiveType.FLOAT && fieldIds.contains(field.id()))
            .toList();
    // A predicate has its literals rounded to the type of their field.
    return floatFields.isEmpty()
        ? DefinitionCheck.NONE
        : current ->
            floatFields.stream()
                .filter(field -> !hasType(current.getSchema(), field))
                .findFirst()
                .map(
                    field ->
                        "The transaction filtered on field '%s' as a float"
                            .formatted(field.name()));
  }

  private static boolean keepsChange(Field field, Schema base, Schema written, Schema current) {
    if (base.findField(field.id()).isPresent()) {
      return hasType(base, field) || hasType(current, field);
    }
    return hasType(current, field)
        && current.getField(field.id()).name().equals(field.name())
        && current.getParentId(field.id()) == written.getParentId(field.id());
  }

  /** Compares only the kind of a nested type, whose children are fields of their own. */
  private static boolean hasType(Schema schema, Field field) {
    return schema
        .findField(field.id())
        .filter(
            same ->
                !field.type().isNested()
                    ? same.type().equals(field.type())
                    : same.type().getClass() == field.type().getClass())
        .isPresent();
  }

  private static boolean mayLackRequiredValue(Field field, Schema written, Schema current) {
    int parentId = current.getParentId(field.id());
    return !field.nullable()
        && (parentId == Schema.ROOT_ID || written.findField(parentId).isPresent())
        && written.findField(field.id()).map(Field::nullable).orElse(true);
  }
}
