package io.tablelog.cli.table;

import io.tablelog.cli.framework.GlobalOptions;
import io.tablelog.client.Catalog;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The second warehouse of {@code backup} and {@code promote}. */
final class RemoteWarehouse {
  static final String HELP =
      "A variable with the prefix TABLELOG_REMOTE_, such as TABLELOG_REMOTE_AWS_REGION, applies only to the other warehouse.";

  private static final String PREFIX = "TABLELOG_REMOTE_";

  /** An override replaces its whole group, in which another variable could outrank it. */
  private static final List<Set<String>> VARIABLE_GROUPS =
      List.of(
          Set.of("TABLELOG_SERVERS", "TABLELOG_WAREHOUSE"),
          Set.of("TABLELOG_S3_ENDPOINTS", "AWS_ENDPOINT_URL_S3", "AWS_ENDPOINT_URL"),
          Set.of("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY", "AWS_SESSION_TOKEN", "AWS_PROFILE"));

  private RemoteWarehouse() {}

  static Catalog openCatalog(String location, GlobalOptions options) {
    return Catalog.builder()
        .setWarehouse(location)
        .setEnvironment(resolveEnvironment(options.getEnvironment()))
        .setRequestTimeout(options.getTimeout())
        .build();
  }

  static Map<String, String> resolveEnvironment(Map<String, String> variables) {
    Map<String, String> overrides = new HashMap<>();
    variables.forEach(
        (name, value) -> {
          if (name.startsWith(PREFIX)) {
            overrides.put(name.substring(PREFIX.length()), value);
          }
        });
    Map<String, String> environment = new HashMap<>(variables);
    if (environment.getOrDefault("TABLELOG_WAREHOUSE", "").isEmpty()) {
      // These servers belong to the warehouse on the command line.
      environment.remove("TABLELOG_SERVERS");
    }
    VARIABLE_GROUPS.stream()
        .filter(group -> !Collections.disjoint(group, overrides.keySet()))
        .forEach(environment.keySet()::removeAll);
    environment.putAll(overrides);
    return environment;
  }
}
