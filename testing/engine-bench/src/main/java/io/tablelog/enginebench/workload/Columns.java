package io.tablelog.enginebench.workload;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The table's 30 columns: the key {@code user_id}, the partition {@code day}, a {@code revision}
 * that each update increments, a {@code seed}, and 26 payload columns that derive from the seed.
 * The revisions that a writer appends increase as event times do.
 *
 * <p>A partial upsert sets one half of the payload, so each half has its own seed. That of the
 * first is {@code seed}, and that of the second follows from its column {@code id_16}.
 */
public final class Columns {
  /** A prime. Seeds are below it, so that no product overflows. */
  static final long SEED_COUNT = Integer.MAX_VALUE;

  private static final List<String> LEADING_NAMES = List.of("user_id", "day", "revision", "seed");
  private static final int SECOND_HALF_INDEX = 13;
  private static final int SECOND_SEED_INDEX = 16;

  private static final List<Payload> PAYLOAD =
      IntStream.range(0, 26).mapToObj(Columns::definePayload).toList();

  private static final List<String> NAMES =
      Stream.concat(LEADING_NAMES.stream(), PAYLOAD.stream().map(Payload::name)).toList();

  /** {@code sql} has the placeholder {@code SEED}. */
  private record Payload(String name, String type, String sql, LongFunction<Object> function) {
    String formatValue(String seed) {
      return sql.replace("SEED", seed);
    }
  }

  private Columns() {}

  /** Returns the column definitions, in SQL. */
  public static String formatSchema(KeyType keyType) {
    return "user_id %s, day INT, revision BIGINT, seed BIGINT, ".formatted(keyType.getSqlType())
        + joinPayload(", ", column -> column.name() + " " + column.type());
  }

  /** Returns the assignments of a merge from the source {@code s} into the target {@code t}. */
  public static String formatAssignments() {
    return "revision = t.revision + 1, seed = s.seed, "
        + joinPayload(", ", column -> column.name() + " = s." + column.name());
  }

  /** Returns the expression for the seed of the payload's second half. */
  public static String formatSecondSeed() {
    BigInteger inverse =
        BigInteger.valueOf(getFactor(SECOND_SEED_INDEX)).modInverse(BigInteger.valueOf(SEED_COUNT));
    return "(pmod(%1$s, %3$d) * %2$d %% %3$d)"
        .formatted(PAYLOAD.get(SECOND_SEED_INDEX).name(), inverse, SEED_COUNT);
  }

  /** Returns a condition that holds if each half of a row's payload is that of its seed. */
  public static String formatPayloadCheck(String secondSeedColumn) {
    return joinPayload(
        " AND ",
        column -> {
          String seed = PAYLOAD.indexOf(column) < SECOND_HALF_INDEX ? "seed" : secondSeedColumn;
          return column.name() + " <=> " + column.formatValue(seed);
        });
  }

  static String formatPayload() {
    return joinPayload(", ", column -> column.formatValue("seed") + " AS " + column.name());
  }

  public static List<String> listNames() {
    return NAMES;
  }

  /** Returns whether {@code change} names the column at {@code columnIndex}. */
  public static boolean isNamed(SourceRow.Change change, int columnIndex) {
    boolean isInSecondHalf = columnIndex >= LEADING_NAMES.size() + SECOND_HALF_INDEX;
    boolean isAlwaysNamed = columnIndex < LEADING_NAMES.size() - 1;
    return switch (change) {
      case WHOLE_ROW -> true;
      case FIRST_HALF -> !isInSecondHalf;
      case SECOND_HALF -> isAlwaysNamed || isInSecondHalf;
      case DELETE -> isAlwaysNamed;
    };
  }

  static List<Object> createValues(SourceRow row, KeyType keyType) {
    List<Object> values = new ArrayList<>(NAMES.size());
    values.addAll(List.of(keyType.createKey(row.userId()), row.day(), row.revision(), row.seed()));
    PAYLOAD.forEach(column -> values.add(column.function().apply(row.seed())));
    return values;
  }

  private static long getFactor(int index) {
    return 48_271 + 69_621_001L * (index + 1);
  }

  private static String joinPayload(String separator, Function<Payload, String> format) {
    return PAYLOAD.stream().map(format).collect(Collectors.joining(separator));
  }

  /** Mixes incompressible identifiers and amounts with codes and labels that have few values. */
  private static Payload definePayload(int index) {
    long factor = getFactor(index);
    String hash = "(SEED * %d %% %d)".formatted(factor, SEED_COUNT);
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
