package io.tablelog.spark;

import static io.tablelog.core.schema.SchemaChange.addColumn;
import static io.tablelog.core.schema.SchemaChange.dropColumn;
import static io.tablelog.core.schema.SchemaChange.renameColumn;
import static io.tablelog.core.schema.SchemaChange.setProperty;
import static io.tablelog.core.schema.SchemaChange.widenColumn;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tablelog.client.Table;
import io.tablelog.client.TableCreation;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.SchemaChange;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.parquet.write.TableWriter;
import io.tablelog.parquet.write.WriterOptions;
import io.tablelog.spark.convert.SparkSchemas;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.catalyst.plans.logical.LogicalPlan;
import org.apache.spark.sql.classic.Dataset;
import org.apache.spark.sql.classic.SparkSession;
import org.apache.spark.sql.execution.CommandExecutionMode;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Runs every kind of batch write against every kind of alteration by another process, at each phase
 * of the write, and compares the table with serial executions.
 */
@Tag("slow")
class ConcurrentAlterTest extends SparkFixture {
  private static final TableDefinition DEFINITION =
      TableDefinition.parseText(
          "id bigint, p int, tag string, n int, s struct<a string, b string>", "p");
  private static final String COLUMNS =
      "run_hook(id) id, 1 p, 'new' tag, 2 n, struct('A' a, 'B' b) s";

  private int tableCount;

  private enum Alteration {
    SET_PROPERTY,
    ADD,
    ADD_SOURCE_COLUMN,
    DROP,
    RENAME,
    WIDEN,
    DROP_AND_ADD,
    RENAME_AND_ADD,
    SWAP_MEMBERS;

    SchemaChange[] getChanges() {
      SchemaChange addTag = addColumn("tag", PrimitiveType.STRING);
      List<SchemaChange> changes =
          switch (this) {
            case SET_PROPERTY -> List.of(setProperty("retention", "20d"));
            case ADD -> List.of(addColumn("unrelated", PrimitiveType.STRING));
            case ADD_SOURCE_COLUMN -> List.of(addColumn("extra", PrimitiveType.STRING));
            case DROP -> List.of(dropColumn("tag"));
            case RENAME -> List.of(renameColumn("tag", "label"));
            case WIDEN -> List.of(widenColumn("n", PrimitiveType.BIGINT));
            case DROP_AND_ADD -> List.of(dropColumn("tag"), addTag);
            case RENAME_AND_ADD -> List.of(renameColumn("tag", "label"), addTag);
            case SWAP_MEMBERS ->
                List.of(
                    renameColumn("s.a", "c"), renameColumn("s.b", "a"), renameColumn("s.c", "b"));
          };
      return changes.toArray(SchemaChange[]::new);
    }
  }

  private enum Phase {
    NEVER,
    BEFORE,
    /** After the application has read the table, and so within {@code max-staleness}. */
    AFTER_READ,
    AFTER_ANALYSIS,
    DURING_OPTIMIZATION,
    DURING_TASKS
  }

  private record Outcome(boolean succeeded, String contents) {}

