package io.tablelog.bench.driver;

import io.tablelog.bench.history.FileQuery;
import io.tablelog.bench.workload.ReadSet;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/** One client's handle on a table. Methods do not block. */
public interface TableClient {
  CompletableFuture<PendingWrite> beginAppend();

  /**
   * Begins a transaction and scans {@code query}, which it declares according to {@code readSet}.
   */
  CompletableFuture<PendingWrite> beginTransaction(FileQuery query, ReadSet readSet);

  /** Plans a scan of the head, or of {@code version} if it is present. */
  CompletableFuture<ScanAnswer> planScan(FileQuery query, OptionalLong version);

  /** Stops or restarts the client's background work, such as lease renewal. */
  void setSuspended(boolean suspended);
}
