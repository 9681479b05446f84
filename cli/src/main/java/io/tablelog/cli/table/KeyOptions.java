package io.tablelog.cli.table;

import static com.google.common.base.Preconditions.checkArgument;

import io.tablelog.core.schema.PartitionSpec;
import io.tablelog.core.schema.SchemaChange;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options that declare a table's primary key. */
final class KeyOptions {
  /** Splits at the first equals sign outside double quotes. */
  private static final Pattern GROUP_PATTERN =
      Pattern.compile("((?:[^\"=]|\"[^\"]*+\")++)=(.*)", Pattern.DOTALL);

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

  @Option(
      names = "--sequence-group",
      order = 21,
      paramLabel = "SEQUENCE=COLUMNS",
      description =
          "Order the upserts of these comma-separated columns by their own sequence column. With no columns, remove the group.")
  private List<String> sequenceGroups = new ArrayList<>();

  List<SchemaChange> listGroupChanges() {
    return sequenceGroups.stream().map(KeyOptions::parseGroup).toList();
  }

  private static SchemaChange parseGroup(String text) {
    Matcher parts = GROUP_PATTERN.matcher(text);
    checkArgument(
        parts.matches(), "--sequence-group=%s must have the form SEQUENCE=COLUMN,COLUMN", text);
    return SchemaChange.setSequenceGroup(
        QuotedNames.unquoteName(parts.group(1).strip()),
        PartitionSpec.splitTerms(parts.group(2)).stream().map(QuotedNames::unquoteName).toList());
  }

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
