package io.tablelog.enginebench;

import io.tablelog.enginebench.dashboard.IcebergPlans;
import io.tablelog.enginebench.dashboard.QueryEngine;
import io.tablelog.enginebench.workload.Job;
import io.tablelog.enginebench.workload.KeyShape;
import io.tablelog.enginebench.workload.KeyType;
import io.tablelog.enginebench.workload.MergeOverlap;
import io.tablelog.enginebench.workload.Settings;
import io.tablelog.enginebench.workload.StreamLoad;
import io.tablelog.enginebench.workload.TableLayout;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** The options that describe the load. Their defaults are the preset {@code standard}. */
final class LoadOptions {
  @Option(names = "--rows", description = "The rows that the table has at the start.")
  long rowCount = 100_000_000;

  @Option(names = "--days", description = "The number of partitions.")
  int dayCount = 100;

  @Option(
      names = "--files-per-day",
      description = "The loaded files of each day. Compaction combines more than 10 small ones.")
  int filesPerDay = 1;

  @Option(
      names = "--cold-files",
      description = "Further files, 125 in a partition, which no job may read.")
  int coldFileCount;

  @Option(names = "--key-type", description = "The type of user_id: ${COMPLETION-CANDIDATES}.")
  KeyType keyType = KeyType.BIGINT;

  @Option(
      names = "--key-without-partition",
      description = "The key is only user_id, and a tenth of the upserts draws another day.")
  boolean keyOmitsPartition;

  @Option(
      names = "--partial-upserts",
      description = "Each upsert stream names half of the columns.")
  boolean hasPartialUpserts;

  @Option(
      names = "--sequence-column",
      description = "Order the changes by the column revision, and send a tenth of them late.")
  boolean hasSequenceColumn;

  @Option(names = "--delete-share", description = "The share of deletes in an upserted batch.")
  double deleteShare;

  @Option(names = "--seconds", description = "How long the jobs run.")
  int durationSeconds = 180;

  @Option(names = "--grace-seconds", description = "How long calls may still finish after that.")
  int graceSeconds = 120;

  @Option(names = "--writers", description = "The streams that append.")
  int writerCount = 300;

  @Option(names = "--append-rows", description = "The rows of an appended batch.")
  int rowsPerAppend = 200;

  @Option(
      names = "--append-keys",
      description = "The keys of each day that appends use, if more than the other jobs use.")
  int appendKeyCount;

  @Option(names = "--writer-processes", description = "The processes of the Java writers.")
  int writerProcessCount = 10;

  @Option(names = "--upserters", description = "The streams that upsert.")
  int upserterCount;

  @Option(names = "--upsert-rows", description = "The rows of an upserted batch.")
  int rowsPerUpsert = 1000;

  @Option(names = "--upsert-processes", description = "The processes of the upsert streams.")
  int upsertProcessCount = 1;

  @Option(names = "--batch-interval", description = "The seconds between a stream's batches.")
  int batchIntervalSeconds = 10;

  @Option(names = "--active-days", description = "The partitions that the streams write to.")
  int activeDayCount = 8;

  @Option(names = "--hot-share", description = "The share of the streamed rows in the hot day.")
  double hotShare = 0.5;

  @Option(names = "--zipf", description = "The exponent of the upserted keys' skew, below 1.")
  double zipfExponent = 0.99;

  @Option(
      names = "--peak-factor",
      description = "Multiplies the Java writers' rows in the middle third of the run.")
  int peakFactor = 1;

  @Option(
      names = "--jobs",
      split = ",",
      paramLabel = "KIND",
      defaultValue = "merge,merge,merge,stream_merge,delete",
      description =
          "One Spark application for each of merge, stream_merge, scattered_merge, delete,"
              + " type_2_merge, incremental_merge and insert_missing.")
  List<Job.Kind> statementKinds = new ArrayList<>();

  @Option(
      names = {"--streams-only", "--appends-only"},
      description = "Run none of --jobs, as a baseline.")
  boolean runsOnlyStreams;

  @Option(names = "--threads", description = "The task threads of each Spark application.")
  int threadCount = 4;

  @Option(names = "--merge-interval", description = "The seconds between each job's large merges.")
  int mergeIntervalSeconds = 60;

