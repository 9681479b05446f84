package io.tablelog.enginebench.spark;

import io.tablelog.enginebench.check.Commit;
import java.util.ArrayList;
import java.util.List;
import org.apache.spark.sql.Dataset;
import org.apache.spark.sql.Row;
import org.apache.spark.sql.SparkSession;

/** A format whose jobs, compaction and history all go through Spark. */
public interface PeerFormat extends TableFormat {
  /** Returns the statement that compacts the small files of {@code table}. */
  String formatCompaction(String table);

  /**
   * Returns the commits of {@code table} in order: their label, time in milliseconds, added rows,
   * and change of the file count.
   */
  Dataset<Row> queryHistory(SparkSession spark, String table);

  /** Returns the text under which the history records a statement. */
  static String formatLabel(String writerId, long batchNumber) {
    return writerId + " " + batchNumber;
  }

  default List<Commit> readHistory(SparkSession spark, String table) {
    List<Commit> history = new ArrayList<>();
    for (Row row : queryHistory(spark, table).collectAsList()) {
      String[] label = row.getString(0).split(" ", -1);
      long batchNumber = label.length > 1 ? Long.parseLong(label[1]) : -1;
      history.add(
          new Commit(
              history.size(),
              label[0],
              batchNumber,
              row.getLong(1),
              row.getLong(2),
              row.getLong(3)));
    }
    return history;
  }
}
