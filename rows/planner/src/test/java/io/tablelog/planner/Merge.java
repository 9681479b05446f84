package io.tablelog.planner;

import java.io.Serializable;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A generated statement. With an empty source and only {@code notMatchedBySource} clauses it is an
 * UPDATE or a DELETE. In each list, the first clause that applies wins.
 *
 * @param keyCount the number of leading columns that the ON condition equates
 * @param residualModulus the ON condition also requires that it divides the sum of both values
 */
record Merge(
    List<Row> source,
    int keyCount,
    boolean nullSafe,
    int residualModulus,
    List<Clause> matched,
    List<Clause> notMatched,
    List<Clause> notMatchedBySource)
    implements Serializable {
  static final int PARTITION_COUNT = 3;

  enum Effect {
    DELETE,
    SET_VALUE,
    SET_PARTITION,
    SET_KEY
  }

  /** Applies to rows from {@code minPart} on, if {@code modulus} divides the sum of both values. */
  record Clause(int minPart, int modulus, Effect effect) implements Serializable {
    boolean appliesTo(Row row, long sourceValue) {
      return row.part() >= minPart && (row.value() + sourceValue) % modulus == 0;
    }

    /** The new value depends on the old one, so that a lost or repeated update shows. */
    Row updateRow(Row row, long sourceValue) {
      return new Row(
          effect == Effect.SET_KEY && row.key() != null ? Long.valueOf(row.key() ^ 1) : row.key(),
          effect == Effect.SET_PARTITION
              ? (row.part() + row.value()) % PARTITION_COUNT
              : row.part(),
          (row.value() * 31 + sourceValue + 1) % 1_000_003);
    }
  }

  static Merge createUpsert(List<Row> source) {
    List<Clause> always = List.of(new Clause(0, 1, Effect.SET_VALUE));
    return new Merge(source, 1, false, 1, always, always, List.of());
  }

  static Merge generateMerge(Random random, List<Row> source) {
    if (random.nextInt(4) == 0) {
      return new Merge(List.of(), 1, false, 1, List.of(), List.of(), generateClauses(random, 1, 4));
    }
    return new Merge(
        source,
        random.nextInt(10) == 0 ? 0 : 1 + random.nextInt(2),
        random.nextInt(4) == 0,
        random.nextInt(3) == 0 ? 2 + random.nextInt(3) : 1,
        generateClauses(random, random.nextInt(3), 2),
        generateClauses(random, random.nextInt(4), 2),
        generateClauses(random, Math.max(0, random.nextInt(6) - 3), 4));
  }

  private static List<Clause> generateClauses(Random random, int count, int maxModulus) {
    return Stream.generate(
            () ->
                new Clause(
                    Math.max(0, random.nextInt(5) - 2),
                    1 + random.nextInt(maxModulus),
                    Effect.values()[random.nextInt(4)]))
        .limit(count)
        .toList();
  }

  static Optional<Clause> findClause(List<Clause> clauses, Row row, long sourceValue) {
    return clauses.stream().filter(clause -> clause.appliesTo(row, sourceValue)).findFirst();
  }

  Merge withSource(List<Row> rows) {
    return new Merge(
        rows, keyCount, nullSafe, residualModulus, matched, notMatched, notMatchedBySource);
  }

  boolean matchesRows(Row target, Row sourceRow) {
    return (keyCount < 1
            || (Objects.equals(target.key(), sourceRow.key())
                && (nullSafe || target.key() != null)))
        && (keyCount < 2 || target.part() == sourceRow.part())
        && (target.value() + sourceRow.value()) % residualModulus == 0;
  }

  /**
   * Returns the rows after a serial execution, by nested loops, as {@code version}. Several
   * matching source rows act as one with the sum of their values.
   */
  List<StoredRow> applySerially(List<StoredRow> before, @Nullable Long version) {
    List<StoredRow> after = new ArrayList<>();
    for (StoredRow stored : before) {
      List<Row> matches = source.stream().filter(row -> matchesRows(stored.row(), row)).toList();
      long sum = matches.stream().mapToLong(Row::value).sum();
      Clause clause =
          findClause(matches.isEmpty() ? notMatchedBySource : matched, stored.row(), sum)
              .orElse(null);
      if (clause == null) {
        after.add(stored);
      } else if (clause.effect() != Effect.DELETE) {
        after.add(new StoredRow(clause.updateRow(stored.row(), sum), stored.rowId(), version));
      }
    }
    for (Row row : source) {
      if (findClause(notMatched, row, 0).isPresent()
          && before.stream().noneMatch(stored -> matchesRows(stored.row(), row))) {
        after.add(new StoredRow(row, null, version));
      }
    }
    return after;
  }
}
