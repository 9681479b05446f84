package io.tablelog.core.commit;

import static io.tablelog.core.commit.Refusals.requireCondition;

import com.google.common.collect.Iterables;
import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.DeletionVector;
import io.tablelog.core.file.FileList;
import io.tablelog.core.file.Upload;
import io.tablelog.core.format.ConsumedUpload;
import io.tablelog.core.format.DataChange;
import io.tablelog.core.format.PartReference;
import io.tablelog.core.index.LoadedSet;
import io.tablelog.core.runtime.Futures;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Checks the files that a data change adds, and finds the uploads that it consumes. An added file
 * is new, is restored, or <em>replaces</em> a removed file that has its path.
 */
final class Additions {
  private final DataChange change;
  private final Map<Upload, Long> keyDigests = new LinkedHashMap<>();
  private final Multiset<Upload> fileUploads = LinkedHashMultiset.create();
  private final Multiset<String> vectorPaths = LinkedHashMultiset.create();
  private long replacedFileCount;
  private long multipartVectorCount;

  /** Throws a ServiceException or an IllegalArgumentException if a file cannot be added. */
  Additions(DataChange change, ChangedFiles files) {
    this(change, files.addedLists(), new RemovedPaths(files.removedLists()));
  }

  private Additions(DataChange change, List<FileList> addedLists, RemovedPaths removed) {
    this.change = change;
    for (DataFile file : Iterables.concat(addedLists)) {
      addFile(file, file.getPhysicalPath(), removed.findReplaced(file));
    }
  }

  /** Like the constructor, with one task on {@code executor} for each staged part. */
  static CompletableFuture<Additions> checkSets(
      DataChange change, LoadedSet added, LoadedSet removed, Executor executor) {
    RemovedPaths paths = new RemovedPaths(removed.listFiles());
    return Futures.collectResults(
            added.listGroups().stream()
                .map(
                    lists ->
                        CompletableFuture.supplyAsync(
                            () -> new Additions(change, lists, paths), executor))
                .toList())
        .thenApply(
            groups -> {
              Additions all = groups.get(0);
              groups.subList(1, groups.size()).forEach(all::addResult);
              return all;
            });
  }

  /** Adds the result for the files of {@code base}, except for those of {@code superseded}. */
  void addUnchangedFiles(Additions base, Additions superseded) {
    addResult(base);
    multipartVectorCount -= superseded.multipartVectorCount;
    superseded.keyDigests.forEach((upload, digest) -> keyDigests.merge(upload, -digest, Long::sum));
    Multisets.removeOccurrences(fileUploads, superseded.fileUploads);
    Multisets.removeOccurrences(vectorPaths, superseded.vectorPaths);
    replacedFileCount -= superseded.replacedFileCount;
  }

  long getReplacedFileCount() {
    return replacedFileCount;
  }

  boolean hasMultipartVectors() {
    return multipartVectorCount > 0;
  }

  List<ConsumedUpload> listUploads() {
    Map<Upload, Long> digests = new LinkedHashMap<>();
    for (PartReference part : RequestValidator.listParts(change)) {
      digests.put(RequestValidator.parseMetadataKey(part), 0L);
    }
    digests.putAll(Maps.filterKeys(keyDigests, fileUploads::contains));
    for (String path : vectorPaths.elementSet()) {
      requireCondition(
          path.endsWith(DeletionVector.PATH_SUFFIX),
          "The deletion vector's path=%s must end with %s",
          path,
          DeletionVector.PATH_SUFFIX);
      digests.merge(
          requireUpload(path, Upload.parseDataKey(path).orElse(null)),
          Upload.hashKey(path),
          Long::sum);
    }
    return digests.entrySet().stream()
        .map(
            upload ->
                ConsumedUpload.newBuilder()
                    .setLeaseId(upload.getKey().leaseId())
                    .setNumber(upload.getKey().number())
                    .setDataKeyDigest(upload.getValue())
                    .build())
        .toList();
  }

