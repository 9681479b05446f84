package io.tablelog.maintenance;

import io.tablelog.client.Catalog;
import io.tablelog.client.Snapshot;
import io.tablelog.client.TableDroppedException;
import io.tablelog.client.TableNotFoundException;
import io.tablelog.core.expression.Predicate;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.schema.Schema;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Runs the steps of a purge, each of which binds its filter to the head's schema by column name. A
 * step covers at least the rows that the filter selects in the schema at the start of the purge.
 */
final class FilteredSteps {
  private static final int MAX_FILTERED_ATTEMPT_COUNT = 3;

  private final Catalog catalog;
  private final String tableName;

  /** Null if the table was dropped before the purge. */
  private final @Nullable Schema initialSchema;

  /** Throws {@link IllegalArgumentException} if {@code filter} does not fit the current schema. */
  FilteredSteps(Catalog catalog, String tableName, Predicate filter) {
    this.catalog = catalog;
    this.tableName = tableName;
    this.initialSchema = findHead().map(head -> head.getDefinition().getSchema()).orElse(null);
    if (initialSchema != null) {
      var unused = filter.bindToSchema(initialSchema);
    }
  }

  /**
   * Applies the idempotent {@code step} to {@code filter}, and again if the definition has changed
   * meanwhile. If the filter no longer binds to its initial columns, the step selects all rows.
   */
  <T> T runStep(Predicate filter, Function<Predicate, T> step) {
    if (filter.equals(Predicates.alwaysTrue())) {
      return step.apply(filter);
    }
    for (int attemptCount = 0; attemptCount < MAX_FILTERED_ATTEMPT_COUNT; attemptCount++) {
      Snapshot head = findHead().orElse(null);
      if (head == null || !hasInitialBinding(filter, head.getDefinition().getSchema())) {
        break;
      }
      try {
        T result = step.apply(filter);
        if (hasCurrentDefinition(head)) {
          return result;
        }
      } catch (IllegalArgumentException failure) {
        if (hasCurrentDefinition(head)) {
          throw failure;
        }
      }
    }
    return step.apply(Predicates.alwaysTrue());
  }

  private boolean hasInitialBinding(Predicate filter, Schema schema) {
    try {
      return initialSchema != null
          && filter.bindToSchema(schema).equals(filter.bindToSchema(initialSchema));
    } catch (IllegalArgumentException mismatch) {
      return false;
    }
  }

  private boolean hasCurrentDefinition(Snapshot snapshot) {
    return findHead()
        .filter(head -> head.getDefinitionVersion() == snapshot.getDefinitionVersion())
        .isPresent();
  }

  private Optional<Snapshot> findHead() {
    try {
      return Optional.of(catalog.loadTable(tableName).getSnapshot());
    } catch (TableNotFoundException | TableDroppedException dropped) {
      return Optional.empty();
    }
  }
}
