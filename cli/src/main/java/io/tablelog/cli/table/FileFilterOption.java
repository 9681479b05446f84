package io.tablelog.cli.table;

import io.tablelog.client.Snapshot;
import io.tablelog.core.expression.Predicate;
import io.tablelog.core.expression.Predicates;
import io.tablelog.data.DataEngine;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The option that prunes a file listing. */
final class FileFilterOption {
  @Option(
      names = "--where",
      order = 30,
      paramLabel = "PREDICATE",
      description = "Only files that may hold a row which matches this SQL predicate.")
  private @Nullable String predicateText;

  @Mixin private final DialectOption dialect = new DialectOption();

  boolean isSpecified() {
    return predicateText != null;
  }

  Predicate getPredicate(Snapshot snapshot) {
    if (predicateText == null) {
      return Predicates.alwaysTrue();
    }
    try (DataEngine engine =
        DataEngine.builder().setFileAccessAllowed(true).setDialect(dialect.getDialect()).build()) {
      return engine.parsePredicate(snapshot.getDefinition().getSchema(), predicateText);
    }
  }
}
