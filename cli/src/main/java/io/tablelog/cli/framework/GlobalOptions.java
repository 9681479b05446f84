package io.tablelog.cli.framework;

import static picocli.CommandLine.ScopeType.INHERIT;

import com.google.common.base.CharMatcher;
import io.tablelog.core.unit.Units;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that are accepted before or after any subcommand, and their variables. */
public final class GlobalOptions {
  private static final CharMatcher SLASH = CharMatcher.is('/');

  private final Map<String, String> environment;

  @Option(
      names = "--warehouse",
      scope = INHERIT,
      order = 100,
      paramLabel = "LOCATION",
      description = "A directory or s3://bucket/prefix (default: $TABLELOG_WAREHOUSE).")
  private @Nullable String warehouse;

  @Option(
      names = "--servers",
      scope = INHERIT,
      order = 101,
      paramLabel = "HOST:PORT,...",
      description =
          "Table servers besides those that the warehouse lists, or none to commit directly (default: $TABLELOG_SERVERS).")
  private @Nullable String servers;

  @Option(
      names = "--timeout",
      scope = INHERIT,
      order = 102,
      paramLabel = "DURATION",
      description =
          "How long to retry one request to a table (default: $TABLELOG_TIMEOUT, or 30s).")
  private @Nullable Duration timeout;

  @Option(
      names = "--json",
      scope = INHERIT,
      order = 103,
      description = "Print one JSON value on stdout.")
  private boolean json;

  @Option(
      names = "--stack-trace",
      scope = INHERIT,
      order = 104,
      description = "Print the stack trace of an error.")
  private boolean stackTrace;

  @Option(
      names = {"-h", "--help"},
      scope = INHERIT,
      order = 105,
      usageHelp = true,
      description = "Show this help.")
  @SuppressWarnings("unused")
  private boolean help;

  public GlobalOptions(Map<String, String> environment) {
    this.environment = environment;
  }

  public Map<String, String> getEnvironment() {
    return environment;
  }

  public Optional<String> findWarehouse() {
    return Optional.ofNullable(warehouse).or(() -> findVariable("TABLELOG_WAREHOUSE"));
  }

  /** Returns the warehouse, or throws {@link IllegalArgumentException} if none is configured. */
  public String requireWarehouse() {
    return findWarehouse()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    "No warehouse is configured: pass --warehouse or set TABLELOG_WAREHOUSE"));
  }

  /** Returns the table servers. Those in the environment serve only the environment's warehouse. */
  public List<String> getServers() {
    boolean warehouseOverridden =
        warehouse != null
            && findVariable("TABLELOG_WAREHOUSE")
                .filter(
                    variable ->
                        !SLASH
                            .trimTrailingFrom(variable)
                            .equals(SLASH.trimTrailingFrom(requireWarehouse())))
                .isPresent();
    String text =
        Optional.ofNullable(servers)
            .or(() -> warehouseOverridden ? Optional.empty() : findVariable("TABLELOG_SERVERS"))
            .orElse("");
    return Arrays.stream(text.split(","))
        .map(String::strip)
        .filter(address -> !address.isEmpty())
        .toList();
  }

  public Duration getTimeout() {
    return Optional.ofNullable(timeout)
        .or(() -> findVariable("TABLELOG_TIMEOUT").map(Units::parseDuration))
        .orElse(Duration.ofSeconds(30));
  }

  /** Returns the access token. It has no option, because other users can read a command line. */
  public Optional<String> findToken() {
    return findVariable("TABLELOG_TOKEN");
  }

  /** Returns the PEM file with the certificates that the servers' TLS certificates chain to. */
  public Optional<Path> findTrustedCertificates() {
    return findVariable("TABLELOG_CA_FILE").map(Path::of);
  }

  public boolean isJson() {
    return json;
  }

  boolean isStackTraceEnabled() {
    return stackTrace;
  }

  private Optional<String> findVariable(String name) {
    return Optional.ofNullable(environment.get(name)).filter(value -> !value.isBlank());
  }
}
