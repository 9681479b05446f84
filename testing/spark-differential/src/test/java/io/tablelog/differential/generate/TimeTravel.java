package io.tablelog.differential.generate;

import io.tablelog.differential.run.Action;
import io.tablelog.differential.run.Rows;
import io.tablelog.differential.run.Step;
import io.tablelog.differential.run.TableState;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.types.DataType;

/** Generates reads of earlier versions, whose numbers each engine keeps in session settings. */
final class TimeTravel {
  /** Exceeds the resolution of commit times, so that no later commit has the recorded time. */
  private static final long CLOCK_RESOLUTION_MILLIS = 20;

  private final Choices choices;
  private final Expressions expressions;
  private final List<Bookmark> bookmarks = new ArrayList<>();
  private final Set<Bookmark> replacedBookmarks = new HashSet<>();
  private final Set<String> replacedTables = new HashSet<>();
  private Map<String, TableState> previousStates = Map.of();
  private int bookmarkCount;

  private record Bookmark(TableLayout table, String versionKey, String timeKey) {}

  TimeTravel(Choices choices) {
    this.choices = choices;
    this.expressions = new Expressions(choices);
  }

  Step generateStep(TableLayout table) {
    return bookmarks.isEmpty() || choices.drawChance(25) ? addBookmark(table) : generateRead();
  }

  void removeBookmarks(String table) {
    bookmarks.removeIf(bookmark -> bookmark.table().name().equals(table));
  }

  void recordReplacement(String table) {
    replacedTables.add(table);
  }

  /**
   * Takes the states before a round. Only a replacement that changed the layout ends the history,
   * so that earlier versions may be refused.
   */
  void recordStates(Map<String, TableState> states) {
    for (Bookmark bookmark : bookmarks) {
      String table = bookmark.table().name();
      if (replacedTables.contains(table)
          && !(previousStates.containsKey(table)
              && hasSameLayout(previousStates.get(table), states.get(table)))) {
        replacedBookmarks.add(bookmark);
      }
    }
    replacedTables.clear();
    previousStates = Map.copyOf(states);
  }

  private static boolean hasSameLayout(TableState before, TableState after) {
    return before.partitionColumns().equals(after.partitionColumns())
        && before.schema().catalogString().equals(after.schema().catalogString())
        && DataType.equalsStructurally(
            before.schema(), after.schema(), /* ignoreNullability= */ false);
  }

  Step addBookmark(TableLayout table) {
    bookmarkCount++;
    Bookmark bookmark = new Bookmark(table, "version" + bookmarkCount, "time" + bookmarkCount);
    bookmarks.add(bookmark);
    return Step.ofAction(
        "SET",
        Action.ofCommand(
            "SET %s = <version of %s>; SET %s = <now>"
                .formatted(bookmark.versionKey(), table.name(), bookmark.timeKey()),
            engine -> {
              engine
                  .getSession()
                  .conf()
                  .set(bookmark.versionKey(), engine.getVersion(table.name()));
              engine.getSession().conf().set(bookmark.timeKey(), Instant.now().toString());
              Thread.sleep(CLOCK_RESOLUTION_MILLIS);
            }));
  }

  /** Delta always reads by version, because it rejects a time after its last commit. */
  private Step generateRead() {
    Bookmark bookmark = choices.pickElement(bookmarks);
    String table = bookmark.table().name();
    String condition = expressions.generateCondition(bookmark.table().columns());
    Action byVersion =
        Action.ofQuery(
            "SELECT * FROM %s VERSION AS OF ${%s} WHERE %s"
                .formatted(table, bookmark.versionKey(), condition));
    Action action =
        choices.pickValue(
            byVersion,
            Action.ofQuery(
                "SELECT * FROM %s TIMESTAMP AS OF '${%s}' WHERE %s"
                    .formatted(table, bookmark.timeKey(), condition)),
            createRead(table, "versionAsOf", bookmark.versionKey(), condition),
            createRead(table, "timestampAsOf", bookmark.timeKey(), condition));
    return Step.ofAction("time travel", action)
        .withReference(byVersion)
        .allowRefusalIf(replacedBookmarks.contains(bookmark));
  }

  private static Action createRead(String table, String option, String key, String condition) {
    return new Action(
        "spark.read().option(\"%s\", %s).table(\"%s\").where(\"%s\")"
            .formatted(option, key, table, condition),
        engine -> {
          SparkSession session = engine.getSession();
          return Rows.collectRows(
              session.read().option(option, session.conf().get(key)).table(table).where(condition));
        });
  }
}
