package io.tablelog.cli.cluster;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** The program that a node runs. */
public enum NodeRole {
  STORAGE,
  SERVER;

  @JsonValue
  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
