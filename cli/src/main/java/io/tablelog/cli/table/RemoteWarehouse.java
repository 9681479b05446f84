package io.tablelog.cli.table;

import io.tablelog.cli.framework.GlobalOptions;
import io.tablelog.client.Catalog;
import java.util.HashMap;
import java.util.Map;

/** The second warehouse of {@code backup} and {@code promote}. */
final class RemoteWarehouse {
  static final String HELP =
      "A variable with the prefix TABLELOG_REMOTE_, such as TABLELOG_REMOTE_AWS_REGION, applies only to the other warehouse.";

  private static final String PREFIX = "TABLELOG_REMOTE_";

  private RemoteWarehouse() {}

  static Catalog openCatalog(String location, GlobalOptions options) {
    Map<String, String> environment = new HashMap<>(options.getEnvironment());
    options
        .getEnvironment()
        .forEach(
            (name, value) -> {
              if (name.startsWith(PREFIX)) {
                environment.put(name.substring(PREFIX.length()), value);
              }
            });
    return Catalog.builder()
        .setWarehouse(location)
        .setEnvironment(environment)
        .setRequestTimeout(options.getTimeout())
        .build();
  }
}
