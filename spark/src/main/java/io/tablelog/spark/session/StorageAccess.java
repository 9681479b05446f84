package io.tablelog.spark.session;

import io.tablelog.parquet.store.FileStores;
import java.io.Serializable;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Opens object stores in any process of the application. Stores stay open until the process exits.
 *
 * @param overrides variables that replace those of the process's environment
 */
public record StorageAccess(Map<String, String> overrides) implements Serializable {
  private static final Map<Map<String, String>, FileStores> STORES = new ConcurrentHashMap<>();

  public StorageAccess {
    overrides = Map.copyOf(overrides);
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
}
