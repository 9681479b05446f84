package io.tablelog.differential.run;

import com.google.common.base.Ascii;
import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import io.tablelog.differential.run.Statistics.Outcome;
import io.tablelog.differential.run.Step.Refusal;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/** Runs the steps of one program on both engines, and compares them after each step. */
final class Comparison {

  /** Delta's extension raises this for a MERGE that sets a nested field in any other format. */
  private static final String DELTA_EXTENSION_FAULT = "DELTA_MERGE_UNEXPECTED_ASSIGNMENT_KEY";

  private final TablelogEngine tablelog;
  private final DeltaEngine delta;
  private final Statistics statistics;
  private final SortedMap<String, TableState> tables = new TreeMap<>();

  /** The rows that an action returned, or else its {@code error}. */
  private record Result(List<String> rows, Throwable error) {}

  Comparison(Path directory, boolean loadsDelta, Statistics statistics) {
    this.tablelog = new TablelogEngine(directory.resolve("tablelog"), loadsDelta);
    this.delta = new DeltaEngine(directory.resolve("delta"));
    this.statistics = statistics;
  }

  SortedMap<String, TableState> getTables() {
    return tables;
  }

  /** Returns whether both engines still have the same tables, so that the program can continue. */
  boolean runStep(Step step) throws Mismatch, IOException {
    long tablelogVersion = step.target().map(tablelog::getVersion).orElse(-1L);
    long deltaVersion = step.target().map(delta::getVersion).orElse(-1L);
    Result actual = runAction(step.action(), tablelog);
    Result expected = runAction(step.reference(), delta);
    if (actual.error() == null) {
      checkSuccess(step, actual, expected);
      return true;
    }
    checkError(step, actual.error(), expected);
    if (step.target().isEmpty()) {
      return true;
    }
    String table = step.target().get();
    if (tablelog.getVersion(table) != tablelogVersion) {
      if (step.refusal() != Refusal.AFTER_PARTIAL_APPEND) {
        throw new Mismatch("A failed step changed the table", actual.error());
      }
      checkPartialAppend(table);
      return false;
    }
    compareStates(tables.getOrDefault(table, TableState.ABSENT), readActualState(table));
    if (delta.getVersion(table) != deltaVersion) {
      delta.truncateLog(table, deltaVersion);
    }
    return true;
  }

  private static Result runAction(Action action, Engine engine) {
    try {
      return new Result(action.body().runOn(engine), null);
    } catch (Exception | AssertionError | LinkageError | StackOverflowError e) {
      return new Result(List.of(), e);
    }
  }

  private void checkSuccess(Step step, Result actual, Result expected) throws Mismatch {
    if (expected.error() != null) {
      throw new Mismatch("Tablelog accepted a step that Delta rejected", expected.error());
    }
    compareRows("The query results differ", expected.rows(), actual.rows());
    if (step.target().isPresent()) {
      String table = step.target().get();
      TableState state = readActualState(table);
      compareStates(delta.readState(table), state);
      tables.put(table, state);
      tables.remove(table, TableState.ABSENT);
    }
    statistics.recordStep(step, Outcome.EQUAL);
  }

  private void checkError(Step step, Throwable error, Result expected) throws Mismatch {
    String cause = Errors.describeCause(error);
    String deltaCause = expected.error() == null ? "" : Errors.describeCause(expected.error());
    if (cause.equals(deltaCause)) {
      // An error that does not depend on the format is Spark's own, even an internal one.
      statistics.recordError(step, Outcome.INVALID, cause);
    } else if (!Errors.isClearRefusal(error)) {
      throw new Mismatch("Tablelog failed with an internal error", error);
    } else if (expected.error() != null) {
      statistics.recordError(step, Outcome.INVALID, cause + " (Delta: " + deltaCause + ")");
    } else if (step.refusal() == Refusal.FORBIDDEN && !cause.equals(DELTA_EXTENSION_FAULT)) {
      throw new Mismatch("Tablelog refused a step that it must support", error);
    } else {
      statistics.recordError(step, Outcome.REFUSED, cause);
    }
  }

  private void checkPartialAppend(String table) throws Mismatch {
    List<String> rows = readActualState(table).rows();
    checkDifferences(
        "A failed stream lost or added rows",
        subtractRows(tables.getOrDefault(table, TableState.ABSENT).rows(), rows),
        subtractRows(rows, delta.readState(table).rows()));
  }

  private TableState readActualState(String table) throws Mismatch {
    try {
      return tablelog.readState(table);
    } catch (Exception e) {
      throw new Mismatch("The table is unreadable", e);
    }
  }

  private static void compareStates(TableState expected, TableState actual) throws Mismatch {
    if (!expected.formatDefinition().equals(actual.formatDefinition())) {
      throw new Mismatch(
          "The table definitions differ",
          "Expected %s\nFound    %s"
              .formatted(expected.formatDefinition(), actual.formatDefinition()));
    }
    compareRows("The table rows differ", expected.rows(), actual.rows());
  }

  private static void compareRows(String summary, List<String> expected, List<String> actual)
      throws Mismatch {
    checkDifferences(summary, subtractRows(expected, actual), subtractRows(actual, expected));
  }

  private static void checkDifferences(
      String summary, Multiset<String> missing, Multiset<String> unexpected) throws Mismatch {
    if (!missing.isEmpty() || !unexpected.isEmpty()) {
      throw new Mismatch(
          summary,
          "Missing %s\nUnexpected %s".formatted(formatSample(missing), formatSample(unexpected)));
    }
  }

  private static Multiset<String> subtractRows(List<String> rows, List<String> removedRows) {
    return Multisets.difference(
        ImmutableMultiset.copyOf(rows), ImmutableMultiset.copyOf(removedRows));
  }

  private static String formatSample(Multiset<String> rows) {
    return rows.size()
        + " rows: "
        + rows.stream().limit(4).map(row -> Ascii.truncate(row, 300, "...")).toList();
  }
}
