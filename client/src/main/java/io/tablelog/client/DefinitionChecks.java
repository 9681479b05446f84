package io.tablelog.client;

import io.tablelog.core.schema.SchemaChange;
import java.util.List;
import java.util.Optional;

/** The definition checks that the client adds by itself. */
final class DefinitionChecks {
  private DefinitionChecks() {}

  /** Returns a check that reports the first conflict of {@code checks}. */
  static DefinitionCheck combineChecks(List<DefinitionCheck> checks) {
    return checks.stream().allMatch(DefinitionCheck.NONE::equals)
        ? DefinitionCheck.NONE
        : current ->
            checks.stream().flatMap(check -> check.findConflict(current).stream()).findFirst();
  }

  /** Accepts only a definition that {@code changes} leave as it is. */
  static DefinitionCheck requireNoEffect(List<SchemaChange> changes) {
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
}
