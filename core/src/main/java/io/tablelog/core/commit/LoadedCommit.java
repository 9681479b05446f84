package io.tablelog.core.commit;

import static io.tablelog.core.commit.Refusals.requireCondition;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Iterables;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.FileAttributes;
import io.tablelog.core.file.Partition;
import io.tablelog.core.file.Upload;
import io.tablelog.core.format.ConsumedUpload;
import io.tablelog.core.format.DataChange;
import io.tablelog.core.format.LogRecord;
import io.tablelog.core.format.PartReference;
import io.tablelog.core.index.FileSets;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.part.DamagedPartException;
import io.tablelog.core.part.PartStore;
import io.tablelog.core.runtime.Futures;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A request whose file lists have been read and verified.
 *
 * @param record the request's record, with the uploads that it consumes
 * @param partitionFieldIds the partition fields of the added files, or null if there are none
 * @param omitsStatistics whether a removed file does, which needs format version 2
 * @param damage why a staged part could not be read. Cleanup deletes those of a closed lease.
 */
record LoadedCommit(
    LogRecord record,
    ChangedFiles files,
    ReadSet readSet,
    @Nullable List<Integer> partitionFieldIds,
    boolean omitsStatistics,
    @Nullable DamagedPartException damage) {

  static CompletableFuture<LoadedCommit> loadCommit(CommitRequest request, PartStore parts) {
    if (!request.getRecord().getEntry().hasData()) {
      return completedFuture(
          new LoadedCommit(
              request.getRecord(),
              ChangedFiles.NONE,
              new ReadSet(request, ChangedFiles.NONE),
              null,
              /* omitsStatistics= */ false,
              null));
    }
    DataChange change = request.getRecord().getEntry().getData();
    CompletableFuture<ChangedFiles> files =
        FileSets.loadVerified(change.getAdded(), parts)
            .thenCombine(FileSets.loadVerified(change.getRemoved(), parts), ChangedFiles::new);
    if (!isStaged(request)) {
      return files.thenApply(loaded -> createCommit(request, loaded, null));
    }
    return Futures.recoverFailure(
        files.thenApplyAsync(
            loaded -> createCommit(request, loaded, null),
            parts.getScheduler().getUrgentExecutor()),
        DamagedPartException.class,
        damage -> completedFuture(createCommit(request, ChangedFiles.NONE, damage)));
  }

  static boolean isStaged(CommitRequest request) {
    DataChange change = request.getRecord().getEntry().getData();
    return change.getAdded().getPartsCount() + change.getRemoved().getPartsCount() > 0;
  }

  private static LoadedCommit createCommit(
      CommitRequest request, ChangedFiles files, @Nullable DamagedPartException damage) {
    files.getAdded().forEach(LoadedCommit::checkAddition);
    LogRecord.Builder record = request.getRecord().toBuilder();
    DataChange change = record.getEntry().getData();
    record
        .getEntryBuilder()
        .getDataBuilder()
        .clearUploads()
        .addAllUploads(listUploads(change, files));
    return new LoadedCommit(
        record.build(),
        files,
        new ReadSet(request, files),
        findPartitionFieldIds(files),
        Iterables.any(files.getRemoved(), DataFile::omitsStatistics),
        damage);
  }

  private static void checkAddition(DataFile file) {
    requireCondition(
        !file.omitsStatistics(),
        "%s cannot be added, because its description omits statistics",
        file);
    requireCondition(
        file.getAttributes().equals(FileAttributes.NONE),
        "%s cannot be added, because this release commits no file attributes",
        file);
  }

  private static List<ConsumedUpload> listUploads(DataChange change, ChangedFiles files) {
    Map<Upload, Long> keyDigests = new LinkedHashMap<>();
    for (PartReference part : RequestValidator.listParts(change)) {
      keyDigests.put(RequestValidator.parseMetadataKey(part), 0L);
    }
    for (DataFile file : files.getAdded()) {
      String path = file.getPath();
      if (change.getKind() == DataChange.Kind.IMPORT) {
        requireCondition(
            ImportLocations.containsPath(change.getImportLocation(), path)
                && !path.contains("/../"),
            "path=%s is outside importLocation=%s",
            path,
            change.getImportLocation());
      } else if (change.getKind() != DataChange.Kind.RESTORE) {
        Upload upload = file.findUpload();
        if (upload == null) {
          throw RequestValidator.createKeyException(path, Upload.DATA_PREFIX);
        }
        keyDigests.merge(upload, Upload.hashKey(path), Long::sum);
      }
    }
    return keyDigests.entrySet().stream()
        .map(
            upload ->
                ConsumedUpload.newBuilder()
                    .setLeaseId(upload.getKey().leaseId())
                    .setNumber(upload.getKey().number())
                    .setDataKeyDigest(upload.getValue())
                    .build())
        .toList();
  }

  private static @Nullable List<Integer> findPartitionFieldIds(ChangedFiles files) {
    List<Integer> fieldIds = null;
    Partition partition = null;
    for (DataFile file : files.getAdded()) {
      if (partition != null && file.isInPartition(partition)) {
        continue;
      }
      partition = file.getPartition();
      List<Integer> fileFieldIds = partition.getFieldIds();
      requireCondition(
          fieldIds == null || fieldIds.equals(fileFieldIds),
          "The added files have different partition fields: %s and %s",
          fieldIds,
          fileFieldIds);
      fieldIds = fileFieldIds;
    }
    return fieldIds;
  }
}
