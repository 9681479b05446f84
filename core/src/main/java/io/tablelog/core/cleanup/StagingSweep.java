package io.tablelog.core.cleanup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Comparators;
import com.google.common.collect.Lists;
import io.tablelog.core.file.Upload;
import io.tablelog.core.format.BatchKey;
import io.tablelog.core.format.DataChange;
import io.tablelog.core.format.Entry;
import io.tablelog.core.format.Lease;
import io.tablelog.core.format.LogRecord;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.state.StagedObject;
import io.tablelog.storage.ObjectInfo;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;

/**
 * Deletes the {@link StagedObject}s of open leases once the log has decided their outcome. Those of
 * closed leases are ordinary orphans.
 */
record StagingSweep(CleanupContext context, CleanupSnapshot snapshot, ErasureSchedule schedule) {
  static final String OPERATION = "expire-staged-files";
  private static final Duration MAX_UNCOMMITTED_AGE = Duration.ofDays(7);

  /** Iceberg's Java client reads its manifest list again after the commit. */
  private static final Duration MIN_AGE = Duration.ofMinutes(1);

  private static final int MAX_MEMBER_COUNT = 1000;

  /**
   * Hadoop's local file system writes {@code .NAME.crc} beside each file, and no request names it.
   */
  private static final Pattern CHECKSUM_NAME = Pattern.compile("/\\.([^/]+)\\.crc$");

  CompletableFuture<Void> sweepLeases() {
    List<Lease> leases =
        snapshot.state().getLeases().values().stream()
            .filter(StagedObject::isStagingLease)
            .toList();
    return CleanupContext.runInOrder(
        leases,
        lease -> context.visitListing(Upload.DATA_PREFIX + lease.getId() + "/", this::sweepPage));
  }

  private CompletableFuture<Void> sweepPage(List<ObjectInfo> page) {
    Instant now = context.scheduler().getWallTime();
    Instant expiryTime = now.minus(Comparators.min(MAX_UNCOMMITTED_AGE, schedule.getPurgeAge()));
    List<ObjectInfo> objects =
        page.stream()
            .filter(object -> StagedObject.parseKey(object.key()).isPresent())
            .filter(
                object ->
                    context.options().erasesNow()
                        || object.lastModified().isBefore(now.minus(MIN_AGE)))
            .toList();
    return Futures.mapConcurrently(objects, CleanupContext.CONCURRENCY, this::isDecided)
        .thenCompose(
            isDecided -> {
              List<ObjectInfo> decided = new ArrayList<>();
              List<ObjectInfo> expired = new ArrayList<>();
              for (int index = 0; index < objects.size(); index++) {
                if (isDecided.get(index)) {
                  decided.add(objects.get(index));
                } else if (objects.get(index).lastModified().isBefore(expiryTime)) {
                  expired.add(objects.get(index));
                }
              }
              return new ReusedNames(context, snapshot)
                  .deleteOrphans(decided)
                  .thenCompose(
                      unused ->
                          CleanupContext.runInOrder(
                              Lists.partition(expired, MAX_MEMBER_COUNT), this::expireObjects));
            });
  }

  /** A checksum file also shares the outcome of its file. */
  private CompletableFuture<Boolean> isDecided(ObjectInfo object) {
    String fileKey = CHECKSUM_NAME.matcher(object.key()).replaceFirst("/$1");
    return hasOutcome(parseObject(object))
        .thenCompose(
            hasOutcome ->
                hasOutcome || fileKey.equals(object.key())
                    ? completedFuture(hasOutcome)
                    : hasOutcome(StagedObject.parseKey(fileKey).orElseThrow()));
  }

  private CompletableFuture<Boolean> hasOutcome(StagedObject object) {
    return new ReusedNames(context, snapshot)
        .findBatch(object.getBatchKey())
        .thenApply(Optional::isPresent);
  }

  /** If an append has taken one of {@code objects} meanwhile, the next pass expires the others. */
  private CompletableFuture<Void> expireObjects(List<ObjectInfo> objects) {
    if (snapshot.state().getHeader().hasFence()) {
      // The fence has decided that no entry lands any more.
      return context.deleter().deleteOrphans(objects);
    }
    Entry.Builder entry =
        Entry.newBuilder()
            .setOperation(OPERATION)
            .setBatch(
                BatchKey.newBuilder()
                    .setIncarnation(getIncarnation())
                    .setWriterId("tablelog:" + context.scheduler().createUniqueId()))
            .setData(DataChange.getDefaultInstance());
    for (ObjectInfo object : objects) {
      entry.addMembers(
          parseObject(object).createMember(StagedObject.Outcome.EXPIRED).setOperation(OPERATION));
    }
    return context
        .commitRecord(LogRecord.newBuilder().setEntry(entry))
        .thenCompose(
            isAccepted ->
                isAccepted ? context.deleter().deleteOrphans(objects) : completedFuture(null));
  }

  private long getIncarnation() {
    return snapshot.state().getHeader().getIncarnation();
  }

  private static StagedObject parseObject(ObjectInfo object) {
    return StagedObject.parseKey(object.key()).orElseThrow();
  }
}