  @Option(
      names = "--merge-overlap",
      description = "What the large merges share: ${COMPLETION-CANDIDATES}.")
  MergeOverlap mergeOverlap = MergeOverlap.KEYS;

  @Option(names = "--feed-consumers", description = "The processes that read the change feed.")
  int feedConsumerCount;

  @Option(names = "--lookups-per-second", description = "The rate of lookups by key.")
  int lookupsPerSecond;

  @Option(names = "--iceberg-format", description = "The format that Iceberg clients read: 2 or 3.")
  int icebergFormat = 2;

  @Option(names = "--plan-mode", description = "Who plans for them: ${COMPLETION-CANDIDATES}.")
  IcebergPlans.PlanMode planMode = IcebergPlans.PlanMode.SERVER;

  @Option(names = "--plans-per-second", description = "The rate of Iceberg loads and plans.")
  int plansPerSecond = 200;

  @Option(
      names = "--query-engines",
      split = ",",
      paramLabel = "ENGINE",
      defaultValue = "spark",
      description = "Query the hot day with spark, trino or pyiceberg.")
  List<QueryEngine> queryEngines = new ArrayList<>();

  @Option(
      names = "--query-interval",
      description = "The seconds between each engine's queries, or 0 for no queries.")
  int queryIntervalSeconds = 5;

  @Option(
      names = "--rest-seconds",
      description = "Also query the table at rest, this long after the jobs end.")
  int restSeconds;

  @Option(names = "--other-tables", description = "The other tables of the warehouse.")
  int otherTableCount;

  @Option(names = "--active-tables", description = "How many of those get a batch every 10 s.")
  int activeTableCount;

  @Option(
      names = "--idle-seconds",
      description = "Wait this long before the jobs, and count the second half's requests.")
  int idleSeconds;

  @Option(
      names = "--faults",
      split = ",",
      paramLabel = "FAULT",
      description = "Inject these in turn from the middle third on: ${COMPLETION-CANDIDATES}.")
  List<Fault> faults = new ArrayList<>();

  @Option(
      names = "--outage",
      paramLabel = "kill|pause:START:SECONDS[:MACHINE,...]",
      description =
          "With --cluster, report the batches beside an outage at START seconds, and apply it to"
              + " the Java streams of these machines. Repeatable, in the order of START.")
  List<ScheduledOutage> outages = new ArrayList<>();

  /** Throws {@link IllegalArgumentException} if an option is out of range. */
  Settings createSettings(StreamLoad.UpsertApi upsertApi) {
    if (writerProcessCount < 1 || upsertProcessCount < 1) {
      throw new IllegalArgumentException(
          "--writer-processes and --upsert-processes must be positive");
    }
    if (activeTableCount > otherTableCount) {
      throw new IllegalArgumentException("--active-tables must not exceed --other-tables");
    }
    if (restSeconds >= graceSeconds) {
      throw new IllegalArgumentException("--grace-seconds must exceed --rest-seconds");
    }
    if (feedConsumerCount < 0 || lookupsPerSecond < 0) {
      throw new IllegalArgumentException(
          "--feed-consumers and --lookups-per-second must not be negative");
    }
    if (icebergFormat != 2 && icebergFormat != 3) {
      throw new IllegalArgumentException("--iceberg-format must be 2 or 3");
    }
    StreamLoad streams =
        new StreamLoad(
            writerCount,
            rowsPerAppend,
            appendKeyCount,
            upserterCount,
            rowsPerUpsert,
            upsertApi,
            Duration.ofSeconds(batchIntervalSeconds),
            Math.min(activeDayCount, dayCount),
            hotShare,
            zipfExponent,
            peakFactor);
    return new Settings(
        rowCount,
        dayCount,
        new TableLayout(filesPerDay, coldFileCount),
        new KeyShape(keyType, keyOmitsPartition, hasPartialUpserts, hasSequenceColumn, deleteShare),
        streams,
        Duration.ofSeconds(durationSeconds),
        Duration.ofSeconds(graceSeconds),
        threadCount,
        Duration.ofSeconds(mergeIntervalSeconds),
        mergeOverlap,
        runsOnlyStreams ? List.of() : List.copyOf(statementKinds));
  }
}
