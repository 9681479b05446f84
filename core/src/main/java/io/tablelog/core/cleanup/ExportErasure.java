package io.tablelog.core.cleanup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.core.file.Upload;
import io.tablelog.core.format.CloseLease;
import io.tablelog.core.format.ExportReference;
import io.tablelog.core.format.Lease;
import io.tablelog.core.format.LeaseHolder;
import io.tablelog.core.format.LogRecord;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.state.Exports;
import io.tablelog.core.state.LeaseHolders;
import io.tablelog.core.state.TableState;
import io.tablelog.storage.ObjectInfo;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Erases the Iceberg exports of the versions before {@code version}, whose manifests hold bounds.
 *
 * @param conditions the request to which each record is added
 */
record ExportErasure(CleanupContext context, long version, CommitRequest conditions) {
  /**
   * Upload 1 of an export's lease has its newest snapshots, and upload v + 1 those of version v.
   */
  private static final long FIRST_VERSION_UPLOAD = 2;

  /** Creates an erasure for versions whose expiry has been committed. */
  ExportErasure(CleanupContext context, long version) {
    this(context, version, CommitRequest.getDefaultInstance());
  }

  /**
   * Revokes the exports that only their own leases keep from being erased, and yields the head.
   * Such a lease pins a version for over an hour, for which a pass that erases now does not wait.
   */
  static CompletableFuture<TableState> revokeExpiredExports(
      CleanupContext context, TableState head, RetentionPolicy policy) {
    if (!context.options().erasesNow()
        || head.getLeases().values().stream().noneMatch(lease -> isRevocable(lease, head))) {
      return completedFuture(head);
    }
    List<Lease> otherLeases =
        head.getLeases().values().stream().filter(lease -> !isRevocable(lease, head)).toList();
    return policy
        .findRetention(head, otherLeases)
        .thenApply(decision -> decision.orElse(head.getHeader().getRetention()))
        .thenCompose(
            retention ->
                BaselinePublisher.findErasedVersion(
                        context.engine().getLog(), Math.max(1, retention.getSequence()))
                    .thenApply(version -> Math.min(version, retention.getVersion())))
        .thenCompose(
            version ->
                new ExportErasure(context, version, policy.conditions()).revokeExports(head));
  }

  /**
   * Withdraws those exports, and yields the head afterwards. A pass that erases now also closes the
   * leases that keep them readable beyond the retention; other passes let those leases expire.
   */
  CompletableFuture<TableState> revokeExports(TableState head) {
    // The withdrawal comes first, because each new lease would pin the old export again.
    return commitRecords(head, listWithdrawals(head))
        .thenCompose(
            next ->
                commitRecords(
                    next, context.options().erasesNow() ? listClosures(next) : List.of()));
  }

  /**
   * Deletes what loads of those versions wrote under leases that are still open. They have expired.
   */
  CompletableFuture<Void> deleteSnapshots(TableState head) {
    return CleanupContext.runInOrder(
        listLeases(head),
        lease ->
            context.visitListing(
                Upload.METADATA_PREFIX + lease.getId() + "/",
                page ->
                    context
                        .deleter()
                        .deleteOrphans(page.stream().filter(this::isErased).toList())));
  }

  private boolean isErased(ObjectInfo object) {
    return Upload.parseKey(object.key())
        .filter(upload -> FIRST_VERSION_UPLOAD <= upload.number() && upload.number() <= version)
        .isPresent();
  }

  private boolean isErased(ExportReference export) {
    return export.hasRoot() && export.getVersion() < version;
  }

  private List<LogRecord.Builder> listWithdrawals(TableState head) {
    return head.getHeader().getExportsList().stream()
        .filter(this::isErased)
        .map(export -> LogRecord.newBuilder().setPublishExport(Exports.createWithdrawal(export)))
        .toList();
  }

  private List<LogRecord.Builder> listClosures(TableState head) {
    return head.getLeases().values().stream()
        .filter(lease -> isRevocable(lease, head) && mayProtectErasedVersion(lease, head))
        .map(
            lease ->
                LogRecord.newBuilder()
                    .setCloseLease(CloseLease.newBuilder().setLeaseId(lease.getId())))
        .toList();
  }

  private boolean mayProtectErasedVersion(Lease lease, TableState head) {
    for (ExportReference current : head.getHeader().getExportsList()) {
      ExportReference pinned =
          Exports.getExport(lease.getPinnedExportsList(), current.getIcebergFormat());
      // An export without a predecessor may start at any version that was retained at the time.
      boolean precedesNewExport =
          !pinned.hasRoot() && pinned.getGeneration() < current.getGeneration();
      if (isErased(pinned) || (precedesNewExport && version > 0)) {
        return true;
      }
    }
    return lease.getPinnedVersion() < version;
  }

  private CompletableFuture<TableState> commitRecords(
      TableState head, List<LogRecord.Builder> records) {
    return records.isEmpty()
        ? completedFuture(head)
        : Futures.mapConcurrently(
                records,
                CleanupContext.CONCURRENCY,
                record -> context.commitRequest(conditions.toBuilder().setRecord(record)))
            .thenCompose(unused -> context.engine().confirmHead());
  }

  private static List<Lease> listLeases(TableState head) {
    return head.getLeases().values().stream().filter(ExportErasure::protectsExports).toList();
  }

  /** Includes the leases from before an upgrade, whose uploads have no known numbering. */
  private static boolean isRevocable(Lease lease, TableState head) {
    return protectsExports(lease)
        || (head.getHeader().hasErasure() && LeaseHolders.isUntypedExportLease(lease));
  }

  static boolean protectsExports(Lease lease) {
    return lease.getHolder().getKind() == LeaseHolder.Kind.EXPORT;
  }
}
