package io.tablelog.flink;

import io.tablelog.storage.s3.S3aSettings;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.flink.configuration.ReadableConfig;

/** Reads the settings of Flink's S3 file system, which has several spellings for those of S3A. */
final class FileSystemSettings {
  /** In ascending priority. */
  private static final List<String> PREFIXES = List.of(S3aSettings.PREFIX, "s3a.", "s3.");

  private static final Map<String, String> OPTIONS_BY_ALIAS =
      Map.of(
          "access-key",
          "access.key",
          "secret-key",
          "secret.key",
          "path-style-access",
          "path.style.access");

  private FileSystemSettings() {}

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
    return S3aSettings.selectSettings(options);
  }
}
