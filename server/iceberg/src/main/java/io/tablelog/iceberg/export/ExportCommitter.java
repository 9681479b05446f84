package io.tablelog.iceberg.export;

import io.tablelog.core.format.LeaseHolder;
import io.tablelog.core.format.LogRecord;
import io.tablelog.core.format.OpenLease;
import io.tablelog.core.message.CommitResponse;
import java.util.concurrent.CompletableFuture;

/** Commits a server's own control records. No response is a redirect. Thread-safe. */
public interface ExportCommitter {
  /** Opens a lease that this server holds. */
  CompletableFuture<CommitResponse> openLease(
      String table, OpenLease.Builder lease, LeaseHolder.Kind kind);

  /** Commits {@code record}, which may be sent twice if the committer does not answer. */
  CompletableFuture<CommitResponse> commitRecord(String table, LogRecord.Builder record);
}
