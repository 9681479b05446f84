package io.tablelog.spark.write;

import static com.google.common.base.Preconditions.checkArgument;
import static io.tablelog.spark.session.Interrupts.callInterruptibly;
import static java.util.stream.Collectors.toMap;

import com.google.common.collect.Maps;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tablelog.client.BatchId;
import io.tablelog.client.Committed;
import io.tablelog.client.Table;
import io.tablelog.jobs.Job;
import io.tablelog.jobs.JobResult;
import io.tablelog.jobs.TableJob;
import io.tablelog.spark.option.OptionSet;
import io.tablelog.spark.option.OptionSpec;
import io.tablelog.spark.option.OptionValues;
import io.tablelog.spark.read.ReadVersions;
import io.tablelog.spark.session.StreamingQueries;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.spark.sql.SparkSession;
import org.apache.spark.sql.internal.SQLConf;
import scala.jdk.javaapi.CollectionConverters;

/** Derives the batch id of a statement from its options or its session. */
public final class BatchIds {
  static final OptionSpec<String> WRITER_ID =
      OptionSpec.ofText("writer-id").withAliases("txnAppId");
  private static final OptionSpec<Long> BATCH_NUMBER =
      OptionSpec.ofLong("batch-number", 0).withAliases("txnVersion");
  private static final OptionSpec<String> SOURCE_ID =
      OptionSpec.of("source-id", "text", text -> text);

  /** Declares that a write in foreachBatch may be repeated by a replay. */
  static final OptionSpec<Boolean> NO_BATCH_ID = OptionSpec.ofBoolean("no-batch-id");

  /** The write options that name a batch. */
  public static final List<OptionSpec<?>> OPTIONS = List.of(WRITER_ID, BATCH_NUMBER, SOURCE_ID);

  private static final String PREFIX = "spark.tablelog.";
  private static final String NO_BATCH_ID_SETTING = PREFIX + "noBatchId";
  private static final String DELTA_PREFIX = "spark.databricks.delta.write.";
  private static final String DELTA_AUTO_RESET = DELTA_PREFIX + "txnVersion.autoReset.enabled";
  private static final Set<String> STREAM_SETTINGS =
      Set.of(NO_BATCH_ID_SETTING, ForeachBatchRetries.TIMEOUT_SETTING, ReplayChecks.ACCEPT_SETTING);

  private BatchIds() {}

  /**
   * Returns the batch id that {@code options} or else the session name, if any. Other options are
   * ignored. The session's batch number is unset, because the next statement could be discarded as
   * a duplicate of this one. Delta's setting is unset only where Delta would unset it.
   */
  @CanIgnoreReturnValue
  public static Optional<BatchId> takeBatchId(Map<String, String> options) {
    Optional<BatchId> batch = findBatchId(options);
    checkArgument(
        batch.isPresent() || allowsNoBatchId(options),
        "A write in foreachBatch requires a batch id, because Spark repeats the function after a failure. Set the write options writer-id, which must be unique to this write, and batch-number, as the epoch; or for SQL the settings spark.tablelog.writerId and spark.tablelog.batchNumber. If repeating the write is harmless, set the write option no-batch-id=true, or %s=true before the query starts",
        NO_BATCH_ID_SETTING);
    if (selectBatchOptions(options).isEmpty()) {
      unsetBatchNumber(PREFIX);
      if (Boolean.parseBoolean(getSettings().getConfString(DELTA_AUTO_RESET, "false"))) {
        unsetBatchNumber(DELTA_PREFIX);
      }
    }
    return batch;
  }

  private static boolean allowsNoBatchId(Map<String, String> options) {
    // A thread that the function has created keeps the query's local property after its return.
    boolean isInFunction =
        StreamingQueries.findCurrentQuery()
            .filter(StreamingQueries::usesForeachBatch)
            .filter(StreamingQueries::isRunningMicroBatch)
            .isPresent();
    return !isInFunction
        || OptionSet.of("write option", NO_BATCH_ID)
            .parseOptions(Maps.filterKeys(options, NO_BATCH_ID::matchesKey))
            .findValue(NO_BATCH_ID)
            .orElseGet(
                () ->
                    Boolean.parseBoolean(
                        getSettings().getConfString(NO_BATCH_ID_SETTING, "false")));
  }

