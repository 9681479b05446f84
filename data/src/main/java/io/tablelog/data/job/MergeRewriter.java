package io.tablelog.data.job;

import static com.google.common.base.Preconditions.checkArgument;
import static io.tablelog.data.engine.Sql.quoteName;
import static io.tablelog.data.job.RewriteContext.FILE_NUMBER;
import static java.util.stream.Collectors.joining;

import io.tablelog.core.expression.Predicate;
import io.tablelog.core.expression.Predicates;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.Schema;
import io.tablelog.data.engine.Session;
import io.tablelog.data.engine.Sql;
import io.tablelog.data.file.DataFileWriter;
import io.tablelog.data.file.LocalFiles;
import io.tablelog.data.input.RowSource;
import io.tablelog.data.staging.InputRows;
import io.tablelog.jobs.rewrite.FileRewrite;
import io.tablelog.jobs.rewrite.Rewriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Upserts by key. The temporary table {@code source} holds the input, and {@code matches} records
 * which source rows have a target row in which file, and in which rounds that was so.
 */
final class MergeRewriter implements Rewriter {
  private static final String SOURCE_ROW = "__tablelog_source_row";
  private static final String MOVED = "__tablelog_moved";
  private static final int ROWS_PER_INSERT_GROUP = 2_000_000;
  private static final int PARTITION_GROUP_COUNT = 65_536;

  private final RewriteContext context;
  private final Session session;

  private final List<Field> keys;
  private final Set<Field> updatedFields;
  private final String sourceRows;

  private final List<Integer> discardedFileNumbers = new ArrayList<>();
  private final Map<Integer, List<DataFile>> insertedFilesByGroup = new HashMap<>();
  private int round = 1;

  MergeRewriter(RewriteContext context, RowSource source, List<String> keyColumns) {
    this.context = context;
    this.session = context.getSession();
    Schema schema = context.getDefinition().getSchema();
    List<Field> fields = schema.getFields();
    keys = keyColumns.stream().map(schema::getField).distinct().toList();
    checkArgument(!keys.isEmpty(), "A merge requires at least one key column");
    keys.forEach(
        key ->
            checkArgument(!key.type().isNested(), "Key column '%s' has a nested type", key.name()));
    InputRows input = new InputRows(session, context.getDefinition(), source);
    updatedFields = input.getPresentFields();
    for (Field key : keys) {
      checkArgument(updatedFields.contains(key), "The input lacks key column '%s'", key.name());
    }
    // Positional names keep a column called rowid from hiding DuckDB's.
    String columns = Sql.formatPositionalNames(fields.size());
    input.consumeQuery(
        query -> {
          session.executeSql(
              "CREATE TEMP TABLE source AS FROM (%s) AS q(%s)".formatted(query, columns));
          return true;
        });
    sourceRows =
        "(FROM (SELECT %s, rowid FROM source) AS q(%s, %s))"
            .formatted(columns, Sql.joinNames(fields), SOURCE_ROW);
    checkKeysAreDistinct();
    session.executeSql(
        "CREATE TEMP TABLE matches(file_number INT, source_row BIGINT, first_round INT, discard_round INT)");
  }

  private void checkKeysAreDistinct() {
    List<String> duplicates =
        session.queryTexts(
            "SELECT CAST(struct_pack(%1$s) AS VARCHAR) FROM %2$s WHERE %3$s GROUP BY %1$s HAVING count(*) > 1 LIMIT 1"
                .formatted(Sql.joinNames(keys), sourceRows, joinKeyConditions("%s IS NOT NULL")));
    checkArgument(
        duplicates.isEmpty(),
        "The input has more than one row with the key %s",
        String.join("", duplicates));
  }

  private String joinKeyConditions(String template) {
    return keys.stream()
        .map(key -> template.replace("%s", quoteName(key.name())))
        .collect(joining(" AND "));
  }

  @Override
  public Predicate getReadPredicate() {
    List<Integer> partitionIds = context.getDefinition().getPartitionFieldIds();
    return Predicates.and(
        keys.stream()
            .map(
                key ->
                    KeyRanges.coverValues(
                        session, sourceRows, key, partitionIds.contains(key.id())))
            .toList());
  }

  @Override
  public void discardFiles(List<DataFile> files) {
    files.forEach(file -> discardedFileNumbers.add(context.getFileNumber(file)));
  }

  @Override
  public List<FileRewrite> rewriteFiles(List<DataFile> files) {
    if (!discardedFileNumbers.isEmpty()) {
      session.executeSql(
          "UPDATE matches SET discard_round = %s WHERE discard_round IS NULL AND file_number IN (SELECT unnest(%s))"
              .formatted(round, discardedFileNumbers));
      discardedFileNumbers.clear();
    }

    return context.processBatches(files, this::updateRows);
  }

