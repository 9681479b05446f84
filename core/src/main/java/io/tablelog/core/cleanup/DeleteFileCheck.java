package io.tablelog.core.cleanup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.StatisticsSelection;
import io.tablelog.core.file.Upload;
import io.tablelog.core.format.ExportReference;
import io.tablelog.core.format.ExportRoot;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.service.ServiceException;
import io.tablelog.core.state.ExportKeys;
import io.tablelog.storage.ObjectInfo;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;

/** Compares the stored delete files of an export's newest snapshot with its totals. Runs once. */
final class DeleteFileCheck {
  private static final int PAGE_BYTE_COUNT = 2 << 20;

  private final CleanupContext context;
  private final ExportReference export;
  private final ExportRoot root;
  private final LongStream.Builder keyHashes = LongStream.builder();
  private ByteString resumeToken = ByteString.EMPTY;
  private long storedByteCount;

  DeleteFileCheck(CleanupContext context, ExportReference export, ExportRoot root) {
    this.context = context;
    this.export = export;
    this.root = root;
  }

  /** Returns false if one is lost or truncated. The files of an expired version are not checked. */
  CompletableFuture<Boolean> hasAllDeleteFiles() {
    long expectedByteCount =
        root.getSegmentsList().stream()
            .mapToLong(segment -> segment.getDeletes().getByteCount())
            .sum();
    // Shared delete objects are checked with the manifests.
    if (expectedByteCount == 0
        || root.getSegmentsList().stream()
            .anyMatch(segment -> segment.getDeletes().getDeleteObjectsCount() > 0)) {
      return completedFuture(true);
    }
    return Futures.recoverFailure(
        Futures.repeatStep(this::collectKeysOfPage)
            .thenCompose(unused -> sumStoredBytes())
            .thenApply(unused -> storedByteCount == expectedByteCount),
        ServiceException.class,
        failure ->
            failure.getCode() == ServiceException.Code.VERSION_UNAVAILABLE
                ? completedFuture(true)
                : CompletableFuture.failedFuture(failure));
  }

  /** Returns whether the file index has another page. */
  private CompletableFuture<Boolean> collectKeysOfPage() {
    return context
        .engine()
        .runAtVersion(
            export.getVersion(),
            version ->
                version
                    .files()
                    .scanFiles(
                        BoundPredicate.ALWAYS_TRUE,
                        StatisticsSelection.NONE,
                        resumeToken,
                        PAGE_BYTE_COUNT))
        .thenApply(
            page -> {
              page.files().forEach(this::collectKey);
              resumeToken = page.resumeToken();
              return !resumeToken.isEmpty();
            });
  }

  private void collectKey(DataFile file) {
    if (ExportKeys.hasDeleteFile(file)) {
      String path = file.getPhysicalPath();
      String location = path.startsWith(Upload.DATA_PREFIX) ? root.getTableLocation() + path : path;
      keyHashes.add(
          Upload.hashKey(
              ExportKeys.getDeleteFileKey(
                  file.findDeletionVector().orElseThrow(), location, export.getIcebergFormat())));
    }
  }

  private CompletableFuture<?> sumStoredBytes() {
    long[] sortedHashes = keyHashes.build().sorted().toArray();
    return context.visitListing(
        ExportKeys.DELETES_PREFIX,
        objects -> {
          for (ObjectInfo object : objects) {
            if (Arrays.binarySearch(sortedHashes, Upload.hashKey(object.key())) >= 0) {
              storedByteCount += object.byteCount();
            }
          }
          return completedFuture(null);
        });
  }
}