  /** Commits {@code job} under the batch id of {@link #takeBatchId}. */
  public static JobResult commitJob(Job job, Map<String, String> options) {
    Optional<BatchId> batch = takeBatchId(options);
    if (findMicroBatch().isPresent()) {
      checkRetry(job, batch);
      if (job instanceof TableJob change
          && callInterruptibly(() -> batch.flatMap(change.getTable()::findBatch)).isEmpty()) {
        ReplayChecks.checkNewWrite(change.getTable(), batch);
      }
    }
    JobResult result =
        callInterruptibly(() -> batch.map(job::commitBatch).orElseGet(job::commitWithoutBatchId));
    if (result.duplicate()) {
      checkRetry(job, batch);
      KeepCommittedState.advanceState();
    }
    CommitReports.storeCommit(new Committed(result.version(), result.duplicate(), result.undone()));
    CommitReports.storeRowCounts(result.rowCounts());
    return result;
  }

  /** The job's own lookup lacks the checks of a micro-batch. */
  private static void checkRetry(Job job, Optional<BatchId> batch) {
    if (job instanceof TableJob change) {
      ForeachBatchRetries.checkRetry(change.getTable(), batch, change.getOperation());
    }
  }

  /** Returns the original commit if a write with {@code options} is a rerun. Changes no setting. */
  public static Optional<Committed> findDuplicate(
      Table table, Map<String, String> options, String operation) {
    return callInterruptibly(
        () ->
            findBatchId(options)
                .flatMap(batch -> ForeachBatchRetries.findDuplicate(table, batch, operation)));
  }

  /**
   * Returns whether any commit has the writer id and batch number of a write with {@code options}.
   */
  public static boolean isCommitted(Table table, Map<String, String> options) {
    return callInterruptibly(() -> findBatchId(options).flatMap(table::findBatch)).isPresent();
  }

  static Optional<BatchId> findBatchId(Map<String, String> options) {
    return parseBatchId("write option", selectBatchOptions(options))
        .or(() -> parseSettings(PREFIX, listSettings(PREFIX)))
        .or(() -> parseSettings(DELTA_PREFIX, selectBatchOptions(listSettings(DELTA_PREFIX))));
  }

  private static Optional<BatchId> parseSettings(String prefix, Map<String, String> settings) {
    if (!settings.isEmpty()) {
      StreamingQueries.findQuerySharingSettings()
          .ifPresent(
              other -> {
                throw new IllegalStateException(
                    "This foreachBatch function names its batch with the %s* settings of a session that it shares with the function of query %s, which can change them. Use the write options writer-id and batch-number; or use the session of the function's DataFrame, and with Spark Connect start each stream in a session of its own"
                        .formatted(prefix, other.id()));
              });
    }
    return parseBatchId(prefix + "* setting", settings);
  }

  private static Optional<BatchId> parseBatchId(String kind, Map<String, String> input) {
    if (input.isEmpty()) {
      return Optional.empty();
    }
    OptionValues values = OptionSet.of(kind).withOptions(OPTIONS).parseOptions(input);
    Optional<String> writerId = values.findValue(WRITER_ID);
    Optional<Long> batchNumber = values.findValue(BATCH_NUMBER);
    checkArgument(
        writerId.isPresent() && batchNumber.isPresent(),
        "Each write requires a writer id and its own non-negative batch number, or neither; the %ss are %s",
        kind,
        input);
    // In foreachBatch, the numbers start again when the checkpoint is lost.
    String sourceId =
        values
            .findValue(SOURCE_ID)
            .or(() -> findMicroBatch().map(MicroBatch::getSourceId))
            .orElse("");
    return Optional.of(BatchId.of(writerId.get(), batchNumber.get()).withSourceId(sourceId));
  }

  private static Optional<MicroBatch> findMicroBatch() {
    return StreamingQueries.findCurrentQuery().map(MicroBatch::of);
  }

  private static Map<String, String> selectBatchOptions(Map<String, String> options) {
    return Maps.filterKeys(
        options, key -> OPTIONS.stream().anyMatch(option -> option.matchesKey(key)));
  }

  /** Returns the settings that the user has made under {@code prefix}, without that prefix. */
  private static Map<String, String> listSettings(String prefix) {
    return CollectionConverters.asJava(getSettings().getAllConfs()).entrySet().stream()
        .filter(
            setting ->
                setting.getKey().startsWith(prefix)
                    && !setting.getKey().equals(ReadVersions.SETTING)
                    && !setting.getKey().equals(WriteOptions.RERUN_RESERVATION_SETTING)
                    && !setting.getKey().startsWith(CommitReports.PREFIX)
                    && !STREAM_SETTINGS.contains(setting.getKey()))
        .collect(
            toMap(setting -> setting.getKey().substring(prefix.length()), Map.Entry::getValue));
  }

  private static void unsetBatchNumber(String prefix) {
    listSettings(prefix).keySet().stream()
        .filter(BATCH_NUMBER::matchesKey)
        .forEach(name -> getSettings().unsetConf(prefix + name));
  }

  private static SQLConf getSettings() {
    return SparkSession.active().sessionState().conf();
  }
}
