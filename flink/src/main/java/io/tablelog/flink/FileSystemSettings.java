package io.tablelog.flink;

import static com.google.common.base.Preconditions.checkArgument;

import io.tablelog.storage.s3.ObjectStores;
import io.tablelog.storage.s3.S3aSettings;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.flink.configuration.GlobalConfiguration;
import org.apache.flink.configuration.ReadableConfig;

/** Reads the settings of Flink's S3 file systems, Hadoop's and Presto's, as S3A settings. */
final class FileSystemSettings {
  /** In ascending priority. */
  private static final List<String> PREFIXES =
      List.of("presto.s3.", S3aSettings.PREFIX, "s3a.", "s3.");

  private static final Map<String, String> OPTIONS_BY_ALIAS =
      Map.of(
          "access-key",
          "access.key",
          "secret-key",
          "secret.key",
          "path-style-access",
          "path.style.access",
          "credentials-provider",
          "aws.credentials.provider",
          "iam-role",
          "assumed.role.arn",
          "iam-role-session-name",
          "assumed.role.session.name",
          "signer-type",
          "signing-algorithm",
          "signer-class",
          "s3.signing-algorithm",
          "ssl.enabled",
          "connection.ssl.enabled",
          "sse.kms-key-id",
          "encryption.key");

  private FileSystemSettings() {}

  /** Reads the installation's {@code config.yaml}. */
  static Map<String, String> readInstallationSettings() {
    return readS3aSettings(GlobalConfiguration.loadConfiguration());
  }

  static Map<String, String> readS3aSettings(ReadableConfig configuration) {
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
    translatePrestoEncryption(options);
    if (PREFIXES.stream().anyMatch(prefix -> entries.containsKey(prefix + "iam-role"))) {
      options.putIfAbsent("aws.credentials.provider", "AssumedRoleCredentialProvider");
    }
    return S3aSettings.selectSettings(options);
  }

  /** Refuses a job whose {@code configuration} has S3 settings that its sink did not get. */
  static void checkSettingsApplied(ReadableConfig configuration, TableConnection connection) {
    Map<String, String> settings = readS3aSettings(configuration);
    settings.entrySet().removeAll(connection.environment().entrySet());
    // The sink has read these, and setConfiguration may have overridden them.
    settings.entrySet().removeAll(readInstallationSettings().entrySet());
    checkArgument(
        settings.isEmpty() || !ObjectStores.isS3Location(connection.warehouse()),
        "The Tablelog sink lacks the job's S3 settings %s. Call setConfiguration(environment.getConfiguration()) on its builder",
        settings.keySet());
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
