package io.tablelog.core.schema;

import java.util.Locale;

/** The scalar types without parameters. */
public enum PrimitiveType implements Type {
  BOOLEAN,
  INT,
  BIGINT,
  FLOAT,
  DOUBLE,
  STRING,
  BINARY,
  DATE,
  /** An instant, in microseconds since the epoch. */
  TIMESTAMP,
  /** A date and time without a time zone, in microseconds. */
  TIMESTAMP_NTZ;

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
