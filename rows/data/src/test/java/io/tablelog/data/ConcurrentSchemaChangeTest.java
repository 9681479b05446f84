package io.tablelog.data;

import static io.tablelog.core.schema.PrimitiveType.INT;
import static io.tablelog.core.schema.SchemaChange.addColumn;
import static io.tablelog.core.schema.SchemaChange.dropColumn;
import static io.tablelog.core.schema.SchemaChange.renameColumn;
import static io.tablelog.core.schema.SchemaChange.setProperty;
import static io.tablelog.core.schema.SchemaChange.widenColumn;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import io.tablelog.client.BatchId;
import io.tablelog.client.Catalog;
import io.tablelog.client.Table;
import io.tablelog.client.internal.support.ScratchDirectory;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.SchemaChange;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.data.input.RowSource;
import io.tablelog.jobs.Job;
import io.tablelog.jobs.ProgressListener;
import io.tablelog.storage.MemoryObjectStore;
import java.nio.file.Path;
import java.time.InstantSource;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Every kind of write against every kind of schema change, at each phase of the write. The command
 * line runs the writes whose input is a file.
 */
@Tag("slow")
class ConcurrentSchemaChangeTest extends WarehouseTest {
  private static final List<String> COLUMNS = List.of("id", "a", "b", "s");
  private static final List<List<?>> ROWS = List.of(List.of(1, 10, 20, Map.of("x", 30, "y", 40)));

  /** Precedes the job, whose table handle then has an outdated definition. */
  private static final String BEFORE_JOB = "Before the job";

  private static final String DURING_ITERATION = "Iterating over the rows";

  private enum Write {
    APPEND_COLLECTION,
    APPEND_ITERABLE,
    APPEND_TEXT,
    APPEND_PARQUET,
    MERGE,
    OVERWRITE,
    UPDATE,
    DELETE,
    IMPORT
  }

  private Path parquetFile;
  private Path textFile;
  private int tableCount;

  @BeforeEach
  void writeInputFiles() throws Exception {
    parquetFile =
        writeParquet("lake/0.parquet", "SELECT 1 AS id, 10 AS a, 20 AS b, {x: 30, y: 40} AS s");
    textFile = writeFile("a.jsonl", "{\"id\":1,\"a\":10,\"b\":20,\"s\":{\"x\":30,\"y\":40}}");
    catalog.close();
    catalog =
        Catalog.builder().setObjectStore(new MemoryObjectStore(InstantSource.system())).build();
  }

  private static List<List<SchemaChange>> listAlterations() {
    return List.of(
        List.of(addColumn("c", INT), addColumn("s.z", INT)),
        List.of(widenColumn("a", PrimitiveType.BIGINT)),
        List.of(setProperty("owner", "test")),
        List.of(dropColumn("a")),
        List.of(dropColumn("s.x")),
        List.of(renameColumn("a", "c")),
        List.of(dropColumn("a"), addColumn("a", INT)),
        List.of(dropColumn("s.x"), addColumn("s.x", INT)),
        List.of(renameColumn("a", "c"), addColumn("a", INT)),
        List.of(renameColumn("a", "c"), renameColumn("b", "a"), renameColumn("c", "b")),
        List.of(renameColumn("s.x", "z"), renameColumn("s.y", "x"), renameColumn("s.z", "y")));
  }

  @ParameterizedTest
  @EnumSource
  void equalsSerialExecution(Write write) {
    Set<String> reachedPhases = ConcurrentHashMap.newKeySet();
    progress = (phase, completedCount, totalCount) -> reachedPhases.add(phase);
    assertThat(tryCommit(write, createFilledTable())).isTrue();
    assertThat(reachedPhases).isNotEmpty();

    for (List<SchemaChange> changes : listAlterations()) {
      Set<String> expectedOutcomes = new HashSet<>();
      expectedOutcomes.add(runSerially(write, changes, List.of()));
      if (changes.size() == 1 && changes.get(0) instanceof SchemaChange.RenameColumn) {
        // The values of a write that began before a plain rename follow their column.
        expectedOutcomes.add(runSerially(write, List.of(), changes));
      }
      for (String phase : Sets.union(Set.of(BEFORE_JOB), reachedPhases)) {
        assertThat(runConcurrently(write, changes, phase))
            .as("%s in phase '%s'", changes, phase)
            .isIn(expectedOutcomes);
      }
    }
  }

