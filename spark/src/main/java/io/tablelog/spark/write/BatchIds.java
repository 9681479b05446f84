package io.tablelog.spark.write;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CaseFormat;
import com.google.common.hash.Hashing;
import io.tablelog.client.BatchId;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.execution.streaming.runtime.StreamExecution;
import org.apache.spark.sql.internal.SQLConf;
import org.jspecify.annotations.Nullable;
import scala.jdk.javaapi.CollectionConverters;

/** Derives the batch id of a write from its options, its session or its streaming query. */
public final class BatchIds {
  private static final String WRITER_ID = "writer-id";
  private static final String BATCH_NUMBER = "batch-number";
  private static final String SOURCE_ID = "source-id";

  private BatchIds() {}

  /**
   * Returns the batch id that the write options or else the session name, if any. The session's
   * batch number is unset, because the next statement would be discarded as a duplicate of this
   * one.
   */
  public static Optional<BatchId> takeBatchId(Map<String, String> options) {
    if (options.containsKey(WRITER_ID)
        || options.containsKey(BATCH_NUMBER)
        || options.containsKey(SOURCE_ID)) {
      return parseBatchId(key -> key, options::get);
    }
    SQLConf settings = SparkSession.active().sessionState().conf();
    Optional<BatchId> batch =
        parseBatchId(BatchIds::toSessionKey, key -> settings.getConfString(key, null));
    settings.unsetConf(toSessionKey(BATCH_NUMBER));
    return batch;
  }

  /** SQL's SET statement does not accept hyphens. */
  private static String toSessionKey(String option) {
    return "spark.tablelog." + CaseFormat.LOWER_HYPHEN.to(CaseFormat.LOWER_CAMEL, option);
  }

  private static Optional<BatchId> parseBatchId(
      UnaryOperator<String> toKey, Function<String, @Nullable String> findSetting) {
    String writerId = findSetting.apply(toKey.apply(WRITER_ID));
    String batchNumber = findSetting.apply(toKey.apply(BATCH_NUMBER));
    String sourceId = findSetting.apply(toKey.apply(SOURCE_ID));
    if (writerId == null && batchNumber == null && sourceId == null) {
      return Optional.empty();
    }
    if (writerId == null || batchNumber == null || !batchNumber.matches("[0-9]{1,18}")) {
      throw new IllegalArgumentException(
          "Each write requires a writer id and its own non-negative batch number, or neither; found %s=%s and %s=%s"
              .formatted(toKey.apply(WRITER_ID), writerId, toKey.apply(BATCH_NUMBER), batchNumber));
    }
    return Optional.of(
        BatchId.of(writerId, Long.parseLong(batchNumber))
            .withSourceId(Objects.requireNonNullElse(sourceId, "")));
  }

  /**
   * Returns the id of a micro-batch. Its source id is a hash of its end offsets, so that an epoch
   * number that is reused for other input, after a checkpoint was damaged or lost, is an error.
   */
  static BatchId createEpochId(Map<String, String> options, String queryId, long epochId) {
    StreamExecution query =
        SparkSession.active().sharedState().activeStreamingQueries().get(UUID.fromString(queryId));
    checkState(query != null, "Streaming query %s is no longer active", queryId);
    String offsets =
        CollectionConverters.asJava(query.availableOffsets().baseMap()).values().stream()
            .map(offset -> offset.json())
            .sorted()
            .collect(Collectors.joining("\n"));
    return BatchId.of(options.getOrDefault(WRITER_ID, "spark-" + queryId), epochId)
        .withSourceId(Hashing.murmur3_128().hashString(offsets, UTF_8).toString());
  }
}
