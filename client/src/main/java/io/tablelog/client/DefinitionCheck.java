package io.tablelog.client;

import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.Schema;
import io.tablelog.core.schema.TableDefinition;
import java.util.List;
import java.util.Optional;

/**
 * Decides under which definitions of a table a write may commit. The commit lands only while the
 * table has a definition that the check has accepted. If the check rejects the current one, the
 * commit is refused with {@link CommitConflictException}, unless its batch is committed already.
 */
@FunctionalInterface
public interface DefinitionCheck {
  /** Accepts every definition. */
  DefinitionCheck NONE = current -> Optional.empty();

  /**
   * Returns why the write must not commit while the table has {@code current}, or empty if it may.
   * It runs in any thread, any number of times, and must neither block nor throw.
   */
  Optional<String> findConflict(TableDefinition current);

  /**
   * Rejects a definition in which the name of a field of {@code written}, at any depth, belongs to
   * another field. Accepts fields that are only added, dropped, renamed or widened.
   */
  static DefinitionCheck rejectReplacedFields(Schema written) {
    return current ->
        written.equals(current.getSchema())
            ? Optional.empty()
            : findReplacedPath(
                    written.getFields(), current.getSchema().getFields(), current.getSchema())
                .map(
                    "Field '%s' was replaced after the write began; write the rows again"
                        ::formatted);
  }

  /** Rejects any schema other than {@code expected}. Accepts changed properties. */
  static DefinitionCheck requireSchema(Schema expected) {
    return current ->
        current.getSchema().equals(expected)
            ? Optional.empty()
            : Optional.of("The schema changed after the write began");
  }

  /** Rejects any definition other than {@code expected}, even if only a property differs. */
  static DefinitionCheck requireDefinition(TableDefinition expected) {
    return current ->
        current.equals(expected)
            ? Optional.empty()
            : Optional.of("The schema or a property changed after the write began");
  }

  private static Optional<String> findReplacedPath(
      List<Field> writtenSiblings, List<Field> currentSiblings, Schema current) {
    for (Field field : writtenSiblings) {
      if (Field.findByName(currentSiblings, field.name())
          .filter(named -> named.id() != field.id())
          .isPresent()) {
        return Optional.of(field.name());
      }
      Optional<String> childPath =
          current
              .findField(field.id())
              .flatMap(
                  same ->
                      findReplacedPath(
                          field.type().getChildren(), same.type().getChildren(), current));
      if (childPath.isPresent()) {
        return Optional.of(field.name() + "." + childPath.get());
      }
    }
    return Optional.empty();
  }
}
