package io.tablelog.flink.connection;

import com.google.common.base.Splitter;
import io.tablelog.client.Catalog;
import io.tablelog.client.CatalogBuilder;
import java.io.Serializable;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How a task manager reaches a table.
 *
 * @param directFallback null for the client's default
 * @param environment variables that replace those of the task manager's process
 */
public record TableConnection(
    String warehouse,
    String tableName,
    List<String> servers,
    @Nullable Boolean directFallback,
    Map<String, String> environment)
    implements Serializable {
  public static final String DEFAULT_OWNER = "flink";

  /** Returns this process's variables with the overrides, and the secrets that those name. */
  public Map<String, String> resolveEnvironment() {
    Map<String, String> variables = new HashMap<>(System.getenv());
    variables.putAll(environment);
    variables.putAll(SecretVariables.readFiles(environment));
    return variables;
  }

  public Catalog openCatalog(String leaseOwner) {
    Map<String, String> variables = resolveEnvironment();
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
            .setOwner(leaseOwner);
    if (directFallback != null) {
      builder.setDirectFallback(directFallback);
    }
    return builder.build();
  }

  /** Omits the environment, which may hold credentials. */
  @Override
  public String toString() {
    return warehouse + "/" + tableName;
  }
}
