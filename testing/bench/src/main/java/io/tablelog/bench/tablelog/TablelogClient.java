package io.tablelog.bench.tablelog;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.bench.driver.PendingWrite;
import io.tablelog.bench.driver.ScanAnswer;
import io.tablelog.bench.driver.TableClient;
import io.tablelog.bench.history.FileQuery;
import io.tablelog.bench.workload.ReadSet;
import io.tablelog.client.AsyncTable;
import io.tablelog.client.AsyncTransaction;
import io.tablelog.client.ScanPlan;
import io.tablelog.client.VersionUnavailableException;
import io.tablelog.core.expression.Predicate;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.runtime.Futures;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/** One simulated client: a table handle with its own lease and its own timers. */
record TablelogClient(
    AsyncTable table, BenchSchema schema, SuspendableScheduler scheduler, Duration maxStaleness)
    implements TableClient {
  TablelogClient(AsyncTable table, SuspendableScheduler scheduler, Duration maxStaleness) {
    this(table, new BenchSchema(table.getDefinition()), scheduler, maxStaleness);
  }

  @Override
  public CompletableFuture<PendingWrite> beginAppend() {
    return table.beginAppend().thenApply(append -> new AppendWrite(schema, append));
  }

  @Override
  public CompletableFuture<PendingWrite> beginTransaction(FileQuery query, ReadSet readSet) {
    return table
        .beginTransaction()
        .thenCompose(
            transaction ->
                scanFiles(transaction, BenchSchema.createPredicate(query), readSet)
                    .<PendingWrite>thenApply(
                        files -> new TransactionWrite(schema, transaction, files))
                    .exceptionallyCompose(
                        failure ->
                            transaction
                                .close()
                                .thenCompose(unused -> CompletableFuture.failedFuture(failure))));
  }

  private CompletableFuture<List<DataFile>> scanFiles(
      AsyncTransaction transaction, Predicate predicate, ReadSet readSet) {
    return switch (readSet) {
      case NONE ->
          table
              .planScanAt(
                  predicate, transaction.getSnapshot().getVersion(), BenchSchema.REMOVAL_STATISTICS)
              .thenApply(ScanPlan::files);
      case FILES -> transaction.scanFilesForCompaction(predicate, BenchSchema.REMOVAL_STATISTICS);
      case PARTITIONS, PREDICATE ->
          transaction
              .getSnapshot()
              .withStatistics(BenchSchema.REMOVAL_STATISTICS)
              .scanFilesAsync(predicate);
    };
  }

  @Override
  public CompletableFuture<ScanAnswer> planScan(FileQuery query, OptionalLong version) {
    Predicate predicate = BenchSchema.createPredicate(query);
    if (version.isEmpty()) {
      return table.planScan(predicate, maxStaleness).thenApply(TablelogClient::createAnswer);
    }
    return Futures.recoverFailure(
        table.planScanAt(predicate, version.getAsLong()).thenApply(TablelogClient::createAnswer),
        VersionUnavailableException.class,
        expired -> completedFuture(new ScanAnswer(version.getAsLong(), () -> null)));
  }

  @Override
  public void setSuspended(boolean suspended) {
    scheduler.setSuspended(suspended);
  }

  private static ScanAnswer createAnswer(ScanPlan plan) {
    return new ScanAnswer(
        plan.snapshot().getVersion(), () -> BenchSchema.computeDigest(plan.files()));
  }
}
