package io.tablelog.spark;

import static java.util.stream.Collectors.joining;
import static org.apache.spark.sql.functions.col;
import static org.apache.spark.sql.functions.expr;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tablelog.client.BatchId;
import io.tablelog.client.Table;
import io.tablelog.spark.convert.Seqs;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Writes the row (11, 'a') with every syntax, option, session mode and kind of target, with and
 * without a read of the target.
 */
@Tag("slow")
class WriteCombinationsTest extends SparkFixture {
  private enum Syntax {
    SQL_INTO,
    SQL_INTO_BY_NAME,
    SQL_OVERWRITE,
    SQL_OVERWRITE_PARTITION,
    SQL_REPLACE_WHERE,
    SQL_SECOND_BRANCH_OVERWRITE,
    INSERT_INTO_APPEND,
    INSERT_INTO_OVERWRITE,
    SAVE_APPEND,
    SAVE_OVERWRITE,
    SAVE_AS_TABLE_APPEND,
    SAVE_AS_TABLE_OVERWRITE,
    WRITE_TO_APPEND,
    WRITE_TO_OVERWRITE_ALL,
    WRITE_TO_OVERWRITE_CONDITION,
    WRITE_TO_OVERWRITE_PARTITIONS,
    WRITE_TO_REPLACE
  }

  private enum WriteOption {
    NONE,
    BATCH_ID,
    REPLACE_WHERE,
    DYNAMIC,
    STATIC,
    UNKNOWN
  }

  /** The table initially has the ids 1 and 2 in partition 'a', and 3 and 12 in partition 'b'. */
  private enum Outcome {
    REFUSED("refused"),
    APPENDS("[1, 2, 3, 11, 12]"),
    REPLACES_ALL("[11]"),
    REPLACES_PARTITION("[3, 11, 12]"),
    REPLACES_ODD_IDS("[2, 11, 12]"),
    REPLACES_IDS_ABOVE_10("[1, 2, 3, 11]");

    private final String ids;

    Outcome(String ids) {
      this.ids = ids;
    }
  }

  private record Write(
      Syntax syntax, WriteOption option, String sessionMode, String target, boolean readsTarget) {}

  @ParameterizedTest
  @EnumSource
  void writesExactlyTheExpectedRows(Syntax syntax) {
    checkWrites(listWrites(syntax));
  }

  private List<Write> listWrites(Syntax syntax) {
    List<Write> writes = new ArrayList<>();
    for (WriteOption option : WriteOption.values()) {
      for (String sessionMode : List.of("static", "dynamic")) {
        for (String target : listTargets(syntax)) {
          writes.add(new Write(syntax, option, sessionMode, target, false));
          writes.add(new Write(syntax, option, sessionMode, target, true));
        }
      }
    }
    return writes;
  }

  private List<String> listTargets(Syntax syntax) {
    return switch (syntax) {
      case SQL_OVERWRITE_PARTITION, SQL_REPLACE_WHERE -> List.of("t", "v", "IDENTIFIER('t' || '')");
      case SAVE_APPEND, SAVE_OVERWRITE -> List.of("t", directory + "/warehouse/t");
      case INSERT_INTO_APPEND,
          INSERT_INTO_OVERWRITE,
          SAVE_AS_TABLE_APPEND,
          SAVE_AS_TABLE_OVERWRITE,
          WRITE_TO_REPLACE ->
          List.of("t");
      default -> List.of("t", "v");
    };
  }

  private void checkWrites(List<Write> writes) {
    runSql(
        "SET spark.sql.adaptive.enabled=false",
        "SET spark.sql.shuffle.partitions=1",
        "CREATE TABLE t PARTITIONED BY (p) AS FROM VALUES (1, 'a'), (2, 'a'), (3, 'b'), (12, 'b') AS (id, p)");
    spark.table("t").createOrReplaceTempView("v");
    Table table = catalog.loadTable("t");
    long initialVersion = getVersion("t");
    List<String> mismatches = new ArrayList<>();

    for (Write write : writes) {
      long previousVersion = table.getSnapshot().getVersion();
      Throwable failure = catchThrowable(() -> runWrite(write, previousVersion));
      long version = table.getSnapshot().getVersion();
      if (failure != null) {
        if (getExpectedOutcome(write) != Outcome.REFUSED
            || !(failure instanceof IllegalArgumentException)
            || version != previousVersion) {
          mismatches.add(write + " failed with " + failure);
        }
      } else if (version == previousVersion
          || table.findBatch(BatchId.of("job", previousVersion)).isPresent()
              != (write.option == WriteOption.BATCH_ID)) {
        mismatches.add(write + " did not commit under its batch id");
      } else if (!readIds(table).equals(getExpectedOutcome(write).ids)) {
        mismatches.add(write + " left the ids " + readIds(table));
      }
      if (version != previousVersion) {
        table.restoreVersion(initialVersion, BatchId.of("reset", version));
      }
    }
    assertThat(mismatches).isEmpty();
  }

  private static String readIds(Table table) {
    return TableContents.readRows(table, table.getSnapshot().getDefinition()).stream()
        .map(row -> (Integer) row[0])
        .sorted()
        .toList()
        .toString();
  }

