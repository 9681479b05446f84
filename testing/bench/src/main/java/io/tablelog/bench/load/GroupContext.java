package io.tablelog.bench.load;

import io.tablelog.bench.driver.SystemUnderTest;
import io.tablelog.bench.driver.TableClient;
import io.tablelog.bench.workload.Seconds;
import io.tablelog.bench.workload.Workload;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/** What the clients of one group on one table share. */
record GroupContext(
    Workload workload,
    LoadedTable table,
    int groupIndex,
    SystemUnderTest system,
    Measurements measurements,
    DataFileCreator fileCreator,
    Executor workers,
    Executor digesters) {

  CompletableFuture<TableClient> connectClient(SystemUnderTest.ClientRole role) {
    return CompletableFuture.supplyAsync(() -> system.connectClient(table.name(), role), workers);
  }

  /** Returns a batch number above those of the preload, whose writer ids the run continues. */
  long getBatchNumber(int callIndex) {
    return table.history().getPreload().version() + 1 + callIndex;
  }

  long getLeaseTimeoutNanos() {
    return Seconds.toNanos(workload.cleanup().leaseTimeoutS());
  }
}
