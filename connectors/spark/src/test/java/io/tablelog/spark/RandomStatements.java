package io.tablelog.spark;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Generates statements on the table {@code t (id, p, v)}, each with its effect in plain Java. */
final class RandomStatements {
  static final int KEY_COUNT = 60;
  private static final int PARTITION_COUNT = 3;

  private final Random random;

  record TableRow(long id, int p, long v) {
    TableRow addToValue(long increment) {
      return new TableRow(id, p, v + increment);
    }
  }

  record Statement(String sql, UnaryOperator<List<TableRow>> effect) {
    /** Such a statement cannot catch up, so it needs a reservation to commit beside appends. */
    boolean countsTargetRows() {
      return sql.contains("count(*) FROM t");
    }
  }

  private record Condition(String sql, BiPredicate<TableRow, TableRow> test) {}

  RandomStatements(long seed) {
    this.random = new Random(seed);
  }

  Statement createAppend(int rowCount) {
    List<TableRow> added = createRows(rowCount);
    return new Statement(
        "INSERT INTO t " + formatQuery(added),
        rows -> Stream.concat(rows.stream(), added.stream()).toList());
  }

  Statement createRowChange() {
    int key = random.nextInt(KEY_COUNT);
    int partition = random.nextInt(PARTITION_COUNT);
    List<TableRow> source = createRows(1 + random.nextInt(10));
    String query = formatQuery(source);
    Set<Long> keys = source.stream().map(TableRow::id).collect(Collectors.toSet());
    return switch (random.nextInt(12)) {
      case 0 -> createDeletion("id = " + key, row -> row.id == key);
      case 1 ->
          createDeletion(
              "p = %d AND id IN (SELECT id FROM (%s))".formatted(partition, query),
              row -> row.p == partition && keys.contains(row.id));
      case 2 ->
          createUpdate(
              "p = %d WHERE id %% 7 = %d".formatted(partition, key % 7),
              (rows, row) -> row.id % 7 == key % 7 ? new TableRow(row.id, partition, row.v) : row);
      case 3 ->
          createUpdate(
              "v = v + 1 WHERE id < 20 AND NOT EXISTS (SELECT 1 FROM (%s) s WHERE s.id = t.id)"
                  .formatted(query),
              (rows, row) -> row.addToValue(row.id < 20 && !keys.contains(row.id) ? 1 : 0));
      case 4 ->
          createUpdate(
              "v = v + (SELECT count(*) FROM t) WHERE id = " + key,
              (rows, row) -> row.addToValue(row.id == key ? rows.size() : 0));
      case 5 ->
          createUpdate(
              "v = v + (SELECT count(*) FROM t u WHERE u.id = t.id) WHERE id < 10",
              (rows, row) ->
                  row.addToValue(
                      row.id < 10 ? rows.stream().filter(other -> other.id == row.id).count() : 0));
      default -> createMerge(source);
    };
  }

  private static Statement createDeletion(
      String condition, java.util.function.Predicate<TableRow> test) {
    return new Statement(
        "DELETE FROM t WHERE " + condition, rows -> rows.stream().filter(test.negate()).toList());
  }

  private static Statement createUpdate(
      String clauses, BiFunction<List<TableRow>, TableRow, TableRow> update) {
    return new Statement(
        "UPDATE t SET " + clauses,
        rows -> rows.stream().map(row -> update.apply(rows, row)).toList());
  }

  private Statement createMerge(List<TableRow> source) {
    Condition join = chooseJoinCondition();
    boolean updates = random.nextInt(4) > 0;
    boolean inserts = !updates || random.nextInt(4) > 0;
    boolean deletesUnmatched = random.nextInt(4) == 0;
    String sql =
        "MERGE INTO t USING (%s) s ON %s".formatted(formatQuery(source), join.sql)
            + (updates
                ? " WHEN MATCHED AND t.v % 4 = 0 THEN DELETE WHEN MATCHED THEN UPDATE SET p = s.p, v = t.v + s.v"
                : "")
            + (inserts ? " WHEN NOT MATCHED AND s.v % 5 > 0 THEN INSERT *" : "")
            + (deletesUnmatched ? " WHEN NOT MATCHED BY SOURCE AND t.v % 9 = 0 THEN DELETE" : "");
    return new Statement(
        sql,
        rows -> {
          List<TableRow> result = new ArrayList<>();
          for (TableRow row : rows) {
            Optional<TableRow> match =
                source.stream().filter(other -> join.test.test(row, other)).findFirst();
            if (match.isPresent() && updates) {
              match
                  .filter(other -> row.v % 4 != 0)
                  .ifPresent(other -> result.add(new TableRow(row.id, other.p, row.v + other.v)));
            } else if (match.isPresent() || !deletesUnmatched || row.v % 9 != 0) {
              result.add(row);
            }
          }
          source.stream()
              .filter(
                  other ->
                      inserts
                          && other.v % 5 > 0
                          && rows.stream().noneMatch(row -> join.test.test(row, other)))
              .forEach(result::add);
          return result;
        });
  }

  private Condition chooseJoinCondition() {
    return switch (random.nextInt(5)) {
      case 0 ->
          new Condition(
              "t.id = s.id AND s.p = t.p",
              (target, source) -> target.id == source.id && target.p == source.p);
      case 1 ->
          new Condition(
              "t.id DIV 2 = s.id AND t.p > 0",
              (target, source) -> target.id / 2 == source.id && target.p > 0);
      case 2 ->
          new Condition(
              "t.id <=> s.id AND t.v > s.v",
              (target, source) -> target.id == source.id && target.v > source.v);
      case 3 -> new Condition("t.id - s.id = 1", (target, source) -> target.id - source.id == 1);
      default -> new Condition("t.id = s.id", (target, source) -> target.id == source.id);
    };
  }

  private List<TableRow> createRows(int count) {
    return random
        .longs(0, KEY_COUNT)
        .distinct()
        .limit(count)
        .mapToObj(id -> new TableRow(id, random.nextInt(PARTITION_COUNT), random.nextInt(1000)))
        .toList();
  }

  private String formatQuery(List<TableRow> rows) {
    return "SELECT %s * FROM VALUES %s AS (id, p, v)"
        .formatted(
            random.nextBoolean() ? "/*+ REPARTITION(2) */" : "",
            rows.stream()
                .map(row -> "(%dL, %d, %dL)".formatted(row.id, row.p, row.v))
                .collect(Collectors.joining(", ")));
  }
}
