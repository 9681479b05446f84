package io.tablelog.data;

import static io.tablelog.data.engine.Sql.quoteText;

import io.tablelog.client.Table;
import io.tablelog.core.schema.Field;
import io.tablelog.core.schema.Schema;
import io.tablelog.data.engine.Sql;
import io.tablelog.data.input.RowSource;
import io.tablelog.jobs.Job;
import io.tablelog.jobs.rewrite.RedoPolicy;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * A random change, and the statement that makes it in the reference table "t". Reference columns
 * are named by field id. No column name is ever reused, so a name determines its field.
 */
record RandomOperation(Function<Table, Job> jobFactory, String referenceSql) {
  private static final List<String> TAGS = Arrays.asList("a", "b", "c/d", null);
  private static final int KEY_COUNT = 60;

  static RandomOperation generateOperation(DataEngine engine, Schema schema, Random random) {
    List<Field> fields =
        schema.getFields().stream()
            .filter(field -> field.id() == 1 || random.nextInt(5) > 0)
            .toList();
    int firstKey = random.nextInt(KEY_COUNT);
    int lastKey = firstKey + random.nextInt(12);
    List<List<Object>> rows =
        IntStream.rangeClosed(firstKey, lastKey)
            .mapToObj(
                key -> fields.stream().map(field -> generateValue(field, key, random)).toList())
            .toList();
    RowSource source = RowSource.ofRows(fields.stream().map(Field::name).toList(), rows);
    String values =
        "FROM (VALUES %s) v(%s)"
            .formatted(
                Sql.joinItems(
                    rows,
                    row ->
                        "("
                            + Sql.joinItems(
                                row,
                                value ->
                                    value instanceof String text
                                        ? quoteText(text)
                                        : String.valueOf(value))
                            + ")"),
                Sql.joinItems(fields, field -> "f" + field.id()));
    String insert = "INSERT INTO t BY NAME " + values;
    RedoPolicy policy = RedoPolicy.DEFAULT.withReservation(Duration.ofSeconds(random.nextInt(2)));
    String range = "id BETWEEN " + firstKey + " AND " + lastKey;
    return switch (random.nextInt(9)) {
      case 0, 1, 2 -> new RandomOperation(table -> engine.appendRows(table, source), insert);
      case 3, 4, 5 -> {
        boolean byTag = random.nextBoolean() && fields.contains(schema.getField("tag"));
        yield new RandomOperation(
            table ->
                engine.mergeRows(
                    table, source, byTag ? List.of("id", "tag") : List.of("id"), policy),
            "MERGE INTO t USING (%s) s ON t.f1 = s.f1 %s WHEN MATCHED THEN UPDATE SET %s WHEN NOT MATCHED THEN INSERT BY NAME"
                .formatted(
                    values,
                    byTag ? "AND t.f2 = s.f2::VARCHAR" : "",
                    Sql.joinItems(fields, field -> "f%s = s.f%1$s".formatted(field.id()))));
      }
      case 6 -> {
        String condition =
            List.of(
                    range,
                    "tag = 'a' AND id % 3 = 0",
                    "NOT (tag <> 'b' OR id < " + firstKey + ")",
                    "tag IS NULL")
                .get(random.nextInt(4));
        yield new RandomOperation(
            table -> engine.deleteRows(table, condition, policy), formatDelete(condition));
      }
      case 7 ->
          new RandomOperation(
              table ->
                  engine.updateRows(
                      table, Map.of("id", "id + 1", "tag", "nullif('b', tag)"), range, policy),
              "UPDATE t SET f1 = f1 + 1, f2 = nullif('b', f2) WHERE " + range.replace("id", "f1"));
      default ->
          new RandomOperation(
              table -> engine.overwriteRows(table, source, range, policy),
              formatDelete(range) + "; " + insert);
    };
  }

  private static String formatDelete(String condition) {
    return "DELETE FROM t WHERE " + condition.replace("id", "f1").replace("tag", "f2");
  }

  private static Object generateValue(Field field, int key, Random random) {
    return switch (field.id()) {
      case 1 -> key;
      case 2 -> TAGS.get(random.nextInt(TAGS.size()));
      default -> random.nextInt(10) == 0 ? null : Integer.valueOf(random.nextInt(1000));
    };
  }
}
