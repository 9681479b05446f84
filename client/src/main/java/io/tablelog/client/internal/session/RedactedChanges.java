package io.tablelog.client.internal.session;

import com.google.common.collect.Iterables;
import io.tablelog.client.Change;
import io.tablelog.core.checkpoint.Baselines;
import io.tablelog.core.expression.BoundPredicate;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.FileRedaction;
import io.tablelog.core.file.StatisticsSelection;
import io.tablelog.core.format.Baseline;
import io.tablelog.core.index.FileIndex;
import io.tablelog.core.part.PartStore;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * Gives the changes up to a baseline one form, however far their redaction has come. A file that
 * the baseline holds has its description from there, so it equals its later removal. Every other
 * file is redacted, both where it is added and where it is removed.
 */
final class RedactedChanges {
  private final long baselineVersion;
  private final BoundPredicate predicate;
  private final Map<Long, DataFile> filesByContentHash = new HashMap<>();

  private RedactedChanges(long baselineVersion, BoundPredicate predicate) {
    this.baselineVersion = baselineVersion;
    this.predicate = predicate;
  }

  /** Returns {@code changes} in that form, at the cost of one scan of {@code baseline}. */
  static CompletableFuture<List<Change>> resolveFiles(
      List<Change> changes, Baseline baseline, BoundPredicate predicate, PartStore parts) {
    RedactedChanges resolver = new RedactedChanges(baseline.getVersion(), predicate);
    changes.stream().filter(resolver::isRedacted).forEach(resolver::addFiles);
    return Baselines.readManifest(baseline.getManifest(), parts)
        .thenCompose(
            manifest ->
                FileIndex.openIndex(parts, manifest.getFiles())
                    .visitFiles(
                        StatisticsSelection.of(predicate.getFieldIds()), resolver::restoreFile))
        .thenApply(unused -> changes.stream().map(resolver::resolveChange).toList());
  }

  private boolean isRedacted(Change change) {
    return change.entry().version() <= baselineVersion;
  }

  private void addFiles(Change change) {
    for (DataFile file : Iterables.concat(change.addedFiles(), change.removedFiles())) {
      filesByContentHash.put(FileRedaction.getContentHash(file), FileRedaction.redactFile(file));
    }
  }

  /** Copies the file, which would otherwise keep its whole page reachable. */
  private void restoreFile(DataFile live) {
    filesByContentHash.computeIfPresent(
        FileRedaction.getContentHash(live), (hash, redacted) -> DataFile.fromBytes(live.toBytes()));
  }

  private Change resolveChange(Change change) {
    return isRedacted(change)
        ? new Change(
            change.entry(),
            change.addedFiles().stream()
                .map(this::resolveFile)
                .filter(predicate::mayMatch)
                .toList(),
            resolveRemovals(change),
            /* isRedacted= */ true)
        : change;
  }

  /**
   * The baseline holds a file that has left the table only after a restore. An earlier baseline may
   * have lacked it, and so passed its addition through every filter. Its removal must pass too.
   */
  private List<DataFile> resolveRemovals(Change change) {
    Set<Long> addedHashes =
        change.addedFiles().stream().map(FileRedaction::getContentHash).collect(Collectors.toSet());
    List<DataFile> removals = new ArrayList<>();
    for (DataFile file : change.removedFiles()) {
      DataFile resolved = resolveFile(file);
      if (predicate.mayMatch(resolved)) {
        removals.add(resolved);
      } else if (!addedHashes.contains(FileRedaction.getContentHash(file))) {
        removals.add(FileRedaction.redactFile(file));
      }
    }
    return List.copyOf(removals);
  }

  private DataFile resolveFile(DataFile file) {
    return filesByContentHash
        .getOrDefault(FileRedaction.getContentHash(file), file)
        .withAttributes(file.getAttributes());
  }
}
