package io.tablelog.architecture;

import static io.tablelog.architecture.Modules.REPOSITORY;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaMember;
import java.io.IOException;
import java.nio.file.Files;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** Checks the names in docs/architecture.md against the code. */
class ArchitecturePageTest {
  @Test
  void namesOnlyExistingClassesAndMethods() throws IOException {
    Set<String> existingNames = new HashSet<>();
    for (JavaClass type : Modules.CLASSES) {
      for (String name :
          List.of(type.getSimpleName(), type.getName().replace("io.tablelog.", ""))) {
        existingNames.add(name);
        for (JavaMember method : type.getAllMethods()) {
          existingNames.add(name + "." + method.getName());
        }
      }
    }
    List<String> names = findMatches("docs/architecture.md", "`((?:[a-z0-9]+\\.)*[A-Z][\\w.]+)`");
    assertThat(names).contains("core.log.LogWriter.createLogFile", "StatementRun.runRounds");
    assertThat(names).filteredOn(name -> !existingNames.contains(name)).isEmpty();
  }

  @Test
  void listsEveryProductModuleAfterItsDependencies() throws IOException {
    List<String> directories = findMatches("docs/architecture.md", "(?m)^\\| `([a-z0-9/-]+)/` \\|");
    assertThat(directories).allSatisfy(name -> assertThat(REPOSITORY.resolve(name)).isDirectory());
    for (String module : Modules.ALLOWED_DEPENDENCIES.keySet()) {
      if (!module.startsWith("testing/")) {
        assertThat(directories.subList(0, directories.indexOf(module) + 1))
            .as("The rows up to %s", module)
            .containsAll(Modules.findAllowedModules(module));
      }
    }
  }

  private static List<String> findMatches(String path, String regex) throws IOException {
    return Pattern.compile(regex)
        .matcher(Files.readString(REPOSITORY.resolve(path)))
        .results()
        .map(match -> match.group(1))
        .toList();
  }
}
