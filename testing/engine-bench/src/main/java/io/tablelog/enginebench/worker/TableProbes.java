package io.tablelog.enginebench.worker;

import static com.google.common.base.Verify.verify;

import com.google.common.util.concurrent.Uninterruptibles;
import io.tablelog.client.Table;
import io.tablelog.core.expression.Predicates;
import io.tablelog.enginebench.workload.Deployment;
import io.tablelog.enginebench.workload.Job;
import io.tablelog.enginebench.workload.KeyShape;
import io.tablelog.enginebench.workload.RowRange;
import io.tablelog.enginebench.workload.Settings;
import io.tablelog.enginebench.workload.StreamLoad;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;

/** Counts the small files of the hot day, and looks up loaded keys with the upserts' skew. */
record TableProbes(Deployment deployment, Settings settings, int lookupsPerSecond) {
  private static final String SCAN_GROUP = "hot_day_files";
  private static final String LOOKUP_GROUP = "lookup";
  private static final Duration SCAN_INTERVAL = Duration.ofSeconds(2);
  private static final long SMALL_FILE_BYTE_COUNT = 32 << 20;
  private static final int LOOKUP_THREAD_COUNT = 64;

  List<Consumer<Recorder>> prepareTasks() {
    Table table = JavaWriters.openCatalog(deployment).loadTable(Deployment.TABLE);
    return List.of(
        recorder -> countSmallFiles(table, recorder), recorder -> sendLookups(table, recorder));
  }

  private void countSmallFiles(Table table, Recorder recorder) {
    Recorder.Call scan =
        new Recorder.Call() {
          private long fileCount;

          @Override
          public void runCall(long number) {
            fileCount =
                table.planScan(Predicates.equal("day", StreamLoad.HOT_DAY)).files().stream()
                    .filter(file -> file.getByteCount() < SMALL_FILE_BYTE_COUNT)
                    .count();
          }

          @Override
          public Sample.Details getDetails() {
            return Sample.Details.ofSmallFileCount(fileCount);
          }
        };
    for (long number = 0; number < settings.duration().dividedBy(SCAN_INTERVAL); number++) {
      recorder.declareCall(SCAN_GROUP, SCAN_GROUP, number, SCAN_INTERVAL.multipliedBy(number));
      recorder.timeCall(SCAN_GROUP, SCAN_GROUP, number, SCAN_INTERVAL.multipliedBy(number), scan);
    }
  }

  private void sendLookups(Table table, Recorder recorder) {
    ExecutorService threads = Executors.newFixedThreadPool(LOOKUP_THREAD_COUNT);
    Recorder.Call lookup = number -> lookUpKey(table, new SplittableRandom(number));
    for (long index = 0; index < lookupsPerSecond * settings.duration().toSeconds(); index++) {
      long number = index;
      Duration dueOffset = Duration.ofSeconds(number).dividedBy(lookupsPerSecond);
      recorder.declareCall(LOOKUP_GROUP, LOOKUP_GROUP, number, dueOffset);
      threads.execute(
          () -> recorder.timeCall(LOOKUP_GROUP, LOOKUP_GROUP, number, dueOffset, lookup));
    }
    threads.shutdown();
    Uninterruptibles.awaitTerminationUninterruptibly(threads);
  }

  private void lookUpKey(Table table, SplittableRandom random) {
    KeyShape shape = settings.keyShape();
    int day = settings.streams().drawDay(random);
    int keyIndex = settings.streams().drawKeyIndex(random, settings.getLoadedRowsPerDay());
    Object userId = shape.type().createKey(RowRange.computeUserId(settings, day, keyIndex));
    Map<String, Object> key = new HashMap<>(Map.of("day", day, "user_id", userId));
    key.keySet().retainAll(shape.listKeyColumns());
    List<? extends Map<String, ?>> rows = ChangeBatches.lookUpRows(table, key);
    boolean mayBeDeleted =
        shape.deleteShare() > 0 || settings.statementKinds().contains(Job.Kind.DELETE);
    verify(mayBeDeleted || !rows.isEmpty(), "key=%s has no row", key);
    verify(
        rows.stream().allMatch(row -> userId.equals(row.get("user_id"))),
        "key=%s has rows=%s",
        key,
        rows);
  }
}
