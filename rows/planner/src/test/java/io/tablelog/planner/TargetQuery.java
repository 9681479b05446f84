package io.tablelog.planner;

import io.tablelog.core.expression.Predicates;
import io.tablelog.core.schema.Value;
import io.tablelog.planner.engine.Extremum;
import io.tablelog.planner.engine.JoinedRead;
import io.tablelog.planner.engine.SourceCondition;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A generated dependency of a merge's source on its target. A source row qualifies if its key or
 * value is beyond the target's extremum of that column, and its matches in {@code join} give the
 * number of its copies.
 *
 * @param columnName the column of the extremum, or null for none
 * @param minPart the extremum is that of the rows from this partition on
 */
record TargetQuery(
    JoinKind joinKind, Merge join, @Nullable String columnName, boolean isMaximum, int minPart) {
  enum JoinKind {
    NONE,
    INNER,
    SEMI,
    ANTI,
    /** Adds the values of its matches to a source row, so any change of them requires a rerun. */
    LOOKUP
  }

  static TargetQuery generateQuery(Random random) {
    return new TargetQuery(
        JoinKind.values()[random.nextInt(JoinKind.values().length)],
        new Merge(
            List.of(),
            1 + random.nextInt(2),
            random.nextInt(4) == 0,
            1 + random.nextInt(3),
            List.of(),
            List.of(new Merge.Clause(0, 1, Merge.Effect.SET_VALUE)),
            List.of()),
        Arrays.asList("key", "value", null, null).get(random.nextInt(4)),
        random.nextBoolean(),
        random.nextInt(Merge.PARTITION_COUNT));
  }

  /** Returns the source that a serial execution on {@code target} has, by nested loops. */
  List<Row> evaluateSource(List<Row> input, List<Row> target) {
    Optional<Long> extremum = findExtremum(target);
    List<Row> source = new ArrayList<>();
    for (Row row : input) {
      List<Row> matches = target.stream().filter(match -> join.matchesRows(match, row)).toList();
      Row output = lookUpRow(row, target);
      source.addAll(Collections.nCopies(countCopies(output, matches.size(), extremum), output));
    }
    return source;
  }

  /** Returns {@code merge} in the form that catches up incrementally from {@code target}. */
  MergeStatement prepareStatement(
      Merge merge, List<Row> target, Function<Merge, MergeStatement> createStatement) {
    Optional<Long> initial = findExtremum(target);
    MergeStatement statement =
        createStatement.apply(
            merge.withSource(
                merge.source().stream()
                    .map(row -> lookUpRow(row, target))
                    .filter(row -> isBeyond(row, initial))
                    .toList()));
    MergeStatement keys = createStatement.apply(join.withSource(merge.source()));
    SourceCondition condition =
        new SourceCondition() {
          @Override
          public List<TargetJoin> listJoins() {
            // A split has the same rows in both sources, so their order is the same.
            return List.of(
                new TargetJoin(
                    keys.engine(),
                    rows ->
                        createStatement.apply(
                            join.withSource(rows.stream().map(Row::fromBytes).toList()))));
          }

          @Override
          public List<Extremum> listExtrema() {
            return keys.engine().fields().stream()
                .filter(field -> field.name().equals(columnName))
                .map(
                    field ->
                        new Extremum(
                            field,
                            isMaximum,
                            Predicates.greaterThanOrEqual("part", minPart),
                            initial.map(Value::ofLong)))
                .toList();
          }

          @Override
          public Optional<CopyCounter> bindExtrema(List<Optional<Value>> values) {
            Optional<Long> current =
                values.stream().flatMap(Optional::stream).findAny().map(Value::toLong);
            return Optional.of(
                (row, matchCounts) -> countCopies(Row.fromBytes(row), matchCounts[0], current));
          }
        };
    return statement.withTargetReads(
        condition,
        joinKind == JoinKind.LOOKUP ? List.of(new JoinedRead(keys.engine(), keys)) : List.of());
  }

  private Row lookUpRow(Row row, List<Row> target) {
    return joinKind != JoinKind.LOOKUP
        ? row
        : new Row(
            row.key(),
            row.part(),
            row.value()
                + target.stream()
                    .filter(match -> join.matchesRows(match, row))
                    .mapToLong(Row::value)
                    .sum());
  }

  /** The limit on an inner join keeps nested statements from growing the table exponentially. */
  private int countCopies(Row row, long matchCount, Optional<Long> extremum) {
    return !isBeyond(row, extremum)
        ? 0
        : switch (joinKind) {
          case NONE, LOOKUP -> 1;
          case INNER -> (int) (matchCount % 4);
          case SEMI -> matchCount > 0 ? 1 : 0;
          case ANTI -> matchCount > 0 ? 0 : 1;
        };
  }

  private Optional<Long> findExtremum(List<Row> target) {
    return target.stream()
        .filter(row -> row.part() >= minPart)
        .flatMap(row -> findValue(row).stream())
        .reduce(isMaximum ? Math::max : Math::min);
  }

  /** The factors make a part of the source qualify. */
  private boolean isBeyond(Row row, Optional<Long> extremum) {
    return extremum.isEmpty()
        || findValue(row)
            .filter(
                value -> isMaximum ? 2 * value >= extremum.get() : value <= 3 * extremum.get() + 2)
            .isPresent();
  }

  private Optional<Long> findValue(Row row) {
    return Optional.ofNullable(columnName)
        .map(name -> name.equals("key") ? row.key() : Long.valueOf(row.value()));
  }
}