  /**
   * Reads only the keys of {@code files}, and then rewrites those that have a match. The table
   * {@code updates} has the source rows for each file, so that no rewrite joins the whole source.
   */
  private List<FileRewrite> updateRows(LocalFiles local, List<DataFile> files) {
    String moved =
        context.getDefinition().getPartitionFields().stream()
            .filter(updatedFields::contains)
            .map(field -> " OR t.%1$s IS DISTINCT FROM s.%1$s".formatted(quoteName(field.name())))
            .collect(joining("", "false", ""));
    session.executeSql(
        """
        CREATE OR REPLACE TEMP TABLE updates AS
        SELECT s.*, m.%1$s, m.%2$s FROM %4$s s JOIN (
          SELECT %1$s, %3$s, bool_or(%5$s) AS %2$s FROM (%6$s) t JOIN %4$s s ON %7$s GROUP BY 1, 2
        ) m USING (%3$s);
        INSERT INTO matches SELECT %1$s, %3$s, %8$s, NULL FROM updates
        """
            .formatted(
                FILE_NUMBER,
                MOVED,
                SOURCE_ROW,
                sourceRows,
                moved,
                context.selectNumberedRows(local, files),
                joinKeyConditions("t.%s = s.%s"),
                round));
    String matchedFiles = "SELECT DISTINCT " + FILE_NUMBER + " FROM updates";
    Set<DataFile> filesWithMovedRows =
        Set.copyOf(context.filterFiles(files, matchedFiles + " WHERE " + MOVED));
    return context.rewriteFiles(
        local, context.filterFiles(files, matchedFiles), new UpdateTransform(filesWithMovedRows));
  }

  private final class UpdateTransform implements RewriteContext.Transform {
    private final Set<DataFile> filesWithMovedRows;

    UpdateTransform(Set<DataFile> filesWithMovedRows) {
      this.filesWithMovedRows = filesWithMovedRows;
    }

    @Override
    public String transformRows(String rows, List<DataFile> files) {
      return "SELECT t.* REPLACE (%1$s) FROM (%2$s) t LEFT JOIN (FROM updates WHERE %3$s IN (SELECT unnest(%4$s))) s ON %5$s AND t.%3$s = s.%3$s"
          .formatted(
              Sql.joinItems(updatedFields, MergeRewriter::selectMergedColumn),
              rows,
              FILE_NUMBER,
              files.stream().map(context::getFileNumber).toList(),
              joinKeyConditions("t.%s = s.%s"));
    }

    @Override
    public boolean changesPartition(DataFile file) {
      return filesWithMovedRows.contains(file);
    }
  }

  private static String selectMergedColumn(Field field) {
    return "CASE WHEN %s IS NULL THEN t.%2$s ELSE s.%2$s END AS %2$s"
        .formatted(SOURCE_ROW, quoteName(field.name()));
  }

  /** Writes the unmatched rows in groups, and later only the groups whose matches have changed. */
  @Override
  public List<DataFile> writeInsertedRows() {
    List<Field> partitionFields = context.getDefinition().getPartitionFields();
    String group =
        partitionFields.isEmpty()
            ? SOURCE_ROW + " // " + ROWS_PER_INSERT_GROUP
            : "hash(" + Sql.joinNames(partitionFields) + ") % " + PARTITION_GROUP_COUNT;
    String unmatched =
        "SELECT *, %s AS %s FROM %s s ANTI JOIN (SELECT source_row FROM matches WHERE discard_round IS NULL) m ON m.source_row = s.%s"
            .formatted(group, DataFileWriter.GROUP_NUMBER, sourceRows, SOURCE_ROW);
    if (round == 1) {
      insertedFilesByGroup.putAll(context.getWriter().writeGroups(unmatched));
    } else {
      List<Integer> changedGroups = findChangedGroups(group);
      if (!changedGroups.isEmpty()) {
        changedGroups.forEach(insertedFilesByGroup::remove);
        insertedFilesByGroup.putAll(
            context
                .getWriter()
                .writeGroups(
                    "FROM (%s) WHERE %s IN (SELECT unnest(%s))"
                        .formatted(unmatched, DataFileWriter.GROUP_NUMBER, changedGroups)));
      }
    }
    round++;
    return insertedFilesByGroup.values().stream().flatMap(List::stream).toList();
  }

  /** Finds the source rows that gained their first match in this round, or lost their last. */
  private List<Integer> findChangedGroups(String group) {
    return session.queryRows(
        """
        SELECT DISTINCT %1$s FROM %2$s WHERE %3$s IN (
          SELECT source_row FROM matches
          WHERE source_row IN (SELECT source_row FROM matches WHERE %4$s IN (first_round, discard_round))
          GROUP BY source_row
          HAVING bool_or(discard_round IS NULL) <> bool_or(first_round < %4$s AND coalesce(discard_round, %4$s) = %4$s))
        """
            .formatted(group, sourceRows, SOURCE_ROW, round),
        row -> row.getInt(1));
  }
}
