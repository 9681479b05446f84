package io.tablelog.architecture;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An entry's operation and a lease's owner are labels for people. Code reads typed purposes. */
class LabelTest {
  private static final String LABEL = "(getOperation|operation|getOwner|owner)\\(\\)\\s*";
  private static final String COMPARISON =
      "(equals|equalsIgnoreCase|startsWith|endsWith|contains|matches|matcher)";
  private static final Pattern LABEL_COMPARISON =
      Pattern.compile(
          "\\."
              + LABEL
              + "(\\.|::)"
              + COMPARISON
              + "\\b|("
              + COMPARISON
              + "|switch )\\(\\s*[\\w.()]*\\."
              + LABEL
              + "\\)");

  private static final Map<String, String> REASONS_BY_EXEMPT_CLASS =
      Map.of(
          "Purposes", "derives the purposes of old data",
          "LeaseHolders", "format version 1 stores the holder in the owner",
          "LogRedaction", "removes the comment of an operation",
          "BatchLeases", "the owner names the writers of a lease, as in earlier releases",
          "RunId", "the owner names the Flink job of a lease, as in earlier releases");

  @Test
  void comparesLabelsOnlyWhereOldDataHasNothingElse() throws IOException {
    Set<String> classNames = new TreeSet<>();
    for (String module : Modules.ALLOWED_DEPENDENCIES.keySet()) {
      if (module.startsWith("testing/")) {
        continue;
      }
      try (Stream<Path> paths = Files.walk(Modules.REPOSITORY.resolve(module + "/src/main/java"))) {
        for (Path path : paths.filter(Files::isRegularFile).toList()) {
          if (LABEL_COMPARISON.matcher(Files.readString(path)).find()) {
            classNames.add(path.getFileName().toString().replace(".java", ""));
          }
        }
      }
    }

    assertThat(classNames).contains("Purposes").isSubsetOf(REASONS_BY_EXEMPT_CLASS.keySet());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "entry.operation().equals(\"rename\")",
        "\"upsert\".equals(change.entry().operation())",
        "OPERATIONS.contains(entry.operation())",
        "lease.getOwner()\n    .startsWith(PREFIX)",
        "labels.stream().anyMatch(lease.getOwner()::contains)",
        "switch (entry.getOperation()) {"
      })
  void recognizesAComparison(String source) {
    assertThat(source).containsPattern(LABEL_COMPARISON);
  }
}
