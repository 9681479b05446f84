package io.tablelog.spark.session;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import io.tablelog.storage.s3.ObjectStores;
import io.tablelog.storage.s3.S3aSettings;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.hadoop.conf.Configuration;
import org.apache.spark.SparkContext;
import org.apache.spark.sql.SparkSession;
import scala.jdk.javaapi.CollectionConverters;

/** The Hadoop settings that decide how a session reaches S3. They may change at any time. */
record SessionStorageSettings(
    Map<String, String> applicationValues, Map<String, String> sessionValues) {
  private static final String SPARK_PREFIX = "spark.hadoop.";
  private static final List<String> PREFIXES = List.of(S3aSettings.PREFIX, "hadoop.security.cred");

  static SessionStorageSettings readSettings(SparkSession session) {
    SparkContext context = session.sparkContext();
    Map<String, String> sqlValues = CollectionConverters.asJava(session.conf().getAll());
    Map<String, String> applicationValues = new HashMap<>();
    Map<String, String> sessionValues = new HashMap<>();
    for (String prefix : PREFIXES) {
      context
          .hadoopConfiguration()
          .getPropsWithPrefix(prefix)
          .forEach((name, value) -> applicationValues.put(prefix + name, value));
      sqlValues.forEach(
          (key, value) -> {
            if (key.startsWith(prefix)) {
              sessionValues.put(key, value);
            } else if (key.startsWith(SPARK_PREFIX + prefix)
                && !value.equals(context.conf().get(key, null))) {
              // Every session inherits the launch values, which are not its own.
              sessionValues.putIfAbsent(key.substring(SPARK_PREFIX.length()), value);
            }
          });
    }
    return new SessionStorageSettings(applicationValues, sessionValues);
  }

  Configuration createConfiguration(SparkContext context) {
    Configuration configuration = new Configuration(context.hadoopConfiguration());
    sessionValues.forEach(configuration::set);
    return configuration;
  }

  /**
   * Refuses session settings that a variable of the process, not of the catalog, would override.
   */
  void checkPriority(String warehouse, StorageAccess storage) {
    if (!ObjectStores.isS3Location(warehouse)) {
      return;
    }
    String bucket = Splitter.on('/').splitToList(warehouse).get(2);
    List<String> variables =
        new ArrayList<>(
            S3aSettings.listConflictingVariables(storage.getEnvironment(), sessionValues, bucket));
    variables.removeAll(storage.overrides().keySet());
    checkArgument(
        variables.isEmpty(),
        "The session's fs.s3a settings contradict the environment variables %s for %s. Set them for the bucket that they describe, as fs.s3a.bucket.NAME.*",
        variables,
        warehouse);
  }

  /** Omits the values, which may be credentials. */
  @Override
  public String toString() {
    return "SessionStorageSettings" + sessionValues.keySet();
  }
}
