package io.tablelog.planner.engine;

import io.tablelog.core.expression.Predicate;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.Value;
import java.util.Optional;

/**
 * The maximum or minimum of {@code column} over exactly the target's rows that match {@code
 * filter}.
 *
 * @param initialValue its value on the version that the statement was prepared for; empty for null
 */
public record Extremum(
    Field column, boolean isMaximum, Predicate filter, Optional<Value> initialValue) {}
