package io.tablelog.data.sql;

/** The rules of conditions and assignments. Queries always have DuckDB's rules. */
public enum SqlDialect {
  /**
   * Accepts a listed set of strictly typed constructs, with the results of standard SQL. An
   * assigned value is stored unchanged, or the job fails.
   */
  STANDARD,

  /** Accepts DuckDB's expressions, whose implicit casts round numbers and parse text leniently. */
  DUCKDB
}
