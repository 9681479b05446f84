package io.tablelog.core.cleanup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.tablelog.core.engine.TableEngine;
import io.tablelog.core.file.Upload;
import io.tablelog.core.format.Entry;
import io.tablelog.core.format.Lease;
import io.tablelog.core.index.FileSets;
import io.tablelog.storage.ObjectInfo;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;

/** Tells the committed objects of consumed uploads from orphans, such as a failed task's files. */
record CommittedKeys(TableEngine engine) {
  /** Returns whether {@code consumedData} is exactly what the commits of {@code lease} added. */
  static boolean matchesDigest(Lease lease, List<ObjectInfo> consumedData) {
    return consumedData.stream().mapToLong(object -> Upload.hashKey(object.key())).sum()
        == lease.getDataKeyDigest();
  }

  /**
   * Reads the commits of {@code leases}, and passes the keys that they added to {@code keyVisitor},
   * and the uploads that they took as inputs to {@code inputVisitor}.
   */
  CompletableFuture<Void> visitCommits(
      Collection<Lease> leases, Consumer<String> keyVisitor, Consumer<Upload> inputVisitor) {
    RangeSet<Long> sequences = TreeRangeSet.create();
    leases.forEach(
        lease ->
            sequences.add(
                Range.closed(lease.getFirstCommitSequence(), lease.getLastCommitSequence())));
    Set<Long> leaseIds = leases.stream().map(Lease::getId).collect(Collectors.toSet());
    return CleanupContext.runInOrder(
        List.copyOf(sequences.asRanges()),
        range ->
            engine
                .getLog()
                .visitRange(
                    range.lowerEndpoint(),
                    range.upperEndpoint(),
                    file -> {
                      file.getEntries().forEach(entry -> visitInputs(entry, inputVisitor));
                      return CleanupContext.runInOrder(
                              file.getEntries().stream()
                                  .filter(entry -> usesAnyLease(entry, leaseIds))
                                  .toList(),
                              entry -> visitAddedKeys(entry, keyVisitor))
                          .thenApply(unused -> true);
                    }));
  }

  private static void visitInputs(Entry entry, Consumer<Upload> visitor) {
    entry
        .getMembersList()
        .forEach(
            member ->
                member
                    .getUploadNumbersList()
                    .forEach(number -> visitor.accept(new Upload(member.getLeaseId(), number))));
  }

  private CompletableFuture<Void> visitAddedKeys(Entry entry, Consumer<String> visitor) {
    if (entry.getData().getAdded().getFileCount() == 0) {
      return completedFuture(null);
    }
    return FileSets.loadFiles(entry.getData().getAdded(), engine.getParts(), part -> true)
        .thenAcceptAsync(
            lists ->
                lists.forEach(
                    list -> list.forEach(file -> file.listObjectPaths().forEach(visitor))),
            engine.getParts().getScheduler().getBackgroundExecutor());
  }

  private static boolean usesAnyLease(Entry entry, Set<Long> leaseIds) {
    return entry.getData().getUploadsList().stream()
        .anyMatch(upload -> leaseIds.contains(upload.getLeaseId()));
  }
}
