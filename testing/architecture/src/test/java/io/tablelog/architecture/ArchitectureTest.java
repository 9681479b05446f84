package io.tablelog.architecture;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideOutsideOfPackages;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static io.tablelog.architecture.Modules.REPOSITORY;
import static io.tablelog.architecture.Modules.findAllowedModules;
import static io.tablelog.architecture.Modules.findModule;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.Dependency;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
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
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class ArchitectureTest {
  private final JavaClasses classes = Modules.CLASSES;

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

  /** A directory such as {@code rows} groups modules, and must be a layer as a whole. */
  @Test
  void hasNoCyclesBetweenRootDirectories() {
    Map<String, Set<String>> usedDirectories = new HashMap<>();
    for (String module : Modules.ALLOWED_DEPENDENCIES.keySet()) {
      findAllowedModules(module).stream()
          .map(ArchitectureTest::getRootDirectory)
          .forEach(
              usedDirectories.computeIfAbsent(getRootDirectory(module), key -> new HashSet<>())
                  ::add);
    }
    List<String> layers =
        List.of(
            "storage",
            "core",
            "protocol",
            "client",
            "rows",
            "server",
            "connectors",
            "cli",
            "testing");
    usedDirectories.forEach(
        (directory, used) ->
            assertThat(used)
                .as(directory)
                .isSubsetOf(layers.subList(0, layers.indexOf(directory) + 1)));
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

  /** The client's API delegates to its internal packages, which use the API's value types. */
  @Test
  void hasNoPackageCycles() {
    slices()
        .matching("io.tablelog.(**)")
        .should()
        .beFreeOfCycles()
        .ignoreDependency(
            resideInAPackage("io.tablelog.client"),
            resideInAPackage("io.tablelog.client.internal.."))
        .check(classes);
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

  private static String getRootDirectory(String module) {
    return Path.of(module).getName(0).toString();
  }
}
