package io.tablelog.data;

import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.client.BatchId;
import io.tablelog.client.Catalog;
import io.tablelog.client.CommitConflictException;
import io.tablelog.client.CommitOutcomeUnknownException;
import io.tablelog.client.HistoryEntry;
import io.tablelog.client.Snapshot;
import io.tablelog.client.Table;
import io.tablelog.client.TableUnavailableException;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.Schema;
import io.tablelog.core.schema.SchemaChange;
import io.tablelog.data.engine.Sql;
import io.tablelog.jobs.SchemaChangedException;
import io.tablelog.jobs.compaction.CompactionOptions;
import io.tablelog.storage.MemoryObjectStore;
import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.StorageException;
import java.sql.SQLException;
import java.time.Clock;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs random jobs concurrently, with storage faults, aborts and blind reruns, and compares every
 * version with a plain DuckDB table that applies the same jobs in commit order.
 */
@Tag("slow")
class SerializabilityTest extends WarehouseTest {
  private static final int WORKER_COUNT = 4;
  private static final int STEP_COUNT = Integer.getInteger("stepCount", 20);

  private final Map<BatchId, String> referenceStatements = new ConcurrentHashMap<>();
  private final Map<BatchId, Long> acknowledgedVersions = new ConcurrentHashMap<>();
  private final List<Consumer<Table>> earlierSteps = new CopyOnWriteArrayList<>();
  private final AtomicInteger nameCounter = new AtomicInteger();

  /** Stands for the death of a job between two of its steps. */
  private static final class InjectedAbort extends RuntimeException {
    private static final long serialVersionUID = 1;
  }

