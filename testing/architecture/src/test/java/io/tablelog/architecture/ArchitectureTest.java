package io.tablelog.architecture;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideOutsideOfPackages;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static java.util.Map.entry;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.ArchConfiguration;
import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.Dependency;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

class ArchitectureTest {
  private static final Path REPOSITORY = Path.of("../..").toAbsolutePath().normalize();

  /** A module may use these modules and, transitively, those that they may use. */
  private static final Map<String, List<String>> ALLOWED_DEPENDENCIES =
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
          entry("rows/maintenance", List.of("rows/jobs")),
          entry("server/iceberg", List.of("rows/parquet")),
          entry("server", List.of("rows/maintenance", "server/iceberg")),
          entry("connectors/spark", List.of("rows/planner")),
          entry("connectors/flink", List.of("rows/jobs")),
          entry("cli", List.of("rows/data", "server", "testing/simulator")),
          entry("testing/promise-check", List.of("cli")),
          entry("testing/bench", List.of("cli")),
          entry("testing/bench-peers", List.of("testing/bench")));

  private static JavaClasses classes;

  @BeforeAll
  static void importClasses() {
    ArchConfiguration.get().setResolveMissingDependenciesFromClassPath(false);
    classes =
        new ClassFileImporter()
            .importPaths(
                ALLOWED_DEPENDENCIES.keySet().stream()
                    .map(module -> REPOSITORY.resolve(module + "/target/classes"))
                    .toList());
  }

  @Test
  void coversEveryProductModule() throws IOException {
    Set<String> importedModules = new HashSet<>();
    classes.forEach(javaClass -> importedModules.add(findModule(javaClass)));
    try (Stream<Path> directories = Files.walk(REPOSITORY, 2)) {
      assertThat(
              directories
                  .filter(directory -> Files.isDirectory(directory.resolve("src/main/java")))
                  .map(directory -> REPOSITORY.relativize(directory).toString())
                  .filter(module -> !module.startsWith("testing/")))
          .isNotEmpty()
          .isSubsetOf(importedModules);
    }
  }

  @Test
  void usesOnlyAllowedModules() {
    Set<String> violations = new TreeSet<>();
    for (JavaClass origin : classes) {
      Set<String> allowedModules = findAllowedModules(findModule(origin));
      for (Dependency dependency : origin.getDirectDependenciesFromSelf()) {
        JavaClass target = dependency.getTargetClass().getBaseComponentType();
        if (classes.contain(target.getName()) && !allowedModules.contains(findModule(target))) {
          violations.add(dependency.getDescription());
        }
      }
    }
    assertThat(violations).isEmpty();
  }

  @Test
  void keepsEachPackageInOneModule() {
    Map<String, Set<String>> modulesByPackage = new HashMap<>();
    for (JavaClass javaClass : classes) {
      modulesByPackage
          .computeIfAbsent(javaClass.getPackageName(), name -> new TreeSet<>())
          .add(findModule(javaClass));
    }
    modulesByPackage.forEach((name, modules) -> assertThat(modules).as(name).hasSize(1));
  }

  @Test
  void hasNoPackageCycles() {
    slices().matching("io.tablelog.(**)").should().beFreeOfCycles().check(classes);
  }

  @Test
  void keepsCoreDeterministic() {
    noClasses()
        .that(
            resideInAPackage("io.tablelog.core..")
                .and(resideOutsideOfPackages("io.tablelog.core.runtime")))
        .should()
        .callMethod(System.class, "currentTimeMillis")
        .orShould()
        .callMethod(System.class, "nanoTime")
        .orShould()
        .callMethod(Instant.class, "now")
        .orShould()
        .callMethod(UUID.class, "randomUUID")
        .orShould()
        .callMethod(ThreadLocalRandom.class, "current")
        .orShould()
        .dependOnClassesThat()
        .haveNameMatching("java\\.net\\..*(Socket|Http).*|io\\.grpc\\..*")
        .because("the simulation supplies the clock, the random source and the transport")
        .check(classes);
  }

  @Test
  void distinguishesLiveFromPhysicalRows() {
    noClasses()
        .should()
        .accessTargetWhere(
            DescribedPredicate.describe(
                "the target is DataFile.getRowCount",
                access ->
                    access
                        .getTarget()
                        .getFullName()
                        .equals("io.tablelog.core.file.DataFile.getRowCount()")))
        .because("getLiveRowCount and getPhysicalRowCount say whether deleted rows count")
        .check(classes);
  }

  @Test
  void keepsHistoryCheckerIndependentOfProduct() {
    noClasses()
        .that()
        .resideInAPackage("io.tablelog.bench.check..")
        .should()
        .dependOnClassesThat(
            resideInAPackage("io.tablelog..").and(resideOutsideOfPackages("io.tablelog.bench..")))
        .allowEmptyShould(true)
        .check(classes);
  }

  @Test
  void keepsPromiseRulesIndependentOfProduct() {
    noClasses()
        .that()
        .resideInAnyPackage("io.tablelog.promisecheck.check", "io.tablelog.promisecheck.history")
        .should()
        .dependOnClassesThat(
            resideInAPackage("io.tablelog..")
                .and(resideOutsideOfPackages("io.tablelog.promisecheck..")))
        .check(classes);
  }

  private static String findModule(JavaClass javaClass) {
    String path =
        REPOSITORY.relativize(Path.of(javaClass.getSource().orElseThrow().getUri())).toString();
    return path.substring(0, path.indexOf("/target/"));
  }

  private static Set<String> findAllowedModules(String module) {
    Set<String> modules = new HashSet<>(Set.of(module));
    ALLOWED_DEPENDENCIES
        .get(module)
        .forEach(dependency -> modules.addAll(findAllowedModules(dependency)));
    return modules;
  }
}
