package io.tablelog.flink.sink;

import io.tablelog.core.expression.Predicate;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.schema.TableDefinition;
import java.io.Serializable;

/**
 * Rows of a sink's own table on which its input depends.
 *
 * @param definition the one whose columns {@code filter} names
 */
public record TargetRead(long version, TableDefinition definition, Predicate filter)
    implements Serializable {
  /** Under another schema, the filter's names may denote other fields. */
  public Predicate resolveFilter(TableDefinition current) {
    return current.getSchema().equals(definition.getSchema()) ? filter : Predicates.alwaysTrue();
  }
}
