package io.tablelog.flink.connection;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Maps;
import io.tablelog.storage.s3.ObjectStores;
import io.tablelog.storage.s3.S3aSettings;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.apache.flink.configuration.GlobalConfiguration;
import org.apache.flink.configuration.ReadableConfig;

/**
 * Reads the settings of Flink's S3 file systems, Hadoop's, Presto's and the native one, as S3A
 * settings.
 */
public final class FileSystemSettings {
  /** In ascending priority. */
  private static final List<String> PREFIXES =
      List.of("presto.s3.", S3aSettings.PREFIX, "s3a.", "s3.");

  private static final Map<String, String> OPTIONS_BY_ALIAS =
      Map.ofEntries(
          Map.entry("access-key", "access.key"),
          Map.entry("secret-key", "secret.key"),
          Map.entry("path-style-access", "path.style.access"),
          Map.entry("credentials-provider", "aws.credentials.provider"),
          Map.entry("iam-role", "assumed.role.arn"),
          Map.entry("iam-role-session-name", "assumed.role.session.name"),
          Map.entry("signer-type", "signing-algorithm"),
          Map.entry("signer-class", "s3.signing-algorithm"),
          Map.entry("ssl.enabled", "connection.ssl.enabled"),
          Map.entry("sse.kms-key-id", "encryption.key"),
          Map.entry("sse.kms.key-id", "encryption.key"),
          Map.entry("region", "endpoint.region"),
          Map.entry("assume-role.arn", "assumed.role.arn"),
          Map.entry("assume-role.external-id", "assumed.role.external.id"),
          Map.entry("assume-role.session-name", "assumed.role.session.name"));

  private static final Pattern SECRET_SETTING =
      Pattern.compile(".*\\.(secret[.-]key|session[.-]token|proxy\\.password)");

  private FileSystemSettings() {}

  /** Reads the installation's {@code config.yaml}. */
  public static Map<String, String> readInstallationSettings() {
    return readS3aSettings(GlobalConfiguration.loadConfiguration());
  }

  public static Map<String, String> readS3aSettings(ReadableConfig configuration) {
    Map<String, String> entries = configuration.toMap();
    Map<String, String> options = new HashMap<>();
    for (String prefix : PREFIXES) {
      entries.forEach(
          (key, value) -> {
            if (key.startsWith(prefix)) {
              String option = key.substring(prefix.length());
              options.put(OPTIONS_BY_ALIAS.getOrDefault(option, option), value);
            }
          });
    }
    translateNativeEncryption(options);
    translatePrestoEncryption(options);
    if (PREFIXES.stream()
        .anyMatch(
            prefix ->
                entries.containsKey(prefix + "iam-role")
                    || entries.containsKey(prefix + "assume-role.arn"))) {
      options.putIfAbsent("aws.credentials.provider", "AssumedRoleCredentialProvider");
    }
    return S3aSettings.selectSettings(options);
  }

  /** Refuses a job whose {@code configuration} has S3 settings that its sink did not get. */
  public static void checkSettingsApplied(
      ReadableConfig configuration, TableConnection connection) {
    Map<String, String> settings = readS3aSettings(configuration);
    settings.entrySet().removeAll(connection.environment().entrySet());
    // The sink has read these, and setConfiguration may have overridden them.
    settings.entrySet().removeAll(readInstallationSettings().entrySet());
    checkArgument(
        settings.isEmpty() || !ObjectStores.isS3Location(connection.warehouse()),
        "The Tablelog sink lacks the job's S3 settings %s. Call setConfiguration(environment.getConfiguration()) on its builder",
        settings.keySet());
  }

  /**
   * Refuses a secret setting that only the sink would add to the job graph, in which Flink stores
   * {@code configuration}.
   */
  public static void checkNoAddedSecret(ReadableConfig configuration, TableConnection connection) {
    Map<String, String> secrets =
        new HashMap<>(
            Maps.filterKeys(
                connection.environment(), name -> SECRET_SETTING.matcher(name).matches()));
    secrets.entrySet().removeAll(readS3aSettings(configuration).entrySet());
    checkArgument(
        secrets.isEmpty(),
        "The Tablelog sink would store the secrets %s in the job graph. Use a role, the environment of the client and the task managers, or the sink's variable AWS_SECRET_ACCESS_KEY_FILE",
        secrets.keySet());
  }

  /** Presto has the same option with other values, which apply only with {@code sse.enabled}. */
  private static void translateNativeEncryption(Map<String, String> options) {
    String type = options.getOrDefault("sse.type", "");
    if (type.matches("(?i)sse[-_:]s3|aes256")) {
      options.putIfAbsent("encryption.algorithm", "SSE-S3");
    } else if (type.matches("(?i)(sse|aws)[-_:]kms")) {
      options.putIfAbsent("encryption.algorithm", "SSE-KMS");
    }
  }

  private static void translatePrestoEncryption(Map<String, String> options) {
    if (options.containsKey("kms-key-id")) {
      options.putIfAbsent("encryption.algorithm", "CSE-KMS");
    } else if (options.containsKey("encryption-materials-provider")) {
      options.putIfAbsent("encryption.algorithm", "CSE-CUSTOM");
    } else if (Boolean.parseBoolean(options.get("sse.enabled"))) {
      options.putIfAbsent("encryption.algorithm", "SSE-" + options.getOrDefault("sse.type", "S3"));
    }
  }
}
