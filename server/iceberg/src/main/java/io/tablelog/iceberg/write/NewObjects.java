package io.tablelog.iceberg.write;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.collect.Lists;
import io.tablelog.core.format.BatchRecord;
import io.tablelog.core.log.LogFile;
import io.tablelog.core.message.TimestampedEntry;
import io.tablelog.core.state.StagedObject;
import io.tablelog.core.state.StagedObject.Outcome;
import io.tablelog.parquet.store.Transfers;
import io.tablelog.storage.ObjectInfo;
import io.tablelog.storage.ObjectStore;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;

/**
 * The objects of a request that no earlier request has appended. The methods block, and each
 * refusal is an {@link IllegalArgumentException}.
 *
 * @param metadata the manifests and earlier manifest lists that lie under an open lease
 * @param repeatedFilesByVersion the other data files, by the version that appended their key
 */
record NewObjects(
    List<StagedObject> metadata,
    List<ManifestEntry> dataFiles,
    Map<Long, List<ManifestEntry>> repeatedFilesByVersion,
    boolean repeatsManifest) {

  /**
   * Looks up each object before any check, so an appended one need not exist or have a lease.
   *
   * @param earlierLists the manifest lists of earlier snapshots, which {@code manifestList} covers
   */
  static NewObjects listObjects(
      StagingArea staging,
      BatchLookup batches,
      StagedObject manifestList,
      List<StagedObject> earlierLists) {
    List<StagedObject> manifests = staging.listManifests(manifestList);
    List<StagedObject> metadata =
        selectUndecided(batches, manifests, object -> object, new HashMap<>());
    boolean repeatsManifest = metadata.size() < manifests.size();
    Map<StagedObject, ManifestEntry> files = new LinkedHashMap<>();
    for (StagedObject manifest : metadata) {
      staging.listDataFiles(manifest).forEach(file -> files.put(file.object(), file));
      StagingArea.checkFileCount(files.size());
    }
    Map<Long, List<ManifestEntry>> repeated = new HashMap<>();
    List<ManifestEntry> dataFiles =
        selectUndecided(batches, List.copyOf(files.values()), ManifestEntry::object, repeated);
    dataFiles.forEach(file -> staging.checkLease(file.object()));
    earlierLists.stream()
        .filter(list -> batches.findOutcome(list).isEmpty())
        .forEach(metadata::add);
    metadata.removeIf(object -> !staging.hasOpenLease(object));
    return new NewObjects(metadata, dataFiles, repeated, repeatsManifest);
  }

  boolean hasOnlyRepeatedFiles() {
    return dataFiles.isEmpty() && (repeatsManifest || !repeatedFilesByVersion.isEmpty());
  }

  /** Refuses a repeated key that names another file than the one that was appended. */
  void checkRepeatedFiles(BatchLookup batches) {
    repeatedFilesByVersion.forEach(
        (version, files) -> checkRepeatedFiles(batches, batches.readEntry(version), files));
  }

  private static void checkRepeatedFiles(
      BatchLookup batches, TimestampedEntry original, List<ManifestEntry> files) {
    ObjectStore store = batches.engine().getStore();
    Map<String, Long> fingerprints = new HashMap<>();
    original
        .getEntry()
        .getMembersList()
        .forEach(member -> fingerprints.put(member.getWriterId(), member.getRequestId()));
    Optional<ObjectInfo> logObject =
        Transfers.awaitResult(store.headObject(LogFile.getKey(original.getLogSequence())));
    List<Optional<ObjectInfo>> uploads =
        Transfers.runConcurrently(
            files, BatchLookup.CONCURRENCY, file -> store.headObject(file.object().key()));
    // Cleanup records a second upload before it deletes it, so the head is read after the uploads.
    BatchLookup current = batches.refreshHead();
    List<Optional<BatchRecord>> reuses =
        Transfers.runConcurrently(
            files, BatchLookup.CONCURRENCY, file -> current.findBatch(file.object().getReuseKey()));
    for (int index = 0; index < files.size(); index++) {
      ManifestEntry file = files.get(index);
      long fingerprint = fingerprints.getOrDefault(file.object().getBatchKey().getWriterId(), 0L);
      boolean isRewritten =
          reuses.get(index).isPresent()
              || (logObject.isPresent()
                  && uploads.get(index).isPresent()
                  && StagedObject.isUploadedAfter(uploads.get(index).get(), logObject.get()));
      // Release 0.2.0 stored no fingerprint.
      checkArgument(
          !isRewritten && (fingerprint == 0 || fingerprint == file.computeFingerprint()),
          "Version %s has appended an earlier file with the name %s, and a name commits only once; if this file has other rows, upload it under a new name",
          original.getEntry().getVersion(),
          store.getLocation(file.object().key()));
    }
  }

  private static <T> List<T> selectUndecided(
      BatchLookup batches,
      List<T> items,
      Function<T, StagedObject> getObject,
      Map<Long, List<T>> appendedByVersion) {
    List<StagedObject> objects = Lists.transform(items, getObject::apply);
    List<Optional<BatchRecord>> decisions =
        Transfers.runConcurrently(objects, BatchLookup.CONCURRENCY, batches::findDecision);
    List<T> undecided = new ArrayList<>();
    for (int index = 0; index < items.size(); index++) {
      BatchRecord decision = decisions.get(index).orElse(null);
      if (decision == null) {
        undecided.add(items.get(index));
        continue;
      }
      checkArgument(
          decision.getSourceId().equals(Outcome.APPENDED.name()),
          "%s has the outcome %s, and can no longer commit; write it again, under a new name",
          batches.engine().getStore().getLocation(objects.get(index).key()),
          decision.getSourceId());
      appendedByVersion
          .computeIfAbsent(decision.getVersion(), unused -> new ArrayList<>())
          .add(items.get(index));
    }
    return undecided;
  }
}
