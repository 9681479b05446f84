package io.tablelog.enginebench.dashboard;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.tablelog.enginebench.spark.SparkTable;
import io.tablelog.enginebench.spark.TableFormat;
import io.tablelog.enginebench.spark.TablelogFormat;
import io.tablelog.enginebench.workload.DayTotals;
import io.tablelog.enginebench.workload.Deployment;
import io.tablelog.enginebench.workload.StreamLoad;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;

/** An engine that answers dashboard queries. */
public enum QueryEngine {
  /** Spark with Tablelog's connector. The others use the Iceberg REST catalog. */
  SPARK,
  TRINO,
  PYICEBERG;

  private static final ObjectMapper MAPPER = new ObjectMapper();

  String getLabel() {
    return name().toLowerCase(Locale.ROOT);
  }

  /** Starts the engine, and returns its query of the hot day. The engine ends with the worker. */
  Callable<DayTotals> startEngine(Deployment deployment, int threadCount) throws IOException {
    return switch (this) {
      case SPARK -> startSpark(deployment, threadCount);
      case TRINO -> startShell(deployment, DayTotals.formatQuery(Deployment.TABLE));
      case PYICEBERG -> startShell(deployment, Deployment.TABLE + " " + StreamLoad.HOT_DAY);
    };
  }

  private static Callable<DayTotals> startSpark(Deployment deployment, int threadCount) {
    TableFormat format = new TablelogFormat();
    SparkSession spark = SparkTable.startSpark(deployment, List.of(format), threadCount);
    String query = DayTotals.formatQuery(format.qualifyName(Deployment.TABLE));
    return () -> {
      Row row = spark.sql(query).first();
      return new DayTotals(row.getLong(0), row.getLong(1), row.getLong(2));
    };
  }

  private Callable<DayTotals> startShell(Deployment deployment, String request) throws IOException {
    String launcher = requireNonNull(System.getenv("QUERY_SHELL"), "QUERY_SHELL");
    ProcessBuilder builder =
        new ProcessBuilder(launcher, getLabel(), deployment.restEndpoints().get(0))
            .redirectError(ProcessBuilder.Redirect.INHERIT);
    builder.environment().putAll(deployment.environment());
    Process shell = builder.start();
    return () -> {
      shell.outputWriter(UTF_8).append(request).append('\n').flush();
      return readTotals(shell);
    };
  }

  private static DayTotals readTotals(Process shell) throws IOException {
    String response =
        shell
            .inputReader(UTF_8)
            .lines()
            .filter(line -> line.startsWith("{"))
            .findFirst()
            .orElseThrow(() -> new IOException("The engine has exited"));
    JsonNode row = MAPPER.readTree(response).at("/rows/0");
    if (row.isMissingNode()) {
      throw new IOException(response);
    }
    return new DayTotals(row.get(0).asLong(), row.get(1).asLong(), row.get(2).asLong());
  }
}
