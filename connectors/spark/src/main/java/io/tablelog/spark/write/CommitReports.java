package io.tablelog.spark.write;

import io.tablelog.client.Committed;
import io.tablelog.core.file.RowCounts;
import io.tablelog.spark.read.ReadVersions;
import io.tablelog.spark.session.DriverResources;
import java.util.Map;
import java.util.Optional;
import java.util.function.ToLongFunction;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.internal.SQLConf;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Shows the result of a write to its caller, since Spark's write statements return no rows. */
public final class CommitReports {
  static final String PREFIX = "spark.tablelog.lastCommit.";

  private static final Map<String, ToLongFunction<RowCounts>> ROW_COUNTS =
      Map.of(
          "insertedRowCount", RowCounts::insertedRowCount,
          "updatedRowCount", RowCounts::updatedRowCount,
          "deletedRowCount", RowCounts::deletedRowCount);
  private static final Logger LOG = LoggerFactory.getLogger(CommitReports.class);

  private CommitReports() {}

  /** Stores {@code committed} in the active session's settings, and logs it. */
  public static void reportCommit(String tableName, Committed committed) {
    DriverResources.getCurrent().expireHeads(tableName);
    storeCommit(committed);
    if (committed.duplicate()) {
      LOG.warn(
          "The write changed nothing: table {} already has its batch in version={}",
          tableName,
          committed.version());
    } else {
      LOG.info("The write left table {} at version={}", tableName, committed.version());
    }
  }

  /** Adds {@code counts} to the commit that the active session has just stored. */
  static void storeRowCounts(Optional<RowCounts> counts) {
    SQLConf settings = SparkSession.active().sessionState().conf();
    ROW_COUNTS.forEach(
        (name, getter) ->
            counts.ifPresentOrElse(
                known ->
                    settings.setConfString(PREFIX + name, Long.toString(getter.applyAsLong(known))),
                () -> settings.unsetConf(PREFIX + name)));
  }

  static void storeCommit(Committed committed) {
    storeRowCounts(committed.duplicate() ? Optional.of(RowCounts.ZERO) : Optional.empty());
    if (!committed.duplicate()) {
      KeepCommittedState.recordCommit();
    }
    SQLConf settings = SparkSession.active().sessionState().conf();
    settings.unsetConf(ReadVersions.SETTING);
    describeCommit(committed)
        .forEach((name, value) -> settings.setConfString(PREFIX + name, value));
  }

  static Map<String, String> describeCommit(Committed committed) {
    return Map.of(
        "version",
        Long.toString(committed.version()),
        "duplicate",
        Boolean.toString(committed.duplicate()),
        "undone",
        Boolean.toString(committed.undone()),
        "ignoredRowCount",
        Long.toString(committed.ignoredRowCount()));
  }
}
