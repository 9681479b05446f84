package io.tablelog.spark.write;

import io.tablelog.client.Committed;
import io.tablelog.spark.read.ReadVersions;
import io.tablelog.spark.session.DriverResources;
import java.util.Map;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.internal.SQLConf;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Shows the result of a write to its caller, since Spark's write statements return no rows. */
public final class CommitReports {
  static final String PREFIX = "spark.tablelog.lastCommit.";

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

  static void storeCommit(Committed committed) {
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