  static IntStream listSeeds() {
    return IntStream.rangeClosed(1, Integer.getInteger("seedCount", 2));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void matchesSerialExecutionAtEveryVersion(int seed) throws Exception {
    Random random = new Random(seed);
    AtomicBoolean faultsEnabled = new AtomicBoolean();
    ObjectStore store =
        FaultyStore.wrapStore(new MemoryObjectStore(Clock.systemUTC()), random, faultsEnabled);
    catalog.close();
    catalog = Catalog.builder().setObjectStore(store).build();
    Table table =
        createTable(
            "id int not null, tag string, v int",
            seed % 2 == 0 ? new String[] {"tag"} : new String[0]);
    progress =
        (phase, completedCount, totalCount) -> {
          if (faultsEnabled.get() && random.nextInt(100) == 0) {
            throw new InjectedAbort();
          }
        };
    faultsEnabled.set(true);
    ExecutorService executor = Executors.newFixedThreadPool(WORKER_COUNT);
    try {
      List<Callable<Void>> workers =
          IntStream.range(0, WORKER_COUNT)
              .<Callable<Void>>mapToObj(
                  worker -> () -> runWorker(store, "w" + worker, new Random(seed * 100L + worker)))
              .toList();
      for (Future<Void> worker : executor.invokeAll(workers)) {
        worker.get();
      }
    } finally {
      executor.shutdown();
    }
    faultsEnabled.set(false);
    compareHistory(table);
  }

  private Void runWorker(ObjectStore store, String writerId, Random random) throws Exception {
    try (Catalog workerCatalog = Catalog.builder().setObjectStore(store).build()) {
      Table table = workerCatalog.loadTable("t");
      for (int number = 0; number < STEP_COUNT; number++) {
        Consumer<Table> step = generateStep(table, BatchId.of(writerId, number), random);
        earlierSteps.add(step);
        runUntilDecided(step, table);
        if (random.nextInt(4) == 0) {
          // One of the newest steps may still be running in another worker.
          runUntilDecided(
              earlierSteps.get(Math.max(0, earlierSteps.size() - 1 - random.nextInt(6))), table);
        }
      }
    }
    return null;
  }

  private static void runUntilDecided(Consumer<Table> step, Table table) {
    while (true) {
      try {
        step.accept(table);
        return;
      } catch (InjectedAbort
          | StorageException
          | CommitOutcomeUnknownException
          | CommitConflictException
          | SchemaChangedException
          | TableUnavailableException e) {
        // The step is rerun blindly.
      } catch (IllegalArgumentException e) {
        // A concurrent schema change has made the step invalid.
        assertThat(e).hasMessageMatching("(?s).*(Unknown column '|Duplicate field name ')[vx].*");
        return;
      }
    }
  }

  private Consumer<Table> generateStep(Table table, BatchId batch, Random random) throws Exception {
    Snapshot snapshot = table.getSnapshot();
    int choice = random.nextInt(20);
    if (choice < 2) {
      return handle -> engine.createCompactor(handle, CompactionOptions.DEFAULT).runPass();
    }
    if (choice < 4) {
      SchemaChange change = generateSchemaChange(snapshot.getDefinition().getSchema(), random);
      AtomicBoolean attempted = new AtomicBoolean();
      // Schema changes have no batch id, and a rerun could reuse the name of a dropped column.
      return handle -> {
        if (!attempted.getAndSet(true)) {
          handle.alterTable(change);
        }
      };
    }
    if (choice == 4) {
      long version = Math.max(1, snapshot.getVersion() - random.nextInt(5));
      referenceStatements.put(batch, "DELETE FROM t; INSERT INTO t FROM version" + version);
      return handle -> restoreVersion(handle, version, batch);
    }
    RandomOperation operation =
        choice == 5
            ? generateImport(snapshot, batch, random)
            : RandomOperation.generateOperation(
                engine, snapshot.getDefinition().getSchema(), random);
    referenceStatements.put(batch, operation.referenceSql());
    return handle ->
        recordVersion(batch, operation.jobFactory().apply(handle).commitBatch(batch).version());
  }

  private void restoreVersion(Table table, long version, BatchId batch) {
    try {
      recordVersion(batch, table.restoreVersion(version, batch).version());
    } catch (IllegalArgumentException e) {
      // The refusal is right only if a column of that version no longer exists.
      assertThat(e).hasMessageContaining("has been dropped");
      Schema restored = table.getSnapshotAt(version).getDefinition().getSchema();
      Schema current = table.getSnapshot().getDefinition().getSchema();
      assertThat(restored.getFields()).anyMatch(field -> current.findField(field.id()).isEmpty());
    }
  }

  private synchronized RandomOperation generateImport(
      Snapshot snapshot, BatchId batch, Random random) throws Exception {
    String name = "lake/" + batch.writerId() + "-" + batch.batchNumber();
    boolean partitioned = !snapshot.getDefinition().getPartitionFieldIds().isEmpty();
    int key = random.nextInt(60);
    writeParquet(
        name + (partitioned ? "/tag=a" : "") + "/0.parquet",
        "SELECT " + key + " AS id" + (partitioned ? "" : ", 'a' AS tag"));
    return new RandomOperation(
        handle -> engine.importFiles(handle, directory.resolve(name).toString()),
        "INSERT INTO t (f1, f2) VALUES (" + key + ", 'a')");
  }

  private SchemaChange generateSchemaChange(Schema schema, Random random) {
    String newName = "x" + nameCounter.incrementAndGet();
    Field field = schema.getFields().get(random.nextInt(schema.getFields().size()));
    if (field.id() == 1) {
      return SchemaChange.widenColumn("id", PrimitiveType.BIGINT);
    }
    if (field.id() == 2 || random.nextInt(3) == 0) {
      return SchemaChange.addColumn(newName, PrimitiveType.INT);
    }
    return random.nextBoolean()
        ? SchemaChange.renameColumn(field.name(), newName)
        : SchemaChange.dropColumn(field.name());
  }

  private void recordVersion(BatchId batch, long version) {
    assertThat(acknowledgedVersions.merge(batch, version, (first, second) -> first))
        .isEqualTo(version);
  }

  private void compareHistory(Table table) throws SQLException {
    int lastFieldId = table.getSnapshot().getDefinition().getLastFieldId();
    executeReference(
        "CREATE TABLE t(%s)"
            .formatted(
                Sql.joinItems(
                    IntStream.rangeClosed(1, lastFieldId).boxed().toList(),
                    id -> "f" + id + (id == 2 ? " VARCHAR" : " BIGINT"))));
    Map<BatchId, Long> committedVersions = new HashMap<>();
    for (HistoryEntry entry : table.readHistory(0, table.getSnapshot().getVersion())) {
      if (!entry.batch().isGenerated()) {
        assertThat(committedVersions.put(entry.batch(), entry.version())).isNull();
        executeReference(referenceStatements.get(entry.batch()));
      }
      executeReference("CREATE TABLE version" + entry.version() + " AS FROM t");
      Snapshot snapshot = table.getSnapshotAt(entry.version());
      List<Field> fields = snapshot.getDefinition().getSchema().getFields();
      String query = "SELECT row(%s)::VARCHAR FROM t ORDER BY 1";
      List<Object> actual =
          engine
              .runQuery(catalog, query.formatted(Sql.joinNames(fields)), unused -> snapshot)
              .readAllRows()
              .stream()
              .map(row -> row.get(0))
              .toList();
      assertThat(actual)
          .as("%s: %s", entry, referenceStatements.get(entry.batch()))
          .isEqualTo(
              queryReference(query.formatted(Sql.joinItems(fields, field -> "f" + field.id()))));
    }
    assertThat(committedVersions)
        .containsAllEntriesOf(acknowledgedVersions)
        .hasSizeGreaterThan(WORKER_COUNT * STEP_COUNT / 3);
  }
}
