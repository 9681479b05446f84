package io.tablelog.architecture;

import static java.util.stream.Collectors.toCollection;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PublicApiTest {
  private static final Path SIGNATURE_FILE = Path.of("public-api.txt");
  private static final Pattern CODE = Pattern.compile("(?s)```.*?```|`[^`\\n]+`");
  private static final Pattern WORD = Pattern.compile("\\w+");
  private static final PublicApi API = new PublicApi(Modules.CLASSES);

  @Test
  void exposesNoEngineOrProtobufType() {
    assertThat(API.getLeaks()).isEmpty();
  }

  /** With {@code -Dapi.record}, it first adds the new signatures. It never deletes one. */
  @Test
  void keepsEveryRecordedSignature() throws IOException {
    Set<String> current =
        API.getTypes().stream().flatMap(ApiSignatures::describeType).collect(toSet());
    Set<String> recorded = new TreeSet<>(Files.readAllLines(SIGNATURE_FILE));
    if (Boolean.getBoolean("api.record")) {
      recorded.addAll(current);
      Files.write(SIGNATURE_FILE, recorded);
    }
    assertThat(recorded).isNotEmpty();
    assertThat(recorded.stream().filter(line -> !current.contains(line)))
        .as(
            "Removed or changed signatures. If that is intended, delete their lines from %s,"
                + " and add an upgrade step to CHANGELOG.md",
            SIGNATURE_FILE.toAbsolutePath())
        .isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "guides/stream",
        "guides/upsert",
        "reference/cleanup",
        "reference/conditions",
        "reference/flink",
        "reference/import",
        "reference/java-api",
        "reference/maintenance",
        "reference/row-changes",
        "reference/rows",
        "reference/storage",
        "reference/upserts"
      })
  void includesEveryTypeThatGuideNames(String guide) throws IOException {
    Set<String> otherWords =
        CODE.matcher(Files.readString(Modules.REPOSITORY.resolve("docs/" + guide + ".md")))
            .results()
            .filter(code -> code.group().startsWith("```java") || !code.group().startsWith("```"))
            .flatMap(code -> WORD.matcher(code.group()).results())
            .map(MatchResult::group)
            .collect(toCollection(TreeSet::new));
    API.getTypes().forEach(type -> otherWords.remove(type.getSimpleName()));
    assertThat(
            Modules.CLASSES.stream()
                .filter(type -> type.isTopLevelClass() && PublicApi.isAccessible(type))
                .filter(type -> !Modules.findModule(type).startsWith("testing/"))
                .filter(type -> otherWords.contains(type.getSimpleName()))
                .map(JavaClass::getName))
        .as("Types that no entry point in PublicApi reaches")
        .isEmpty();
  }
}
