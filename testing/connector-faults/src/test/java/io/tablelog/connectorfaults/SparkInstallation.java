package io.tablelog.connectorfaults;

import io.tablelog.cli.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Spark, from Maven's jars. Each application runs its executors as child processes. */
final class SparkInstallation {
  private static final Path BUILD_DIRECTORY = Path.of("spark-jobs/target").toAbsolutePath();
  private static final String OPENED_PACKAGES =
      "java.lang java.lang.invoke java.net java.nio java.util sun.nio.ch sun.util.calendar";

  private final Supervisor supervisor;
  private final Path home;
  private final String classPath;

  SparkInstallation(Supervisor supervisor, LocalCluster cluster, int executorCount)
      throws IOException {
    this.supervisor = supervisor;
    this.home = supervisor.getDirectory().resolve("spark-home");
    this.classPath = Files.readString(BUILD_DIRECTORY.resolve("classpath.txt"));
    Files.writeString(
        Files.createDirectory(home).resolve("spark-defaults.conf"),
        """
        spark.master local-cluster[%d,%d,1024]
        spark.jars %s
        spark.local.dir %s
        spark.executor.extraJavaOptions -Xms64m %s
        spark.extraListeners io.tablelog.connectorfaults.spark.TaskReporter
        spark.sql.extensions io.tablelog.spark.extension.TablelogExtensions
        spark.sql.catalog.lake io.tablelog.spark.TablelogCatalog
        spark.sql.catalog.lake.warehouse %s
        spark.sql.catalog.lake.lease-timeout 30s
        spark.sql.defaultCatalog lake
        spark.sql.shuffle.partitions 2
        spark.sql.streaming.checkpointLocation %s
        spark.sql.streaming.minBatchesToRetain 2
        spark.hadoop.fs.s3a.endpoint %s
        spark.hadoop.fs.s3a.endpoint.region us-east-1
        spark.hadoop.fs.s3a.path.style.access true
        spark.hadoop.fs.s3a.access.key simulator
        spark.hadoop.fs.s3a.secret.key simulator
        spark.ui.enabled false
        spark.master.ui.port 0
        spark.worker.ui.port 0
        spark.executor.heartbeatInterval 2s
        spark.network.timeout 10s
        spark.network.timeoutInterval 2s
        spark.speculation true
        """
            .formatted(
                executorCount,
                2 / executorCount,
                System.getProperty("spark.connector"),
                home,
                String.join(" ", Supervisor.JVM_OPTIONS),
                cluster.getWarehouse(),
                SparkCheckpoints.LOCATION,
                cluster.getStorageEndpoints().get(0)));
  }

  Service startApplication(String name, String className, List<String> jobArguments)
      throws IOException {
    List<String> arguments = new ArrayList<>();
    for (String packageName : OPENED_PACKAGES.split(" ")) {
      arguments.add("--add-opens=java.base/" + packageName + "=ALL-UNNAMED");
    }
    arguments.add("-Djava.io.tmpdir=" + home);
    arguments.add("org.apache.spark.deploy.SparkSubmit");
    arguments.add("--class=io.tablelog.connectorfaults.spark." + className);
    arguments.add(BUILD_DIRECTORY.resolve("job.jar").toString());
    arguments.addAll(jobArguments);
    Map<String, String> environment =
        Map.of(
            "SPARK_HOME",
            createApplicationHome(name).toString(),
            "SPARK_CONF_DIR",
            home.toString(),
            "SPARK_DIST_CLASSPATH",
            classPath,
            "SPARK_SCALA_VERSION",
            "2.13",
            "SPARK_LOCAL_IP",
            "127.0.0.1");
    return new Service(supervisor, new JavaCommand(name, classPath, arguments, environment));
  }

  /**
   * Applications that start in the same second have one id, so they cannot share a work directory.
   */
  private Path createApplicationHome(String name) throws IOException {
    return Files.createDirectories(home.resolve(name).resolve("jars")).getParent();
  }
}
