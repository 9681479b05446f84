package io.tablelog.spark;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import io.tablelog.core.schema.SchemaChange;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.LongStream;
import org.apache.spark.api.java.function.VoidFunction2;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.streaming.DataStreamWriter;
import org.apache.spark.sql.streaming.Trigger;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares random change batches, through each interface and between other operations, with a map.
 */
@Tag("slow")
class UpsertModelTest extends SparkFixture {
  private static final int STEP_COUNT = 12;
  private static final int KEY_COUNT = 12;

  private record Event(long id, boolean isDelete, String p, int n, long seen, int offset) {}

  /** A row, or a delete marker. */
  private record State(boolean isDeleted, String p, @Nullable Integer n, long seen) {}

  private Map<Long, State> model = new TreeMap<>();
  private boolean hasSequenceColumn;

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("upsert.seedCount", 2));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void matchesModel(long seed) throws Exception {
    Random random = new Random(seed);
    hasSequenceColumn = seed % 2 == 0;
    runSql(
        "CREATE TABLE t (id BIGINT, p STRING NOT NULL, n INT, seen BIGINT) PARTITIONED BY (p) TBLPROPERTIES ('primary-key' = 'id'%s)"
            .formatted(hasSequenceColumn ? ", 'sequence-column' = 'seen'" : ""));
    for (int step = 0; step < STEP_COUNT; step++) {
      long earlierVersion = getVersion("t");
      Map<Long, State> earlierModel = new TreeMap<>(model);
      List<Event> events = generateEvents(random, step);
      boolean isPartial = random.nextInt(3) == 0;
      Callable<?> write = prepareWrite(random, step, events, isPartial);
      write.call();
      applyEvents(events, isPartial);
      assertModel(seed, step);

      switch (random.nextInt(7)) {
        case 0 -> {
          catalog.loadTable("t").restoreVersion(earlierVersion);
          model = earlierModel;
        }
        case 1 -> runSql("CALL lake.system.compact('t')");
        case 2 -> runSql("ALTER TABLE t ADD COLUMN extra%s INT".formatted(step));
        case 3 ->
            catalog
                .loadTable("t")
                .alterTable(
                    new SchemaChange.SetPartitioning(
                        List.of("bucket(%s, id)".formatted(2 + step))));
        case 4 -> {
          long id = random.nextInt(KEY_COUNT);
          runSql(
              "MERGE INTO t USING (SELECT %s id) s ON t.id = s.id WHEN MATCHED THEN UPDATE SET n = -1"
                  .formatted(id));
          model.computeIfPresent(
              id, (key, state) -> new State(state.isDeleted(), state.p(), -1, state.seen()));
          write.call();
        }
        default -> {
          runSql("UPDATE t SET p = 'updated'");
          model.replaceAll(
              (id, state) -> new State(state.isDeleted(), "updated", state.n(), state.seen()));
          write.call();
        }
      }
      assertModel(seed, step);
    }
  }

  private static List<Event> generateEvents(Random random, int step) {
    List<Event> events = new ArrayList<>();
    for (int offset = random.nextInt(20); offset >= 0; offset--) {
      events.add(
          new Event(
              random.nextInt(KEY_COUNT),
              random.nextInt(4) == 0,
              "p" + random.nextInt(3),
              random.nextInt(100),
              step + random.nextLong(5),
              offset));
    }
    Collections.shuffle(events, random);
    return events;
  }

  /** Returns an action whose second call is a blind rerun, or the replay of a micro-batch. */
  private Callable<?> prepareWrite(Random random, int step, List<Event> events, boolean isPartial) {
    String writerId = List.of("batch", "sink", "function").get(step % 3);
    String values =
        events.stream()
            .map(
                event ->
                    "('%s', %sL, %s, %s, %sL, %s)"
                        .formatted(
                            event.isDelete() ? "d" : "u",
                            event.id(),
                            event.isDelete() ? "string(NULL)" : "'" + event.p() + "'",
                            event.n(),
                            event.seen(),
                            event.offset()))
            .collect(joining(", ", "SELECT * FROM VALUES ", " v(op, id, p, n, seen, o)"));
    Map<String, String> options =
        Map.of(
            "upsert",
            "true",
            "operation-column",
            "op",
            "allow-ignored-changes",
            "true",
            "order-column",
            "o",
            "writer-id",
            writerId,
            "shard-size-bytes",
            random.nextBoolean() ? "300" : "32m");
    String[] omitted = isPartial ? new String[] {"n"} : new String[0];
    VoidFunction2<Dataset<Row>, Long> upsertRows =
        (rows, number) ->
            rows.writeTo("t").options(options).option("batch-number", number).append();

    if (writerId.equals("batch")) {
      return () -> {
        upsertRows.call(spark.sql(values).drop(omitted), (long) step);
        return true;
      };
    }
    String input = writerId + "_input";
    runSql(
        "CREATE TABLE IF NOT EXISTS %s AS %s LIMIT 0".formatted(input, values),
        "INSERT INTO %s %s".formatted(input, values));
    Path checkpoint = directory.resolve(writerId);
    return () -> {
      Files.deleteIfExists(checkpoint.resolve("commits/" + step / 3));
      Files.deleteIfExists(checkpoint.resolve("commits/.%s.crc".formatted(step / 3)));
      DataStreamWriter<Row> writer =
          spark
              .readStream()
              .table(input)
              .drop(omitted)
              .writeStream()
              .option("checkpointLocation", checkpoint.toString())
              .trigger(Trigger.AvailableNow());
      (writerId.equals("sink")
              ? writer.options(options).toTable("t")
              : writer.foreachBatch(upsertRows).start())
          .awaitTermination();
      return true;
    };
  }

  private void applyEvents(List<Event> events, boolean isPartial) {
    Comparator<Event> order =
        Comparator.<Event>comparingLong(event -> hasSequenceColumn ? event.seen() : 0)
            .thenComparingInt(Event::offset);
    for (Event event : events.stream().sorted(order).toList()) {
      State old = model.get(event.id());
      if (old == null || !hasSequenceColumn || event.seen() >= old.seen()) {
        Integer keptValue = old == null || old.isDeleted() ? null : old.n();
        model.put(
            event.id(),
            new State(
                event.isDelete(),
                event.p(),
                isPartial ? keptValue : Integer.valueOf(event.n()),
                event.seen()));
      }
    }
  }

  private void assertModel(long seed, int step) {
    List<String> expected = new ArrayList<>();
    Maps.filterValues(model, state -> !state.isDeleted())
        .forEach(
            (id, state) ->
                expected.add("%s,%s,%s,%s".formatted(id, state.p(), state.n(), state.seen())));
    assertThat(queryRows("SELECT id, p, n, seen FROM t"))
        .as("seed=%s, step=%s", seed, step)
        .containsExactlyInAnyOrderElementsOf(expected);
  }
}
