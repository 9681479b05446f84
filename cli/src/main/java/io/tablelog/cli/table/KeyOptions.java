package io.tablelog.cli.table;

import static com.google.common.base.Preconditions.checkArgument;

import io.tablelog.core.schema.PartitionSpec;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that declare a table's primary key. */
final class KeyOptions {
  @Option(
      names = "--primary-key",
      order = 20,
      paramLabel = "COLUMN",
      description = "The columns by which upsert addresses rows.")
  private List<String> columns = new ArrayList<>();

  @Option(
      names = "--sequence-column",
      order = 21,
      paramLabel = "COLUMN",
      description = "With --primary-key: ignore a change whose value here is below the stored one.")
  private @Nullable String sequenceColumn;

  /** Returns the key's columns, which are none if no key is declared. */
  List<String> getColumns() {
    checkArgument(columns.stream().noneMatch(String::isBlank), "--primary-key needs a column");
    checkArgument(
        sequenceColumn == null || !columns.isEmpty(), "--sequence-column requires --primary-key");
    return columns.stream()
        .flatMap(list -> PartitionSpec.splitTerms(list).stream())
        .map(QuotedNames::unquoteName)
        .toList();
  }

  @Nullable String getSequenceColumn() {
    return sequenceColumn == null ? null : QuotedNames.unquoteName(sequenceColumn);
  }
}
