package io.tablelog.enginebench.workload;

import static java.util.Objects.requireNonNull;

import java.io.Serializable;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Where the tables are.
 *
 * @param environment the {@code AWS_*} and {@code TABLELOG_*} variables of a client
 * @param peerLocation the directory or {@code s3://} prefix of the Delta and Iceberg tables
 * @param restEndpoints the Iceberg REST catalog of each table server
 * @param directory the local directory of the run
 */
public record Deployment(
    Map<String, String> environment,
    String peerLocation,
    List<String> restEndpoints,
    String directory)
    implements Serializable {
  public static final String TABLE = "user_tags";

  /** A table with the same columns, on which processes compile their code before the run. */
  public static final String WARM_UP_TABLE = "warm_up";

  /** Returns a deployment with no cluster, whose warehouses are under {@code directory}. */
  public static Deployment ofLocalDisk(Path directory) {
    return new Deployment(
        Map.of("TABLELOG_WAREHOUSE", directory + "/warehouse"),
        directory + "/peers",
        List.of(),
        directory.toString());
  }

  /** Returns a copy whose clients send their storage requests to {@code endpoint}. */
  public Deployment withStorageEndpoint(String endpoint) {
    Map<String, String> variables = new HashMap<>(environment);
    variables.put("AWS_ENDPOINT_URL", endpoint);
    variables.put("TABLELOG_S3_ENDPOINTS", endpoint);
    return new Deployment(variables, peerLocation, restEndpoints, directory);
  }

  /** Returns a copy whose Iceberg clients read the export of {@code formatVersion}. */
  public Deployment withIcebergFormat(int formatVersion) {
    String suffix = formatVersion == 2 ? "" : "-v" + formatVersion;
    List<String> endpoints = restEndpoints.stream().map(endpoint -> endpoint + suffix).toList();
    return new Deployment(environment, peerLocation, endpoints, directory);
  }

  public String getTablelogWarehouse() {
    return getVariable("TABLELOG_WAREHOUSE");
  }

  /** Returns the comma-separated table servers, or the empty string for direct mode. */
  public String getServers() {
    return environment.getOrDefault("TABLELOG_SERVERS", "");
  }

  public boolean usesObjectStore() {
    return peerLocation.startsWith("s3://");
  }

  /** Returns the catalog properties with which Iceberg reaches the files. */
  public Map<String, String> getIcebergFileIoProperties() {
    return usesObjectStore()
        ? Map.of(
            "io-impl", "org.apache.iceberg.aws.s3.S3FileIO",
            "s3.endpoint", getVariable("AWS_ENDPOINT_URL"),
            "s3.path-style-access", "true",
            "s3.access-key-id", getVariable("AWS_ACCESS_KEY_ID"),
            "s3.secret-access-key", getVariable("AWS_SECRET_ACCESS_KEY"),
            "client.region", getVariable("AWS_REGION"))
        : Map.of();
  }

  public String getVariable(String name) {
    return requireNonNull(environment.get(name), name);
  }
}
