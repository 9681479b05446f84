package io.tablelog.data;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import io.tablelog.client.BatchId;
import io.tablelog.client.CommitConflictException;
import io.tablelog.client.Table;
import io.tablelog.core.schema.PrimitiveType;
import io.tablelog.core.schema.SchemaChange;
import io.tablelog.data.input.RowSource;
import io.tablelog.jobs.Job;
import io.tablelog.jobs.compaction.CompactionOptions;
import io.tablelog.jobs.feed.ChangeType;
import io.tablelog.jobs.feed.ChangedRow;
import io.tablelog.jobs.revert.RevertResult;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the feed, and reverts, with a model that knows nothing of files, vectors or row ids. */
@Tag("slow")
final class ChangeFeedModelTest extends WarehouseTest {
  private static final List<String> COLUMNS = List.of("id", "part", "amount", "item", "scores");

  /** A table whose partitioning has changed refuses imports. */
  private static final int FIRST_REPARTITIONING_STEP = 40;

  /** Two rows with one {@code insertStep} and id are images of the same row. */
  private record Row(int insertStep, int updateStep, int id, int part, int amount, int seed) {
    List<Object> listValues() {
      return createRow(
          id,
          part,
          amount,
          seed % 5 == 0 ? null : Map.of("n", seed, "tags", List.of("a", "t" + seed)),
          Map.of("k" + seed, seed));
    }
  }

  private record Event(long version, ChangeType type, List<Object> values) {}

  private final TreeMap<Long, Map<Integer, Row>> rowsByVersion = new TreeMap<>();
  private final Map<Integer, Row> rows = new HashMap<>();
  private final List<Event> allEvents = new ArrayList<>();
  private Random random;
  private Table table;
  private int step;
  private int nextId;
  private long lastRestoreVersion;
  private final Map<Long, Long> revertsByVersion = new HashMap<>();

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void hasExactlyTheChangesOfEachOperation(long seed) throws Exception {
    random = new Random(seed + Long.getLong("seed.offset", 0));
    table =
        createTable(
            "id int not null, part int, amount int, item struct<n int, tags array<string>>,"
                + " scores map<string, int>",
            "part");
    rowsByVersion.put(1L, Map.of());
    for (step = 1; step <= 70; step++) {
      runOperation();
      checkNewVersions();
    }
    assertThat(readEvents(0, rowsByVersion.lastKey()))
        .containsExactlyInAnyOrderElementsOf(allEvents);
    assertThat(revertsByVersion).isNotEmpty();
    assertThat(allEvents).extracting(Event::type).contains(ChangeType.values());
  }

  private void runOperation() throws Exception {
    int firstId = random.nextInt(nextId + 1);
    List<Integer> ids =
        IntStream.range(firstId, firstId + 1 + random.nextInt(random.nextBoolean() ? 3 : 25))
            .boxed()
            .toList();
    String range = "id BETWEEN " + firstId + " AND " + Iterables.getLast(ids);
    switch (random.nextInt(17)) {
      case 0, 1 -> commitJob(engine.appendRows(table, putRows(allocateIds(20))));
      case 2, 3 -> commitJob(engine.mergeRows(table, putRows(ids), List.of("id")));
      case 4 -> {
        ids.forEach(rows::remove);
        commitJob(engine.deleteRows(table, range));
      }
      case 5 -> {
        ids.forEach(id -> rows.computeIfPresent(id, (unused, row) -> updateRow(row)));
        commitJob(
            engine.updateRows(
                table, Map.of("amount", "amount + 1", "part", "(part + id) % 3"), range));
      }
      case 6 -> {
        ids.forEach(rows::remove);
        commitJob(engine.overwriteRows(table, putRows(ids.subList(0, ids.size() / 2 + 1)), range));
      }
      case 7 -> {
        table.alterTable(
            SchemaChange.setProperty("deletion-vectors", "true"),
            SchemaChange.setPrimaryKey(List.of("id")));
        commitJob(engine.upsertRows(table, putRows(ids)));
        table.alterTable(SchemaChange.dropPrimaryKey());
      }
      case 8 -> {
        long version =
            Iterables.get(
                rowsByVersion.descendingKeySet(),
                random.nextInt(Math.min(8, rowsByVersion.size())));
        rows.clear();
        rows.putAll(rowsByVersion.get(version));
        lastRestoreVersion = table.restoreVersion(version).version();
      }
      case 9 -> {
        if (step < FIRST_REPARTITIONING_STEP) {
          importRows();
        } else {
          table.alterTable(SchemaChange.setPartitioning(step % 2 == 0 ? "bucket(2, id)" : ""));
        }
      }
      case 10 ->
          engine.createCompactor(table, CompactionOptions.DEFAULT.withRewriteAll(true)).runPass();
      case 13, 14, 15, 16 -> revertRandomCommit();
      case 11 ->
          table.alterTable(
              SchemaChange.setProperty("deletion-vectors", String.valueOf(random.nextInt(4) == 0)));
      default -> table.alterTable(SchemaChange.addColumn("added" + step, PrimitiveType.INT));
    }
  }