  private static Outcome getExpectedOutcome(Write write) {
    boolean isDynamicSession = write.sessionMode.equals("dynamic");
    Outcome bySession = isDynamicSession ? Outcome.REPLACES_PARTITION : Outcome.REPLACES_ALL;
    Outcome byOption =
        switch (write.option) {
          case REPLACE_WHERE -> Outcome.REPLACES_ODD_IDS;
          case DYNAMIC -> Outcome.REPLACES_PARTITION;
          default -> Outcome.REPLACES_ALL;
        };
    boolean hasScopeOption =
        write.option != WriteOption.NONE && write.option != WriteOption.BATCH_ID;
    boolean hasReplaceWhere = write.option == WriteOption.REPLACE_WHERE;
    boolean isStatic = write.option == WriteOption.STATIC;
    if (write.option == WriteOption.UNKNOWN) {
      return Outcome.REFUSED;
    }
    return switch (write.syntax) {
      case SQL_INTO,
          SQL_INTO_BY_NAME,
          INSERT_INTO_APPEND,
          SAVE_APPEND,
          SAVE_AS_TABLE_APPEND,
          WRITE_TO_APPEND ->
          refuseIf(hasReplaceWhere, Outcome.APPENDS);
      case SQL_OVERWRITE, SQL_SECOND_BRANCH_OVERWRITE, INSERT_INTO_OVERWRITE ->
          refuseIf(isStatic && isDynamicSession, hasScopeOption ? byOption : bySession);
      case SQL_OVERWRITE_PARTITION ->
          refuseIf(hasScopeOption && byOption != bySession, Outcome.REPLACES_PARTITION);
      case SQL_REPLACE_WHERE, WRITE_TO_OVERWRITE_CONDITION ->
          refuseIf(byOption != Outcome.REPLACES_ALL, Outcome.REPLACES_IDS_ABOVE_10);
      case SAVE_OVERWRITE -> hasScopeOption ? byOption : bySession;
      case SAVE_AS_TABLE_OVERWRITE -> refuseIf(isDynamicSession && !hasScopeOption, byOption);
      case WRITE_TO_OVERWRITE_ALL, WRITE_TO_REPLACE -> byOption;
      case WRITE_TO_OVERWRITE_PARTITIONS ->
          refuseIf(hasReplaceWhere || isStatic, Outcome.REPLACES_PARTITION);
    };
  }

  private static Outcome refuseIf(boolean isRefused, Outcome otherwise) {
    return isRefused ? Outcome.REFUSED : otherwise;
  }

  private void runWrite(Write write, long batchNumber) throws Exception {
    spark.conf().set("spark.sql.sources.partitionOverwriteMode", write.sessionMode);
    Map<String, String> options =
        switch (write.option) {
          case NONE -> Map.of();
          case BATCH_ID -> Map.of("writer-id", "job", "batch-number", Long.toString(batchNumber));
          case REPLACE_WHERE -> Map.of("replaceWhere", "id % 2 = 1");
          case DYNAMIC -> Map.of("partitionOverwriteMode", "dynamic");
          case STATIC -> Map.of("partitionOverwriteMode", "static");
          case UNKNOWN -> Map.of("replaceWher", "true");
        };
    String name = write.target;
    String target = name + formatWithClause(options);
    String from =
        write.readsTarget
            ? " FROM (SELECT /*+ COALESCE(1) */ id + 10 AS id, p FROM t WHERE id = 1) s "
            : " FROM (SELECT /*+ COALESCE(1) */ 11 AS id, 'a' AS p) s ";
    String query = " SELECT id, p" + from;
    Dataset<Row> rows = spark.sql(query);
    var append = rows.write().format("tablelog").options(options).mode("append");
    var overwrite = rows.write().format("tablelog").options(options).mode("overwrite");
    switch (write.syntax) {
      case SQL_INTO -> runSql("INSERT INTO " + target + query);
      case SQL_INTO_BY_NAME ->
          runSql(
              "WITH c AS (" + query + ") INSERT INTO " + target + " BY NAME SELECT p, id FROM c");
      case SQL_OVERWRITE -> runSql("INSERT OVERWRITE " + target + query);
      case SQL_OVERWRITE_PARTITION ->
          runSql("INSERT OVERWRITE " + target + " PARTITION (p = 'a') SELECT id" + from);
      case SQL_REPLACE_WHERE -> runSql("INSERT INTO " + target + " REPLACE WHERE id > 10" + query);
      case SQL_SECOND_BRANCH_OVERWRITE ->
          runSql(
              "%s INSERT INTO t SELECT id, p WHERE false INSERT OVERWRITE %s SELECT id, p"
                  .formatted(from, target));
      case INSERT_INTO_APPEND -> append.insertInto(name);
      case INSERT_INTO_OVERWRITE -> overwrite.insertInto(name);
      case SAVE_APPEND -> append.save(name);
      case SAVE_OVERWRITE -> overwrite.save(name);
      case SAVE_AS_TABLE_APPEND -> append.saveAsTable(name);
      case SAVE_AS_TABLE_OVERWRITE -> overwrite.saveAsTable(name);
      case WRITE_TO_APPEND -> rows.writeTo(name).options(options).append();
      case WRITE_TO_OVERWRITE_ALL -> rows.writeTo(name).options(options).overwrite(expr("true"));
      case WRITE_TO_OVERWRITE_CONDITION ->
          rows.writeTo(name).options(options).overwrite(expr("id > 10"));
      case WRITE_TO_OVERWRITE_PARTITIONS ->
          rows.writeTo(name).options(options).overwritePartitions();
      case WRITE_TO_REPLACE ->
          rows.writeTo(name).options(options).partitionedBy(col("p"), Seqs.of()).replace();
    }
  }

  private static String formatWithClause(Map<String, String> options) {
    return options.isEmpty()
        ? ""
        : options.entrySet().stream()
            .map(option -> "'%s' = '%s'".formatted(option.getKey(), option.getValue()))
            .collect(joining(", ", " WITH (", ")"));
  }
}
