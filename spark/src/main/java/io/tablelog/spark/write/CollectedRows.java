package io.tablelog.spark.write;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.tablelog.client.BatchId;
import io.tablelog.spark.session.DriverResources;
import io.tablelog.spark.session.StreamingQueries;
import java.util.Optional;
import org.apache.spark.sql.execution.QueryExecution;

/**
 * Identifies a write by the collections that it reads. A foreachBatch function can collect its
 * rows, and write them without the thread or the session of its micro-batch.
 */
final class CollectedRows {
  private static final String PREFIX = "spark-rows:";
  private static final Cache<QueryExecution, Optional<String>> SOURCE_IDS =
      Caffeine.newBuilder().weakKeys().build();

  private CollectedRows() {}

  /**
   * Returns a source id if this thread's statement reads a collection while a foreachBatch function
   * runs.
   */
  static Optional<String> findSourceId() {
    return StreamingQueries.listForeachBatchQueries()
        .findAny()
        .flatMap(query -> DriverResources.getCurrent().findExecution())
        .flatMap(statement -> SOURCE_IDS.get(statement, CollectedRows::computeSourceId));
  }

  static boolean hasRowHash(BatchId batch) {
    return batch.sourceId().startsWith(PREFIX);
  }

  private static Optional<String> computeSourceId(QueryExecution statement) {
    return StreamingQueries.listStatementNodes(statement.logical())
        .flatMap(node -> SourceDescriptions.hashCollection(node).stream())
        .reduce(Long::sum)
        .map(hash -> PREFIX + Long.toHexString(hash));
  }
}
