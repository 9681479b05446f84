package io.tablelog.iceberg.write;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.tablelog.core.file.Upload;
import io.tablelog.core.format.LeaseHolder;
import io.tablelog.core.format.LogRecord;
import io.tablelog.core.format.OpenLease;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.message.CommitResponse;
import io.tablelog.parquet.store.Transfers;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;

/**
 * This server's leases for the copies of staged files. Each is used briefly and then left to
 * expire, so that cleanup deletes the copies of failed attempts. Thread-safe.
 */
final class CopyLeases {
  private static final Duration TIMEOUT = Duration.ofHours(1);
  private static final Duration REUSE_PERIOD = Duration.ofMinutes(10);

  private record Incarnation(String table, long version) {}

  private record SharedLease(long id, AtomicLong uploadCount) {}

  private final AppendCommitter committer;
  private final Cache<Incarnation, SharedLease> leases =
      CacheBuilder.newBuilder().expireAfterWrite(REUSE_PERIOD).build();

  CopyLeases(AppendCommitter committer) {
    this.committer = committer;
  }

  /** Blocks if it must open a lease. */
  Upload allocateUpload(String table, long incarnation) {
    SharedLease lease =
        leases.asMap().computeIfAbsent(new Incarnation(table, incarnation), this::openLease);
    return new Upload(lease.id(), lease.uploadCount().incrementAndGet());
  }

  /** Stops using the lease of {@code upload}, which is closed. */
  void discardLease(String table, long incarnation, Upload upload) {
    leases
        .asMap()
        .computeIfPresent(
            new Incarnation(table, incarnation),
            (unused, lease) -> lease.id() == upload.leaseId() ? null : lease);
  }

  private SharedLease openLease(Incarnation incarnation) {
    OpenLease.Builder lease =
        OpenLease.newBuilder()
            .setOwner("iceberg append")
            .setIncarnation(incarnation.version())
            .setTimeoutMs(TIMEOUT.toMillis());
    CommitResponse response =
        Transfers.awaitResult(
            committer.submitCommit(
                CommitRequest.newBuilder()
                    .setTable(incarnation.table())
                    .setLeaseHolder(LeaseHolder.newBuilder().setKind(LeaseHolder.Kind.APPEND))
                    .setRecord(LogRecord.newBuilder().setOpenLease(lease))
                    .build()));
    checkArgument(response.hasAccepted(), "%s", response.getRefusal().getMessage());
    return new SharedLease(response.getAccepted().getLeaseId(), new AtomicLong());
  }
}
