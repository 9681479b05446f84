package io.tablelog.core.cleanup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.core.file.Upload;
import io.tablelog.core.format.CloseLease;
import io.tablelog.core.format.ExportReference;
import io.tablelog.core.format.Lease;
import io.tablelog.core.format.LeaseHolder;
import io.tablelog.core.format.LogRecord;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.state.Exports;
import io.tablelog.core.state.TableState;
import io.tablelog.storage.ObjectInfo;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Erases the Iceberg exports of the versions before {@code version}, whose manifests hold bounds.
 */
record ExportErasure(CleanupContext context, long version) {
  /**
   * Upload 1 of an export's lease has its newest snapshots, and upload v + 1 those of version v.
   */
  private static final long FIRST_VERSION_UPLOAD = 2;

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
    return listLeases(head).stream()
        .filter(
            lease ->
                lease.getPinnedVersion() < version
                    || lease.getPinnedExportsList().stream().anyMatch(this::isErased))
        .map(
            lease ->
                LogRecord.newBuilder()
                    .setCloseLease(CloseLease.newBuilder().setLeaseId(lease.getId())))
        .toList();
  }

  private CompletableFuture<TableState> commitRecords(
      TableState head, List<LogRecord.Builder> records) {
    return records.isEmpty()
        ? completedFuture(head)
        : Futures.mapConcurrently(records, CleanupContext.CONCURRENCY, context::commitRecord)
            .thenCompose(unused -> context.engine().confirmHead());
  }

  private static List<Lease> listLeases(TableState head) {
    return head.getLeases().values().stream().filter(ExportErasure::protectsExports).toList();
  }

  static boolean protectsExports(Lease lease) {
    return lease.getHolder().getKind() == LeaseHolder.Kind.EXPORT;
  }
}