  private String runSerially(Write write, List<SchemaChange> earlier, List<SchemaChange> later) {
    Table table = createFilledTable();
    earlier.forEach(table::alterTable);
    boolean isCommitted = tryCommit(write, table);
    later.forEach(table::alterTable);
    return describeOutcome(isCommitted, table);
  }

  private String runConcurrently(Write write, List<SchemaChange> changes, String alteredPhase) {
    Table table = createFilledTable();
    AtomicBoolean isAltered = new AtomicBoolean();
    progress =
        (phase, completedCount, totalCount) -> {
          if (phase.equals(alteredPhase) && !isAltered.getAndSet(true)) {
            catalog.loadTable(table.getName()).alterTable(changes.toArray(SchemaChange[]::new));
          }
        };
    progress.reportProgress(BEFORE_JOB, 0, 1);
    boolean isCommitted = tryCommit(write, table);
    assertThat(isAltered).as(alteredPhase).isTrue();
    return describeOutcome(isCommitted, table);
  }

  private Table createFilledTable() {
    // An import would resume from the journal of a refused one, and skip its only phase.
    ScratchDirectory.deleteDirectory(directory.resolve("journals"));
    ProgressListener listener = progress;
    progress = ProgressListener.NONE;
    Table table =
        catalog.createTable(
            "t" + tableCount++,
            TableDefinition.parseText("id int, a int, b int, s struct<x int, y int>"));
    appendRows(
        table, List.of(1, 1, 2, Map.of("x", 3, "y", 4)), List.of(2, 2, 1, Map.of("x", 4, "y", 3)));
    progress = listener;
    return table;
  }

  private boolean tryCommit(Write write, Table table) {
    try {
      createJob(write, table).commitBatch(BatchId.of("writer", 1));
      return true;
    } catch (IllegalArgumentException e) {
      return false;
    } finally {
      progress = ProgressListener.NONE;
    }
  }

  private Job createJob(Write write, Table table) {
    RowSource text = RowSource.ofFiles(List.of(textFile));
    Iterable<List<?>> iterable =
        () -> {
          progress.reportProgress(DURING_ITERATION, 0, 1);
          return ROWS.iterator();
        };
    return switch (write) {
      case APPEND_COLLECTION -> engine.appendRows(table, RowSource.ofRows(COLUMNS, ROWS));
      case APPEND_ITERABLE -> engine.appendRows(table, RowSource.ofRows(COLUMNS, iterable));
      case APPEND_TEXT -> engine.appendRowsWithOwnLease(table, text);
      case APPEND_PARQUET ->
          engine.appendRowsWithOwnLease(table, RowSource.ofFiles(List.of(parquetFile)));
      case MERGE -> engine.mergeRows(table, text, List.of("id"));
      case OVERWRITE -> engine.overwriteRows(table, text, "a <> 2");
      case UPDATE ->
          engine.updateRows(table, Map.of("a", "b + s.x", "s", "{x: a, y: 7}"), "id = 1");
      case DELETE -> engine.deleteRows(table, "a = 1 AND s.x = 3");
      case IMPORT -> engine.importFiles(table, parquetFile.getParent().toString());
    };
  }

  private String describeOutcome(boolean isCommitted, Table table) {
    return "isCommitted=%s, rows=%s"
        .formatted(isCommitted, queryRows("FROM " + table.getName() + " ORDER BY ALL"));
  }
}
