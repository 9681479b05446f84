package io.tablelog.enginebench.workload;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The table's 30 columns: the key {@code user_id}, the partition {@code day}, a {@code revision}
 * that each update increments, a {@code seed}, and 26 payload columns that derive from the seed.
 * The revisions that a writer appends increase as event times do.
 */
public final class Columns {
  public static final List<String> KEY_COLUMNS = List.of("day", "user_id");

  /** A prime. Seeds are below it, so that no product overflows. */
  static final long SEED_COUNT = Integer.MAX_VALUE;

  private static final List<Payload> PAYLOAD =
      IntStream.range(0, 26).mapToObj(Columns::definePayload).toList();

  private record Payload(String name, String type, String sql, LongFunction<Object> function) {}

  private Columns() {}

  /** Returns the column definitions, in SQL. */
  public static String formatSchema() {
    return "user_id BIGINT, day INT, revision BIGINT, seed BIGINT, "
        + joinPayload(", ", column -> column.name() + " " + column.type());
  }

  /** Returns the assignments of a merge from the source {@code s} into the target {@code t}. */
  public static String formatAssignments() {
    return "revision = t.revision + 1, seed = s.seed, "
        + joinPayload(", ", column -> column.name() + " = s." + column.name());
  }

  /** Returns a condition that holds if a row's payload is that of its seed. */
  public static String formatPayloadCheck() {
    return joinPayload(" AND ", column -> column.name() + " <=> " + column.sql());
  }

  static String formatPayload() {
    return joinPayload(", ", column -> column.sql() + " AS " + column.name());
  }

  public static List<String> listNames() {
    List<String> names = new ArrayList<>(List.of("user_id", "day", "revision", "seed"));
    PAYLOAD.forEach(column -> names.add(column.name()));
    return names;
  }

  static List<Object> createValues(SourceRow row) {
    List<Object> values =
        new ArrayList<>(List.of(row.userId(), row.day(), row.revision(), row.seed()));
    PAYLOAD.forEach(column -> values.add(column.function().apply(row.seed())));
    return values;
  }

  private static String joinPayload(String separator, Function<Payload, String> format) {
    return PAYLOAD.stream().map(format).collect(Collectors.joining(separator));
  }

  /** Mixes incompressible identifiers and amounts with codes and labels that have few values. */
  private static Payload definePayload(int index) {
    long factor = 48_271 + 69_621_001L * (index + 1);
    String hash = "(seed * %d %% %d)".formatted(factor, SEED_COUNT);
    return switch (index % 5) {
      case 0 ->
          new Payload(
              "code_" + index,
              "INT",
              "CAST(" + hash + " % 200 AS INT)",
              seed -> (int) (seed * factor % SEED_COUNT % 200));
      case 1 -> new Payload("id_" + index, "BIGINT", hash, seed -> seed * factor % SEED_COUNT);
      case 2 ->
          new Payload(
              "amount_" + index,
              "DOUBLE",
              hash + " % 100000 / 100D",
              seed -> seed * factor % SEED_COUNT % 100_000 / 100.0);
      default ->
          new Payload(
              "label_" + index,
              "STRING",
              "concat('label-', " + hash + " % 5000)",
              seed -> "label-" + seed * factor % SEED_COUNT % 5000);
    };
  }
}
