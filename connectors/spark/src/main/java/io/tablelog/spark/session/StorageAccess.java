package io.tablelog.spark.session;

import com.google.common.annotations.VisibleForTesting;
import com.google.common.base.Ascii;
import com.google.common.collect.Maps;
import io.tablelog.parquet.store.FileStores;
import io.tablelog.storage.s3.S3aSettings;
import java.io.IOException;
import java.io.Serializable;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.security.alias.CredentialProvider;
import org.apache.hadoop.security.alias.CredentialProviderFactory;
import org.slf4j.LoggerFactory;

/**
 * Opens object stores in any process of the application. Stores stay open until the process exits.
 *
 * @param overrides variables that replace those of the process's environment, and S3A settings
 */
public record StorageAccess(Map<String, String> overrides) implements Serializable {
  private static final String STORE_OPTION = "security.credential.provider.path";
  private static final Map<Map<String, String>, FileStores> STORES = new ConcurrentHashMap<>();

  public StorageAccess {
    overrides = Map.copyOf(overrides);
  }

  /** Combines {@code variables} with the {@code fs.s3a.*} settings of {@code configuration}. */
  public static StorageAccess fromHadoop(
      Configuration configuration, Map<String, String> variables) {
    Map<String, String> overrides =
        S3aSettings.selectSettings(configuration.getPropsWithPrefix(S3aSettings.PREFIX));
    // The secrets replace the paths of their stores, which only Hadoop can read.
    List<String> pathKeys =
        overrides.keySet().stream().filter(key -> key.endsWith(STORE_OPTION)).toList();
    pathKeys.forEach(overrides::remove);
    overrides.putAll(
        readSecrets(configuration, CredentialProviderFactory.CREDENTIAL_PROVIDER_PATH));
    overrides.putAll(readSecrets(configuration, S3aSettings.PREFIX + STORE_OPTION));
    pathKeys.stream()
        .filter(key -> key.startsWith(S3aSettings.BUCKET_PREFIX))
        .forEach(key -> overrides.putAll(readBucketSecrets(configuration, key)));
    overrides.putAll(variables);
    return new StorageAccess(overrides);
  }

  /** Returns this process's environment with the overrides applied. */
  public Map<String, String> getEnvironment() {
    Map<String, String> environment = new HashMap<>(System.getenv());
    environment.putAll(overrides);
    return environment;
  }

  /** Returns the overrides that name an endpoint, in the order of their keys. */
  Map<String, String> selectEndpoints() {
    return new TreeMap<>(
        Maps.filterKeys(overrides, key -> Ascii.toLowerCase(key).contains("endpoint")));
  }

  public FileStores getStores() {
    return STORES.computeIfAbsent(overrides, key -> new FileStores(getEnvironment()));
  }

  /** Waits for the requests that lost to their hedges. Later calls open new stores. */
  @VisibleForTesting
  public static void closeStores() {
    List<FileStores> stores = List.copyOf(STORES.values());
    STORES.clear();
    stores.forEach(FileStores::close);
  }

  /** Omits the values, which may be credentials. */
  @Override
  public String toString() {
    return "StorageAccess" + overrides.keySet();
  }

  /**
   * Reads the stores of one bucket, whose global aliases apply to that bucket only. The path of an
   * unreadable store is kept, so that only the use of that bucket fails.
   */
  private static Map<String, String> readBucketSecrets(
      Configuration configuration, String pathKey) {
    String prefix = pathKey.substring(0, pathKey.length() - STORE_OPTION.length());
    Map<String, String> secrets = new HashMap<>();
    try {
      readSecrets(configuration, pathKey)
          .forEach(
              (alias, secret) -> {
                if (alias.startsWith(prefix)) {
                  secrets.put(alias, secret);
                } else if (!alias.startsWith(S3aSettings.BUCKET_PREFIX)) {
                  secrets.putIfAbsent(
                      prefix + alias.substring(S3aSettings.PREFIX.length()), secret);
                }
              });
    } catch (UncheckedIOException e) {
      LoggerFactory.getLogger(StorageAccess.class).warn("The bucket of {} is unusable", pathKey, e);
      secrets.put(pathKey, configuration.get(pathKey));
    }
    return secrets;
  }

  /**
   * Reads the S3A settings in the credential stores, such as JCEKS files, that {@code pathKey}
   * lists.
   */
  private static Map<String, String> readSecrets(Configuration configuration, String pathKey) {
    String paths = String.join(",", configuration.getTrimmedStringCollection(pathKey));
    Configuration combined = new Configuration(configuration);
    combined.set(CredentialProviderFactory.CREDENTIAL_PROVIDER_PATH, paths);
    Map<String, String> secrets = new HashMap<>();
    try {
      for (CredentialProvider provider : CredentialProviderFactory.getProviders(combined)) {
        for (String alias : provider.getAliases()) {
          if (alias.startsWith(S3aSettings.PREFIX)) {
            secrets.putIfAbsent(
                alias, new String(provider.getCredentialEntry(alias).getCredential()));
          }
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot read the Hadoop credential stores " + paths, e);
    }
    return secrets;
  }
}