  private void addResult(Additions other) {
    other.keyDigests.forEach((upload, digest) -> keyDigests.merge(upload, digest, Long::sum));
    fileUploads.addAll(other.fileUploads);
    vectorPaths.addAll(other.vectorPaths);
    multipartVectorCount += other.multipartVectorCount;
    replacedFileCount += other.replacedFileCount;
  }

  private void addFile(DataFile file, String path, @Nullable DataFile replaced) {
    // HistoryChecker compares a restore's files with those of the restored version.
    if (change.getKind() == DataChange.Kind.RESTORE) {
      replacedFileCount += replaced == null ? 0 : 1;
    } else if (change.hasSource()) {
      // A source's rollback can shrink a vector, so the file is added anew.
      replacedFileCount += replaced == null ? 0 : 1;
      addNewFile(file, path);
    } else if (replaced != null && changesAttributes(file, replaced)) {
      replacedFileCount++;
      replaceFile(file, replaced);
    } else {
      addNewFile(file, path);
    }
  }

  /** A compaction may add a file unchanged if that gives it row ids. */
  private boolean changesAttributes(DataFile file, DataFile replaced) {
    return !file.findDeletionVector().equals(replaced.findDeletionVector())
        || (change.getKind() == DataChange.Kind.COMPACTION && !replaced.hasLineage());
  }

  private void replaceFile(DataFile file, DataFile replaced) {
    Optional<DeletionVector> vector = file.findDeletionVector();
    DataFile expected = vector.map(replaced::withDeletionVector).orElse(replaced);
    requireCondition(
        file.inheritsStatistics() ? file.isCopyOf(expected) : expected.isCopyOf(file),
        "%s may differ from the removed file with its path only by a new deletion vector",
        file);
    vector.ifPresent(
        next -> {
          replaced.findDeletionVector().ifPresent(current -> checkGrowth(current, next));
          checkEarlierParts(next, replaced.listVectorParts());
          vectorPaths.add(next.path());
        });
  }

  /** Kept parts consume no upload, so only the removed description protects them from cleanup. */
  private void checkEarlierParts(DeletionVector next, List<DeletionVector.Part> currentParts) {
    requireCondition(
        Collections.indexOfSubList(currentParts, next.earlierParts()) == 0,
        "The earlier parts of %s must be the first parts of the vector that it replaces",
        next);
    multipartVectorCount += next.earlierParts().isEmpty() ? 0 : 1;
  }

  private static void checkGrowth(DeletionVector current, DeletionVector next) {
    requireCondition(
        next.cardinality() >= current.cardinality()
            && next.oldestDeletionTimeMs() <= current.oldestDeletionTimeMs(),
        "%s must keep the deleted rows and the oldest deletion time of %s, which it replaces",
        next,
        current);
  }

  private void addNewFile(DataFile file, String path) {
    requireCondition(
        !file.omitsStatistics(),
        "%s cannot be added, because its description omits statistics",
        file);
    requireCondition(
        !file.hasLineage() && file.getAttributes().partitionSpecId() == 0,
        "%s is a new file, so a deletion vector is the only attribute that it may have",
        file);
    if (change.hasSource()) {
      requireCondition(
          (path.startsWith("/") || path.contains("://"))
              && !path.contains("/../")
              && Upload.parseKey(path).isEmpty(),
          "path=%s of a migrated file must be a normalized absolute path or URI",
          path);
    } else if (change.getKind() == DataChange.Kind.IMPORT && file.findUpload() == null) {
      // An import may also add uploaded files, which are copies of files in its location.
      requireCondition(
          ImportLocations.containsPath(change.getImportLocation(), path) && !path.contains("/../"),
          "path=%s is outside importLocation=%s",
          path,
          change.getImportLocation());
    } else {
      Upload upload = requireUpload(path, file.findUpload());
      fileUploads.add(upload);
      keyDigests.merge(upload, Upload.hashKey(path), Long::sum);
    }
    file.findDeletionVector()
        .ifPresent(
            vector -> {
              checkEarlierParts(vector, List.of());
              vectorPaths.add(vector.path());
            });
  }

  private static Upload requireUpload(String path, @Nullable Upload upload) {
    if (upload == null) {
      throw RequestValidator.createKeyException(path, Upload.DATA_PREFIX);
    }
    return upload;
  }
}
