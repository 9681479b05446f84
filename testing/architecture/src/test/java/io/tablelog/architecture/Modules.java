package io.tablelog.architecture;

import static java.util.Map.entry;

import com.tngtech.archunit.ArchConfiguration;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The modules with their allowed dependencies and their compiled classes. */
final class Modules {
  static final Path REPOSITORY = Path.of("../..").toAbsolutePath().normalize();

  /** A module may use these modules and, transitively, those that they may use. */
  static final Map<String, List<String>> ALLOWED_DEPENDENCIES =
      Map.ofEntries(
          entry("testing/test-support", List.of()),
          entry("testing/simulator", List.of()),
          entry("storage/api", List.of()),
          entry("storage/s3", List.of("storage/api")),
          entry("core", List.of("storage/api")),
          entry("protocol", List.of("core")),
          entry("client", List.of("protocol", "storage/s3")),
          entry("rows/parquet", List.of("client")),
          entry("rows/jobs", List.of("rows/parquet")),
          entry("rows/planner", List.of("rows/jobs")),
          entry("rows/sequencer", List.of("rows/planner")),
          entry("rows/data", List.of("rows/sequencer")),
          entry("rows/maintenance", List.of("rows/sequencer")),
          entry("rows/migration", List.of("rows/jobs")),
          entry("server/iceberg", List.of("rows/parquet")),
          entry("server", List.of("rows/maintenance", "rows/sequencer", "server/iceberg")),
          entry("connectors/spark", List.of("rows/maintenance")),
          entry("connectors/flink", List.of("rows/sequencer")),
          entry("connectors/kafka-connect", List.of("rows/sequencer")),
          entry("cli", List.of("rows/data", "rows/migration", "server")),
          entry("testing/local-cluster", List.of("cli", "testing/simulator")),
          entry("testing/promise-check", List.of("testing/local-cluster")),
          entry("testing/bench", List.of("testing/local-cluster")),
          entry("testing/bench-peers", List.of("testing/bench")));

  static final JavaClasses CLASSES = importClasses();

  private Modules() {}

  private static JavaClasses importClasses() {
    ArchConfiguration.get().setResolveMissingDependenciesFromClassPath(false);
    return new ClassFileImporter()
        .importPaths(
            ALLOWED_DEPENDENCIES.keySet().stream()
                .map(module -> REPOSITORY.resolve(module + "/target/classes"))
                .toList());
  }

  static String findModule(JavaClass javaClass) {
    String path =
        REPOSITORY.relativize(Path.of(javaClass.getSource().orElseThrow().getUri())).toString();
    return path.substring(0, path.indexOf("/target/"));
  }

  static Set<String> findAllowedModules(String module) {
    Set<String> modules = new HashSet<>(Set.of(module));
    ALLOWED_DEPENDENCIES
        .get(module)
        .forEach(dependency -> modules.addAll(findAllowedModules(dependency)));
    return modules;
  }
}
