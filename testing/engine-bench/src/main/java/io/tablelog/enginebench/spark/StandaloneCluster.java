package io.tablelog.enginebench.spark;

import io.tablelog.enginebench.worker.Assignment;
import io.tablelog.enginebench.worker.Recorder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.spark.SparkConf;
import org.apache.spark.deploy.LocalSparkCluster;

/** A Spark master and worker in one process, whose child processes are the executors. */
public record StandaloneCluster(String homeDirectory) implements Assignment {
  /** More than all applications request together. */
  private static final int CORE_COUNT = 1024;

  private static final int MEMORY_MEBIBYTES = 1 << 20;

  /** Returns the variables with which the process launches executors on {@code classPath}. */
  public Map<String, String> getEnvironment(String classPath) {
    return Map.of(
        "SPARK_HOME", homeDirectory,
        "SPARK_DIST_CLASSPATH", classPath,
        "SPARK_SCALA_VERSION", "2.13");
  }

  /** Returns the master's URL, once the process is ready. */
  public String readMasterUrl() throws IOException {
    return Files.readString(getUrlFile());
  }

  @Override
  public List<Consumer<Recorder>> prepareTasks() {
    SparkConf settings =
        new SparkConf()
            .set("spark.master.ui.port", "0")
            .set("spark.worker.ui.port", "0")
            // Executors exit repeatedly while their driver is paused.
            .set("spark.deploy.maxExecutorRetries", "-1");
    try {
      Files.createDirectories(Path.of(homeDirectory, "jars"));
      Files.writeString(
          getUrlFile(),
          LocalSparkCluster.apply(1, CORE_COUNT, MEMORY_MEBIBYTES, settings).start()[0]);
    } catch (IOException failure) {
      throw new UncheckedIOException(failure);
    }
    return List.of();
  }

  private Path getUrlFile() {
    return Path.of(homeDirectory, "master-url");
  }
}