  /**
   * A row change equals a run on the version before its commit. Any other write may instead equal a
   * run before the alteration, unless a name that it wrote now belongs to another field.
   *
   * @param write SQL on the table $t, or a case of {@link #executeWrite}
   * @param toleratedCount how many of the first alterations must not fail the write
   */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          false | 6 | INSERT INTO $t BY NAME $rows
          false | 2 | INSERT INTO $t BY NAME $rows WHERE id > (SELECT min(id) FROM $t)
          false | 3 | INSERT OVERWRITE $t BY NAME $rows
          false | 6 | save
          false | 0 | mergeSchema
          false | 3 | overwritePartitions
          false | 3 | replaceWhere
          false | 1 | REPLACE TABLE $t PARTITIONED BY (p) AS $rows
          true | 0 | REPLACE TABLE $t AS SELECT t.tag, t.s.a, t.* EXCEPT (tag, s), r.id key FROM $t t, ($rows) r
          true | 3 | UPDATE $t SET tag = 'new', s.a = 'A' WHERE id IN (SELECT id FROM ($rows))
          true | 3 | DELETE FROM $t WHERE concat(tag, s.a) = 'olda' AND id IN (SELECT id FROM ($rows))
          true | 2 | MERGE INTO $t $upsert
          true | 0 | MERGE WITH SCHEMA EVOLUTION INTO $t $upsert
          true | 3 | CALL merge
          """)
  void equalsASerialExecutionOrChangesNothing(
      boolean followsLogOrder, int toleratedCount, String write) {
    runSql(
        "SET `spark.sql.catalog.lake.max-staleness`=1h",
        "SET spark.sql.adaptive.enabled=false",
        "SET spark.sql.shuffle.partitions=1");
    Table writtenFirst = createTable();
    assertThat(runWrite(write, writtenFirst, Alteration.ADD, Phase.NEVER).succeeded).isTrue();
    List<String> mismatches = new ArrayList<>();
    for (Alteration alteration : Alteration.values()) {
      Outcome alteredFirst = runWrite(write, createTable(), alteration, Phase.BEFORE);
      Outcome refused = new Outcome(false, describeTable(createTable(), alteration.getChanges()));
      for (Phase phase : List.of(Phase.values()).subList(2, Phase.values().length)) {
        List<Outcome> allowed = new ArrayList<>(List.of(alteredFirst));

        boolean isTolerated = alteration.ordinal() < toleratedCount;
        if (phase != Phase.AFTER_READ) {
          allowed.add(refused);
          if ((isTolerated || !followsLogOrder)
              && alteration.compareTo(Alteration.DROP_AND_ADD) < 0
              && !write.equals("mergeSchema")) {
            allowed.add(new Outcome(true, describeTable(writtenFirst, alteration.getChanges())));
          }
          allowed.removeIf(
              outcome -> phase == Phase.DURING_TASKS && isTolerated && !outcome.succeeded);
        }
        Outcome actual = runWrite(write, createTable(), alteration, phase);
        if (!allowed.contains(actual)) {
          mismatches.add("%s %s: %s is not in %s".formatted(alteration, phase, actual, allowed));
        }
      }
    }
    assertThat(mismatches).isEmpty();
  }

  @Test
  void truncatesATableThatWasAlteredWithinMaxStaleness() {
    runSql(
        "SET `spark.sql.catalog.lake.max-staleness`=1h",
        "CREATE TABLE t AS SELECT 1 id, 2 tag",
        "TABLE t");
    catalog.loadTable("t").alterTable(dropColumn("tag"));
    runSql("TRUNCATE TABLE t");
    assertThat(queryRows("TABLE t")).isEmpty();
  }

  @Test
  void writesThroughAViewOfATableThatWasAlteredWithinMaxStaleness() {
    runSql("SET `spark.sql.catalog.lake.max-staleness`=1h", "CREATE TABLE t (id INT, tag STRING)");
    spark.table("t").createOrReplaceTempView("v");
    catalog.loadTable("t").alterTable(Alteration.DROP_AND_ADD.getChanges());
    runSql("INSERT INTO v VALUES (1, 'new')");
    assertThat(queryRows("TABLE t")).containsExactly("1,new");
  }

  private Table createTable() {
    String name = "t" + tableCount++;
    try (TableCreation creation = catalog.beginCreate(name, DEFINITION);
        TableWriter writer =
            new TableWriter(
                DEFINITION,
                creation.getObjectStore(),
                creation.getFileAllocator()::allocatePath,
                WriterOptions.DEFAULT)) {
      for (long id = 0; id < 2; id++) {
        writer.writeRow(new Object[] {id, 1, "old", 1, List.of("a", "b")});
      }
      creation.addFiles(writer.finishFiles());
      creation.commitWithoutBatchId();
    }
    return catalog.loadTable(name);
  }

  private Outcome runWrite(String write, Table table, Alteration alteration, Phase phase) {
    AtomicBoolean isAltered = new AtomicBoolean(phase == Phase.NEVER);
    Consumer<Phase> reachPhase =
        reached -> {
          if (reached == phase) {
            table.alterTable(alteration.getChanges());
            isAltered.set(true);
          }
        };
    reachPhase.accept(Phase.BEFORE);
    runSql("TABLE " + table.getName());
    reachPhase.accept(Phase.AFTER_READ);
    // The optimizer evaluates the hook on the rows of a local relation.
    boolean isLocal = phase == Phase.DURING_OPTIMIZATION;
    registerHook(() -> reachPhase.accept(isLocal ? phase : Phase.DURING_TASKS));
    String query =
        "SELECT "
            + COLUMNS
            + (isLocal ? " FROM VALUES (1L), (2L) AS (id)" : " FROM range(1, 3, 1, 1)");
    Throwable failure =
        catchThrowable(
            () ->
                executeWrite(
                    write, table.getName(), query, () -> reachPhase.accept(Phase.AFTER_ANALYSIS)));
    assertThat(isAltered).as("%s reached %s; failure=%s", write, phase, failure).isTrue();
    return new Outcome(failure == null, describeTable(table));
  }

  private void executeWrite(String write, String name, String query, Runnable afterAnalysis)
      throws Exception {
    SparkSession session = (SparkSession) spark;
    Dataset<Row> rows = session.sql(query);
    if (write.contains("$t")) {

      String text =
          write
              .replace(
                  "$upsert",
                  "t USING (SELECT *, 'x' extra FROM ($rows)) r ON t.id = r.id WHEN MATCHED THEN UPDATE SET * WHEN NOT MATCHED THEN INSERT *")
              .replace("$rows", query)
              .replace("$t", name);
      LogicalPlan parsed = session.sessionState().sqlParser().parsePlan(text);
      LogicalPlan analyzed =
          session.sessionState().executePlan(parsed, CommandExecutionMode.SKIP()).analyzed();
      afterAnalysis.run();
      Dataset.ofRows(session, analyzed);
      return;
    }
    afterAnalysis.run();
    var writer = rows.write().format("tablelog");
    switch (write) {
      case "save" -> writer.mode("append").save(name);
      case "replaceWhere" -> writer.mode("overwrite").option(write, "id > 0").save(name);
      case "overwritePartitions" -> rows.writeTo(name).overwritePartitions();
      case "CALL merge" -> {
        rows.createOrReplaceTempView("source");
        runSql("CALL lake.system.merge('" + name + "', 'source', 'id')");
      }
      default -> rows.selectExpr("*", "'x' extra").writeTo(name).option(write, true).append();
    }
  }

  /** Describes the columns, properties and rows that the table would have after {@code changes}. */
  private String describeTable(Table handle, SchemaChange... changes) {
    Table table = catalog.loadTable(handle.getName());
    TableDefinition definition = table.getSnapshot().getDefinition().applyChanges(changes);
    return List.of(
            SparkSchemas.toSparkSchema(definition.getSchema().getFields()).toDDL(),
            definition.getProperties().getOrDefault("retention", "no retention"),
            TableContents.readRows(table, definition).stream()
                .map(Arrays::deepToString)
                .sorted()
                .toList())
        .toString();
  }
}
