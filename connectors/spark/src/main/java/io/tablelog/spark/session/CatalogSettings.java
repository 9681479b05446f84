package io.tablelog.spark.session;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Splitter;
import io.tablelog.client.Catalog;
import io.tablelog.client.CatalogBuilder;
import io.tablelog.spark.option.OptionSet;
import io.tablelog.spark.option.OptionSpec;
import io.tablelog.spark.option.OptionValues;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import org.apache.hadoop.conf.Configuration;
import org.apache.spark.sql.util.CaseInsensitiveStringMap;

/** The validated {@code spark.sql.catalog.NAME.*} settings of one catalog. */
record CatalogSettings(String warehouse, OptionValues values, StorageAccess storage) {
  private static final String ENVIRONMENT_PREFIX = "environment.";
  private static final OptionSpec<String> WAREHOUSE = OptionSpec.ofText("warehouse");
  private static final OptionSpec<String> SERVERS =
      OptionSpec.of("servers", "HOST:PORT,...", text -> text);
  private static final OptionSpec<String> TOKEN =
      OptionSpec.of("token", "a bearer token", text -> text);
  private static final OptionSpec<Path> CERTIFICATES =
      OptionSpec.of("trusted-certificates", "a path", Path::of);
  private static final OptionSpec<Boolean> DIRECT_FALLBACK =
      OptionSpec.ofBoolean("direct-fallback");
  private static final OptionSpec<Duration> MAX_STALENESS = OptionSpec.ofDuration("max-staleness");
  private static final OptionSpec<Duration> LEASE_TIMEOUT = OptionSpec.ofDuration("lease-timeout");
  private static final OptionSpec<Duration> REQUEST_TIMEOUT =
      OptionSpec.ofDuration("request-timeout");
  private static final OptionSet SETTINGS =
      OptionSet.of(
          "catalog setting",
          WAREHOUSE,
          SERVERS,
          TOKEN,
          CERTIFICATES,
          DIRECT_FALLBACK,
          MAX_STALENESS,
          LEASE_TIMEOUT,
          REQUEST_TIMEOUT);

  static CatalogSettings parseSettings(
      String catalogName, CaseInsensitiveStringMap options, Configuration hadoop) {
    Map<String, String> variables = new HashMap<>();
    Map<String, String> settings = new HashMap<>();
    options.forEach(
        (key, value) -> {
          if (key.startsWith(ENVIRONMENT_PREFIX)) {
            variables.put(
                key.substring(ENVIRONMENT_PREFIX.length()).toUpperCase(Locale.ROOT), value);
          } else {
            settings.put(key, value);
          }
        });
    OptionValues values = SETTINGS.parseOptions(settings);
    Optional<String> warehouse = values.findValue(WAREHOUSE);
    checkArgument(
        warehouse.isPresent(),
        "Set spark.sql.catalog.%s.warehouse to a directory or s3://bucket/prefix",
        catalogName);
    return new CatalogSettings(
        warehouse.get(), values, StorageAccess.fromHadoop(hadoop, variables));
  }

  /**
   * Zero by default, so that a query sees every earlier commit. A bound saves a query two storage
   * round trips; set it for dashboards. See journal/decisions/spark-connector.md.
   */
  Duration getMaxStaleness() {
    return values.findValue(MAX_STALENESS).orElse(Duration.ZERO);
  }

  CatalogBuilder createCatalogBuilder() {
    Map<String, String> environment = storage.getEnvironment();
    String servers =
        values.findValue(SERVERS).orElse(environment.getOrDefault("TABLELOG_SERVERS", ""));
    CatalogBuilder builder =
        Catalog.builder()
            .setWarehouse(warehouse)
            .setEnvironment(environment)
            .setServers(Splitter.on(',').trimResults().omitEmptyStrings().splitToList(servers));
    values.findValue(DIRECT_FALLBACK).ifPresent(builder::setDirectFallback);
    values.findValue(TOKEN).ifPresent(builder::setToken);
    values.findValue(CERTIFICATES).ifPresent(builder::setTrustedCertificates);
    values.findValue(LEASE_TIMEOUT).ifPresent(builder::setLeaseTimeout);
    values.findValue(REQUEST_TIMEOUT).ifPresent(builder::setRequestTimeout);
    return builder;
  }
}
