package io.tablelog.bench;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.tablelog.bench.driver.PendingWrite;
import io.tablelog.bench.driver.ScanAnswer;
import io.tablelog.bench.driver.SyntheticFile;
import io.tablelog.bench.driver.SystemProvider;
import io.tablelog.bench.driver.SystemProviders;
import io.tablelog.bench.driver.SystemSettings;
import io.tablelog.bench.driver.SystemUnderTest;
import io.tablelog.bench.driver.TableClient;
import io.tablelog.bench.history.BatchName;
import io.tablelog.bench.history.CommitAnswer;
import io.tablelog.bench.history.FileDigest;
import io.tablelog.bench.history.FileQuery;
import io.tablelog.bench.workload.CleanupSettings;
import io.tablelog.bench.workload.KeyRange;
import io.tablelog.cli.framework.Json;
import io.tablelog.storage.ObjectStore;
import io.tablelog.storage.s3.ObjectStores;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;

/**
 * Times one operation in a new process, without servers. The time starts before the storage client
 * is created, so it includes class loading. Prints a {@link Result} as JSON.
 */
public final class ColdStartMain {
  /** What to time. */
  enum Operation {
    PLAN,
    APPEND,
    FULL_INDEX
  }

  /**
   * @param elapsedMs the time of the first run
   * @param repeatedMs the time of a second run with a new storage client and empty caches, in a JVM
   *     that has loaded the classes
   * @param version the version that a plan read
   * @param files the files that a plan returned
   */
  record Result(long elapsedMs, long repeatedMs, long version, FileDigest files) {}

  private ColdStartMain() {}

  /**
   * The arguments are the system's name, the warehouse, the table, an operation and a partition.
   */
  public static void main(String[] arguments) throws IOException {
    SystemProvider provider = SystemProviders.findProvider(arguments[0]);
    Operation operation = Operation.valueOf(arguments[3]);
    int partition = Integer.parseInt(arguments[4]);
    Result first = timeOperation(provider, arguments[1], arguments[2], operation, partition);
    long repeatedMs =
        operation == Operation.FULL_INDEX
            ? 0
            : timeOperation(provider, arguments[1], arguments[2], operation, partition).elapsedMs();
    System.out.println(
        Json.MAPPER.writeValueAsString(
            new Result(first.elapsedMs(), repeatedMs, first.version(), first.files())));
    System.exit(0);
  }

  private static Result timeOperation(
      SystemProvider provider,
      String warehouse,
      String tableName,
      Operation operation,
      int partition) {
    long startNanos = System.nanoTime();
    try (ObjectStore store = ObjectStores.openStore(warehouse);
        SystemUnderTest system =
            provider.openSystem(
                new SystemSettings(
                    store,
                    store,
                    List.of(),
                    new CleanupSettings(1, 1, 60),
                    Duration.ZERO,
                    Optional.empty()))) {
      ScanAnswer answer = new ScanAnswer(0, () -> FileDigest.EMPTY);
      switch (operation) {
        case PLAN ->
            answer =
                system
                    .connectClient(tableName, SystemUnderTest.ClientRole.DASHBOARD)
                    .planScan(
                        FileQuery.ofPartitions(partition, partition + 1), OptionalLong.empty())
                    .join();
        case APPEND ->
            appendFile(
                system.connectClient(tableName, SystemUnderTest.ClientRole.WRITER), partition);
        case FULL_INDEX -> system.loadFullIndex(tableName);
      }
      long elapsedMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
      return new Result(
          elapsedMs, 0, answer.version(), requireNonNull(answer.digestSupplier().get()));
    }
  }

  private static void appendFile(TableClient client, int partition) {
    PendingWrite write = client.beginAppend().join();
    write.addFiles(
        List.of(SyntheticFile.drawFile(new SplittableRandom(0), partition, KeyRange.DEFAULT)));
    // A writer of the preload, so that the batch map on storage has to be searched.
    CommitAnswer answer =
        write.commitBatch(new BatchName("writer-1", System.currentTimeMillis())).join();
    checkState(answer.isAcknowledged(), "The cold append gave %s", answer);
    write.close();
  }
}
