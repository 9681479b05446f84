package io.tablelog.core.schema;

import static com.google.common.base.Preconditions.checkArgument;

import io.tablelog.core.format.TableDefinitionProto;
import io.tablelog.core.unit.Units;
import java.time.Duration;
import java.util.Optional;

/** The table properties that Tablelog interprets. All others belong to the user. */
public final class TableProperties {
  /** The shortest time for which any cleanup pass keeps a superseded version, such as "30d". */
  public static final String RETENTION = "retention";

  /** With the value "false", row changes rewrite files instead of adding deletion vectors. */
  public static final String DELETION_VECTORS = "deletion-vectors";

  private TableProperties() {}

  /** Returns whether the properties let a job add vectors, which also needs format version 2. */
  public static boolean allowsDeletionVectors(TableDefinition definition) {
    return !"false".equals(definition.getProperties().get(DELETION_VECTORS));
  }

  /**
   * Returns the table's retention, if it has the property.
   *
   * @throws IllegalArgumentException if the value is not a duration
   */
  public static Optional<Duration> findRetention(TableDefinitionProto definition) {
    return definition.getPropertiesList().stream()
        .filter(property -> property.getKey().equals(RETENTION))
        .findFirst()
        .map(property -> parseRetention(property.getValue()));
  }

  /** Rejects a value that is being set. Stored definitions are not checked, so they always load. */
  static void validateProperty(String key, String value) {
    checkArgument(
        !key.equals(DELETION_VECTORS) || value.equals("true") || value.equals("false"),
        "Invalid table property %s: '%s' is neither true nor false",
        key,
        value);
    if (key.equals(RETENTION)) {
      var unused = parseRetention(value);
    }
  }

  private static Duration parseRetention(String value) {
    try {
      return Units.parseDuration(value);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "Invalid table property " + RETENTION + ": " + e.getMessage(), e);
    }
  }
}
