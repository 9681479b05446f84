package io.tablelog.spark.session;

import io.tablelog.storage.s3.S3aSettings;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.hadoop.conf.Configuration;
import org.apache.spark.SparkContext;
import org.apache.spark.sql.SparkSession;
import scala.jdk.javaapi.CollectionConverters;

/** Reads the Hadoop settings that decide how a session reaches S3. They may change at any time. */
final class SessionStorageSettings {
  private static final String SPARK_PREFIX = "spark.hadoop.";
  private static final List<String> PREFIXES = List.of(S3aSettings.PREFIX, "hadoop.security.cred");

  private SessionStorageSettings() {}

  /** Returns the application's settings, overridden by those of {@code session}. */
  static Map<String, String> readSettings(SparkSession session) {
    SparkContext context = session.sparkContext();
    Configuration hadoop = context.hadoopConfiguration();
    Map<String, String> sessionValues = CollectionConverters.asJava(session.conf().getAll());
    Map<String, String> settings = new HashMap<>();
    for (String prefix : PREFIXES) {
      hadoop.getPropsWithPrefix(prefix).forEach((name, value) -> settings.put(prefix + name, value));
      sessionValues.forEach(
          (key, value) -> {
            // A session inherits the launch values, which the application may have replaced since.
            if (key.startsWith(SPARK_PREFIX + prefix) && !value.equals(context.conf().get(key, null))) {
              settings.put(key.substring(SPARK_PREFIX.length()), value);
            }
          });
      sessionValues.forEach(
          (key, value) -> {
            if (key.startsWith(prefix)) {
              settings.put(key, value);
            }
          });
    }
    return settings;
  }
}
