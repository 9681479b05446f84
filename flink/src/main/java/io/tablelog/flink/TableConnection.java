package io.tablelog.flink;

import com.google.common.base.Splitter;
import io.tablelog.client.Catalog;
import java.io.Serializable;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * How a task manager reaches a table.
 *
 * @param requiresServer whether to wait for one of {@code servers} instead of committing directly
 * @param environment variables that replace those of the task manager's process
 */
record TableConnection(
    String warehouse,
    String tableName,
    List<String> servers,
    boolean requiresServer,
    Map<String, String> environment)
    implements Serializable {
  Catalog openCatalog() {
    Map<String, String> variables = new HashMap<>(System.getenv());
    variables.putAll(environment);
    return Catalog.builder()
        .setWarehouse(warehouse)
        .setEnvironment(variables)
        .setServers(
            servers.isEmpty()
                ? Splitter.on(',')
                    .trimResults()
                    .omitEmptyStrings()
                    .splitToList(variables.getOrDefault("TABLELOG_SERVERS", ""))
                : servers)
        .setDirectFallback(!requiresServer)
        .setOwner("flink")
        .build();
  }

  /** Omits the environment, which may hold credentials. */
  @Override
  public String toString() {
    return warehouse + "/" + tableName;
  }
}