  private void revertRandomCommit() {
    List<Long> versions = allEvents.stream().map(Event::version).distinct().toList();
    if (versions.isEmpty()) {
      return;
    }
    long version = Lists.reverse(versions).get(random.nextInt(Math.min(4, versions.size())));
    if (revertsByVersion.containsKey(version)) {
      assertThat(engine.revertVersion(table, version))
          .extracting(RevertResult::version, RevertResult::duplicate)
          .containsExactly(revertsByVersion.get(version), true);
      return;
    }
    Set<Row> before = Set.copyOf(rowsByVersion.lowerEntry(version).getValue().values());
    Set<Row> after = Set.copyOf(rowsByVersion.ceilingEntry(version).getValue().values());
    Set<Row> added = Sets.difference(after, before);
    if (lastRestoreVersion > version || !rows.values().containsAll(added)) {
      assertThatThrownBy(() -> engine.revertVersion(table, version))
          .isInstanceOf(CommitConflictException.class);
      return;
    }
    Map<Integer, Row> expected = new HashMap<>(rows);
    expected.values().removeAll(added);
    for (Row row : Sets.difference(before, after)) {
      // The model cannot hold a deleted row beside a later one with its id.
      if (expected.put(row.id, row) != null) {
        return;
      }
    }
    rows.clear();
    rows.putAll(expected);
    revertsByVersion.put(version, engine.revertVersion(table, version).version());
  }

  private Row updateRow(Row row) {
    return new Row(row.insertStep, step, row.id, (row.part + row.id) % 3, row.amount + 1, row.seed);
  }

  private List<Integer> allocateIds(int idCount) {
    return IntStream.range(nextId, nextId += idCount).boxed().toList();
  }

  /** Inserts or updates the rows in the model, and returns them. */
  private RowSource putRows(List<Integer> ids) {
    for (int id : ids) {
      int insertStep = rows.containsKey(id) ? rows.get(id).insertStep : step;
      rows.put(id, new Row(insertStep, step, id, random.nextInt(3), step, random.nextInt(100)));
      nextId = Math.max(nextId, id + 1);
    }
    return RowSource.ofRows(COLUMNS, ids.stream().map(id -> rows.get(id).listValues()).toList());
  }

  private void importRows() throws Exception {
    int firstId = nextId;
    allocateIds(10).forEach(id -> rows.put(id, new Row(step, step, id, 1, step, 7)));
    writeParquet(
        "import" + step + "/part=1/0.parquet",
        "SELECT range::INT AS id, %d AS amount, {n: 7, tags: ['a', 't7']} AS item, MAP {'k7': 7} AS scores FROM range(%d, %d)"
            .formatted(step, firstId, nextId));
    commitJob(engine.importFiles(table, directory.resolve("import" + step).toString()));
  }

  /** The blind rerun must add nothing to the feed. */
  private void commitJob(Job job) {
    job.commitBatch(BatchId.of("writer", step));
    assertThat(job.commitBatch(BatchId.of("writer", step)).duplicate()).isTrue();
  }

  private void checkNewVersions() {
    long afterVersion = rowsByVersion.lastKey();
    long headVersion = table.getSnapshot().getVersion();
    List<Event> actual = readEvents(afterVersion, headVersion);
    long version = actual.isEmpty() ? 0 : actual.get(0).version;
    List<Event> expected = new ArrayList<>();
    Map<Integer, Row> removed = new HashMap<>(rowsByVersion.lastEntry().getValue());
    for (Row row : rows.values()) {
      Row previous = removed.get(row.id);
      if (previous == null || previous.insertStep != row.insertStep) {
        expected.add(new Event(version, ChangeType.INSERT, row.listValues()));
      } else if (!removed.remove(row.id).equals(row)) {
        expected.add(new Event(version, ChangeType.UPDATE_PREIMAGE, previous.listValues()));
        expected.add(new Event(version, ChangeType.UPDATE_POSTIMAGE, row.listValues()));
      }
    }
    removed
        .values()
        .forEach(row -> expected.add(new Event(version, ChangeType.DELETE, row.listValues())));
    assertThat(actual).as("step %s", step).containsExactlyInAnyOrderElementsOf(expected);
    assertThat(actual).map(event -> event.type.isAddition()).isSorted();
    assertThat(queryRows("SELECT id, part, amount, item, scores FROM t"))
        .containsExactlyInAnyOrderElementsOf(rows.values().stream().map(Row::listValues).toList());
    allEvents.addAll(expected);
    rowsByVersion.put(headVersion, Map.copyOf(rows));
  }

  private List<Event> readEvents(long afterVersion, long throughVersion) {
    List<Event> events = new ArrayList<>();
    for (ChangedRow row : engine.readChangedRows(table, afterVersion, throughVersion)) {
      events.add(
          new Event(row.version(), row.type(), COLUMNS.stream().map(row.values()::get).toList()));
    }
    assertThat(events).map(Event::version).isSorted();
    return events;
  }
}
