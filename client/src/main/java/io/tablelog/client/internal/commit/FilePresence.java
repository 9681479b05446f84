package io.tablelog.client.internal.commit;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.client.BatchId;
import io.tablelog.client.FilesAlreadyAddedException;
import io.tablelog.client.LeaseClosedException;
import io.tablelog.client.TableDroppedException;
import io.tablelog.client.internal.session.TableSession;
import io.tablelog.core.file.Upload;
import io.tablelog.core.format.Lease;
import io.tablelog.core.message.ReadRequest;
import io.tablelog.core.message.ReadResponse;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.state.ConsumedUploads;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Checks that files from an unknown allocator are stored in this table. Paths are relative, and
 * lease ids repeat across tables, so the log would accept a path of another table.
 */
public record FilePresence(TableSession session) {
  private static final int CONCURRENCY = 64;

  /** Fails unless all {@code paths} exist, or {@code batch} is already committed. */
  public CompletableFuture<Void> checkPaths(List<String> paths, BatchId batch) {
    // The commit loop judges the paths that belong to no lease.
    List<String> leased =
        paths.stream().filter(path -> Upload.parseDataKey(path).isPresent()).distinct().toList();
    return session
        .getStorageCalls()
        .callForCommit(
            () ->
                Futures.mapConcurrently(
                    leased, CONCURRENCY, session.getParts().getObjectStore()::headObject))
        .thenCompose(
            objects -> {
              int missingIndex = objects.indexOf(Optional.empty());
              return missingIndex < 0
                  ? completedFuture(null)
                  : requireCommitted(batch, leased.get(missingIndex));
            });
  }

  /** Cleanup may have deleted a file of a committed batch, a closed lease or a dropped table. */
  private CompletableFuture<Void> requireCommitted(BatchId batch, String missing) {
    long leaseId = Upload.parseDataKey(missing).orElseThrow().leaseId();
    String problem = "File %s does not exist in %s".formatted(missing, session.getLocation());
    ReadRequest.Builder request =
        ReadRequest.newBuilder()
            .setTable(session.getDirectory())
            .setIncludesLeases(true)
            .setBatch(batch.toKey(session.getIncarnation()));
    return session
        .getService()
        .readSnapshot(request.build())
        .thenAccept(
            head -> {
              if (head.hasBatch()) {
                return;
              }
              if (!head.getExists() || head.getIncarnation() != session.getIncarnation()) {
                throw new TableDroppedException(problem + ", and the table has been dropped");
              }
              if (head.getLeasesList().stream().noneMatch(lease -> lease.getId() == leaseId)) {
                throw new LeaseClosedException(
                    "%s, and its leaseId=%d is closed or belongs to another table; write the files again"
                        .formatted(problem, leaseId));
              }
              if (head.getLeasesList().stream()
                  .anyMatch(
                      lease -> lease.getId() == leaseId && mayBeDeleted(missing, lease, head))) {
                throw new FilesAlreadyAddedException(
                    problem
                        + ", and another commit has added the files of its upload; write new files");
              }
              throw new IllegalArgumentException(
                  problem + ": it was never written, or its path was allocated for another table");
            });
  }

  /** Under an open lease, cleanup deletes only committed files, and only once a version expires. */
  private static boolean mayBeDeleted(String path, Lease lease, ReadResponse head) {
    return head.getOldestRetainedVersion() > 1
        && ConsumedUploads.containsUpload(lease, Upload.parseDataKey(path).orElseThrow().number());
  }
}
