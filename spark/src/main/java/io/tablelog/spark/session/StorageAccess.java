package io.tablelog.spark.session;

import io.tablelog.parquet.store.FileStores;
import io.tablelog.storage.s3.S3aSettings;
import java.io.IOException;
import java.io.Serializable;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.security.alias.CredentialProvider;
import org.apache.hadoop.security.alias.CredentialProviderFactory;

/**
 * Opens object stores in any process of the application. Stores stay open until the process exits.
 *
 * @param overrides variables that replace those of the process's environment, and S3A settings
 */
public record StorageAccess(Map<String, String> overrides) implements Serializable {
  private static final Map<Map<String, String>, FileStores> STORES = new ConcurrentHashMap<>();

  public StorageAccess {
    overrides = Map.copyOf(overrides);
  }

  /** Combines {@code variables} with the {@code fs.s3a.*} settings of {@code configuration}. */
  public static StorageAccess fromHadoop(
      Configuration configuration, Map<String, String> variables) {
    Map<String, String> overrides =
        S3aSettings.selectSettings(configuration.getPropsWithPrefix(S3aSettings.PREFIX));
    overrides.putAll(readSecrets(configuration));
    overrides.putAll(variables);
    return new StorageAccess(overrides);
  }

  /** Returns this process's environment with the overrides applied. */
  public Map<String, String> getEnvironment() {
    Map<String, String> environment = new HashMap<>(System.getenv());
    environment.putAll(overrides);
    return environment;
  }

  public FileStores getStores() {
    return STORES.computeIfAbsent(overrides, key -> new FileStores(getEnvironment()));
  }

  /** Omits the values, which may be credentials. */
  @Override
  public String toString() {
    return "StorageAccess" + overrides.keySet();
  }

  /** Reads the S3A settings that are kept in Hadoop's credential stores, such as JCEKS files. */
  private static Map<String, String> readSecrets(Configuration configuration) {
    List<String> paths =
        new ArrayList<>(
            configuration.getTrimmedStringCollection("fs.s3a.security.credential.provider.path"));
    paths.addAll(
        configuration.getTrimmedStringCollection(
            CredentialProviderFactory.CREDENTIAL_PROVIDER_PATH));
    Configuration combined = new Configuration(configuration);
    combined.set(CredentialProviderFactory.CREDENTIAL_PROVIDER_PATH, String.join(",", paths));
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
