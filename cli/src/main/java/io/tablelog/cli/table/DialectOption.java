package io.tablelog.cli.table;

import io.tablelog.data.sql.SqlDialect;
import picocli.CommandLine.Option;

/** The option of every subcommand that takes a condition. */
public final class DialectOption {
  @Option(
      names = "--dialect",
      order = 31,
      paramLabel = "NAME",
      description = "The rules of the SQL: standard (default), or duckdb, which casts implicitly.")
  private SqlDialect dialect = SqlDialect.STANDARD;

  public SqlDialect getDialect() {
    return dialect;
  }
}
