package io.tablelog.bench;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.Objects.requireNonNull;

import com.google.common.io.MoreFiles;
import io.tablelog.bench.environment.BenchEnvironment;
import io.tablelog.bench.history.Preload;
import io.tablelog.bench.load.LoadedTable;
import io.tablelog.bench.load.TablePlan;
import io.tablelog.bench.worker.RunDescription;
import io.tablelog.bench.workload.Workload;
import io.tablelog.cli.cluster.ClusterSettings;
import io.tablelog.cli.cluster.LocalCluster;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A directory with the disks of a stopped cluster after a preload, and the model of its tables. */
final class SavedPreload {
  private static final String TABLE_PREFIX = "bench";
  private static final Set<String> IMMUTABLE_EXTENSIONS = Set.of("sst", "blob");

  private final Path directory;
  private final Workload workload;
  private final RunDescription run;
  private final int storageNodeCount;

  SavedPreload(Path directory, RunDescription run, int storageNodeCount) {
    this.directory = directory;
    this.workload = run.parseWorkload();
    this.run = run;
    this.storageNodeCount = storageNodeCount;
  }

  /**
   * Copies the disks into a cluster that has not started. Runs the preload first if none is saved.
   */
  List<LoadedTable> restorePreload(Path clusterDirectory) throws IOException, InterruptedException {
    Path descriptionFile = directory.resolve("description.txt");
    if (!Files.exists(descriptionFile)) {
      savePreload();
      Files.writeString(descriptionFile, describePreload());
    }
    checkArgument(
        Files.readString(descriptionFile).equals(describePreload()),
        "%s holds another preload; this run needs:\n%s",
        directory,
        describePreload());
    copyDisks(clusterDirectory);
    List<LoadedTable> tables = new ArrayList<>();
    try (DataInputStream input =
        new DataInputStream(
            new BufferedInputStream(Files.newInputStream(getModelFile()), 1 << 20))) {
      for (TablePlan plan : TablePlan.planTables(workload, TABLE_PREFIX)) {
        tables.add(plan.withPreload(Preload.readFrom(input)));
      }
    }
    return tables;
  }

  private void savePreload() throws IOException, InterruptedException {
    try (Stream<Path> entries = Files.list(Files.createDirectories(directory))) {
      checkArgument(
          entries.findAny().isEmpty(), "%s is not empty and holds no complete preload", directory);
    }
    try (LocalCluster cluster =
            LocalCluster.startCluster(
                getClusterDirectory(), new ClusterSettings(storageNodeCount, 0, "none"));
        BenchEnvironment environment = BenchEnvironment.ofCluster(cluster);
        DataOutputStream output =
            new DataOutputStream(
                new BufferedOutputStream(Files.newOutputStream(getModelFile()), 1 << 20))) {
      for (LoadedTable table : TablePreloads.preloadTables(run, TABLE_PREFIX, environment)) {
        table.history().getPreload().writeTo(output);
      }
    }
  }

  private void copyDisks(Path clusterDirectory) throws IOException {
    Path source = getClusterDirectory();
    try (Stream<Path> files = Files.walk(source)) {
      for (Path file : files.filter(Files::isRegularFile).map(source::relativize).toList()) {
        // A node's disk is NODE/data. The other files describe the stopped processes.
        if (file.getNameCount() > 2 && file.getName(1).toString().equals("data")) {
          MoreFiles.createParentDirectories(clusterDirectory.resolve(file));
          copyFile(source.resolve(file), clusterDirectory.resolve(file));
        }
      }
    }
  }

  /** Links the files that a storage node never modifies, which are nearly all of its bytes. */
  private static void copyFile(Path source, Path target) throws IOException {
    boolean isImmutable =
        IMMUTABLE_EXTENSIONS.contains(MoreFiles.getFileExtension(source))
            || requireNonNull(source.getParent()).endsWith("chunks");
    if (isImmutable && Files.getFileStore(source).equals(Files.getFileStore(target.getParent()))) {
      Files.createLink(target, source);
    } else {
      Files.copy(source, target);
    }
  }

  private String describePreload() {
    return "system=%s storage_nodes=%d seed=%d\n"
            .formatted(run.systemName(), storageNodeCount, workload.seed())
        + workload.tables().stream()
            .map(
                group ->
                    "count=%d file_count=%d partition_count=%d column_count=%d log_entry_count=%d\n"
                        .formatted(
                            group.count(),
                            group.fileCount(),
                            group.partitionCount(),
                            group.columnCount(),
                            group.logEntryCount()))
            .collect(Collectors.joining());
  }

  private Path getClusterDirectory() {
    return directory.resolve("cluster");
  }

  private Path getModelFile() {
    return directory.resolve("model.bin");
  }
}
