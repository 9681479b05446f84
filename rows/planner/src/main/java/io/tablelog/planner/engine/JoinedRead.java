package io.tablelog.planner.engine;

/**
 * The rows of the target that match a row of {@code keys}.
 *
 * @param engine evaluates the join condition, and has no clauses
 */
public record JoinedRead(RowEngine engine, Source keys) {}
