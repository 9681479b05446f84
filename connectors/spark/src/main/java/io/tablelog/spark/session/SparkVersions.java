package io.tablelog.spark.session;

import java.util.List;
import org.apache.spark.package$;
import scala.util.Properties;

/** The Spark versions that the connector runs on. This class loads on all others too. */
public final class SparkVersions {
  /** These exist only for Scala 2.13. */
  private static final List<String> SUPPORTED_VERSIONS = List.of("4.1", "4.2");

  private SparkVersions() {}

  public static boolean isSupported() {
    return SUPPORTED_VERSIONS.stream().anyMatch(minor -> getVersion().startsWith(minor + "."));
  }

  public static void checkSupported() {
    if (!isSupported()) {
      throw createUnsupportedError();
    }
  }

  /** Returns an error, because Spark would hide an exception behind a message of its own. */
  public static LinkageError createUnsupportedError() {
    return new LinkageError(
        "tablelog-spark.jar supports Spark %s with Scala 2.13, but this is Spark %s with Scala %s. Use Iceberg's Spark runtime instead, with a REST catalog whose uri is a Tablelog server's /iceberg endpoint; see docs/reference/iceberg.md"
            .formatted(
                String.join(" and ", SUPPORTED_VERSIONS),
                getVersion(),
                Properties.versionNumberString()));
  }

  private static String getVersion() {
    return package$.MODULE$.SPARK_VERSION();
  }
}
