package io.tablelog.spark.session;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import io.tablelog.client.Catalog;
import io.tablelog.client.CatalogBuilder;
import io.tablelog.client.Table;
import io.tablelog.client.TableDroppedException;
import io.tablelog.client.TableNotFoundException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.spark.network.util.JavaUtils;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;

/**
 * The driver's connection to a warehouse. It keeps one handle, and so one lease, for each table.
 */
public final class Warehouse {
  private static final String ENVIRONMENT_PREFIX = "environment.";

  private final Catalog catalog;
  private final StorageAccess storage;
  private final Duration maxStaleness;
  private final Map<String, Table> tables = new ConcurrentHashMap<>();

  private Warehouse(Catalog catalog, StorageAccess storage, Duration maxStaleness) {
    this.catalog = catalog;
    this.maxStaleness = maxStaleness;
    this.storage = storage;
  }

  static Warehouse openWarehouse(
      String catalogName, CaseInsensitiveStringMap options, String applicationId) {
    Map<String, String> overrides = new HashMap<>();
    options.forEach(
        (key, value) -> {
          if (key.startsWith(ENVIRONMENT_PREFIX)) {
            overrides.put(
                key.substring(ENVIRONMENT_PREFIX.length()).toUpperCase(Locale.ROOT), value);
          }
        });
    StorageAccess storage = new StorageAccess(overrides);
    Map<String, String> environment = storage.getEnvironment();
    String location = options.get("warehouse");
    checkArgument(
        location != null,
        "Set spark.sql.catalog.%s.warehouse to a directory or s3://bucket/prefix",
        catalogName);
    String servers =
        options.getOrDefault("servers", environment.getOrDefault("TABLELOG_SERVERS", ""));
    // Zero by default, so that a query sees every earlier commit. A bound saves a query two storage
    // round trips; set it for dashboards. See journal/spark-connector.md.
    Duration maxStaleness = parseDuration(options.getOrDefault("max-staleness", "0s"));
    CatalogBuilder builder =
        Catalog.builder()
            .setWarehouse(location)
            .setEnvironment(environment)
            .setServers(Splitter.on(',').trimResults().omitEmptyStrings().splitToList(servers))
            .setDirectFallback(options.getBoolean("direct-fallback", true))
            .setOwner("spark " + applicationId);
    Optional.ofNullable(options.get("token")).ifPresent(builder::setToken);
    Optional.ofNullable(options.get("trusted-certificates"))
        .map(Path::of)
        .ifPresent(builder::setTrustedCertificates);
    Optional.ofNullable(options.get("lease-timeout"))
        .map(Warehouse::parseDuration)
        .ifPresent(builder::setLeaseTimeout);
    Optional.ofNullable(options.get("request-timeout"))
        .map(Warehouse::parseDuration)
        .ifPresent(builder::setRequestTimeout);
    return new Warehouse(builder.build(), storage, maxStaleness);
  }

  /** Parses a duration in Spark's syntax, such as "30s" or "10min". */
  public static Duration parseDuration(String text) {
    return Duration.ofMillis(JavaUtils.timeStringAsMs(text));
  }

  public StorageAccess getStorage() {
    return storage;
  }

  public Catalog getCatalog() {
    return catalog;
  }

  /**
   * Returns the head of a table.
   *
   * @throws TableNotFoundException if there is no such table
   */
  public TableVersion loadHead(String name) {
    return loadVersion(name, Duration.ZERO);
  }

  /**
   * Returns a version that was the head at most {@code max-staleness} ago, and has every commit
   * that was made through this object.
   *
   * @throws TableNotFoundException if there is no such table
   */
  public TableVersion loadRecentHead(String name) {
    return loadVersion(name, maxStaleness);
  }

  /** Drops a table, and its handle, on which a stale read could still succeed. */
  public void dropTable(String name) {
    try {
      catalog.dropTable(name);
    } finally {
      tables.remove(name);
    }
  }

  private TableVersion loadVersion(String name, Duration staleness) {
    Table table = tables.get(name);
    if (table != null) {
      try {
        return new TableVersion(table, table.getSnapshot(staleness), storage, false);
      } catch (TableNotFoundException | TableDroppedException e) {
        // A handle belongs to one incarnation, and the name may have a newer one.
        tables.remove(name, table);
      }
    }
    Table loaded = catalog.loadTable(name);
    Table shared = Objects.requireNonNullElse(tables.putIfAbsent(name, loaded), loaded);
    return new TableVersion(shared, shared.getSnapshot(), storage, false);
  }
}
