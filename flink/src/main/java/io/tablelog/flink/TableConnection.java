package io.tablelog.flink;

import com.google.common.base.Splitter;
import io.tablelog.client.Catalog;
import io.tablelog.client.CatalogBuilder;
import java.io.Serializable;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * How a task manager reaches a table.
 *
 * @param environment variables that replace those of the task manager's process
 */
record TableConnection(
    String warehouse, String tableName, List<String> servers, Map<String, String> environment)
    implements Serializable {
  Catalog openCatalog() {
    Map<String, String> variables = new HashMap<>(System.getenv());
    variables.putAll(environment);
    CatalogBuilder builder =
        Catalog.builder()
            .setWarehouse(warehouse)
            .setEnvironment(variables)
            .setServers(
                servers.isEmpty()
                    ? Splitter.on(',')
                        .trimResults()
                        .omitEmptyStrings()
                        .splitToList(variables.getOrDefault("TABLELOG_SERVERS", ""))
                    : servers)
            .setOwner("flink");
    Optional.ofNullable(variables.get("TABLELOG_TOKEN")).ifPresent(builder::setToken);
    return builder.build();
  }

  /** Omits the environment, which may hold credentials. */
  @Override
  public String toString() {
    return warehouse + "/" + tableName;
  }
}
