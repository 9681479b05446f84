package io.tablelog.spark.session;

import org.apache.spark.sql.SparkSession;

/** Tells whether the active session has the connector's rules. After ADD JAR it has none. */
public final class ConnectorRules {
  /** Marks one of the connector's resolution rules. */
  public interface Marker {}

  private ConnectorRules() {}

  public static boolean areInstalled() {
    return SparkSession.active()
        .sessionState()
        .analyzer()
        .extendedResolutionRules()
        .exists(Marker.class::isInstance);
  }

  /** Without the rules, Spark would drop options of a write, or resolve it on a stale schema. */
  public static void checkWritable() {
    if (!areInstalled()) {
      throw createRefusal("change");
    }
  }

  public static UnsupportedOperationException createRefusal(String action) {
    return new UnsupportedOperationException(
        "Cannot %s a Tablelog table in a session that started without the connector's jar, as with ADD JAR; pass the jar with --jars when Spark starts"
            .formatted(action));
  }
}
