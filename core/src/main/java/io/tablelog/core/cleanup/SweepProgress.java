package io.tablelog.core.cleanup;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.tablelog.storage.ObjectStore;
import java.time.Instant;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * How far a full sweep has listed the data files. It only decides which listings are skipped, so a
 * wrong value can delay a deletion and cannot cause one.
 *
 * @param lastSweepTime the end of the previous sweep; the record is void once another one has ended
 * @param retentionVersion the oldest retained version when the sweep began
 * @param leaseId the leases up to this one have been swept
 */
record SweepProgress(Instant lastSweepTime, long retentionVersion, long leaseId) {
  private static final String KEY = "cleanup_sweep_progress";
  private static final Pattern CONTENT = Pattern.compile("(\\d{1,18}) (\\d{1,18}) (\\d{1,18})");

  /** Stores the progress of one sweep as its leases finish, in any order. Thread-safe. */
  static final class Recorder {
    private final CleanupContext context;
    private final SweepProgress start;
    private final NavigableSet<Long> unfinishedLeaseIds;
    private int pageCount;

    Recorder(CleanupContext context, SweepProgress start, List<Long> leaseIds) {
      this.context = context;
      this.start = start;
      unfinishedLeaseIds = new TreeSet<>(leaseIds);
    }

    synchronized void countPage() {
      pageCount++;
    }

    synchronized CompletableFuture<Void> finishLease(long leaseId) {
      long firstLeaseId = unfinishedLeaseIds.first();
      unfinishedLeaseIds.remove(leaseId);
      if (pageCount < context.stepLimits().pageCount()
          || leaseId != firstLeaseId
          || context.options().dryRun()) {
        return completedFuture(null);
      }
      pageCount = 0;
      String content =
          start.lastSweepTime().getEpochSecond()
              + " "
              + start.retentionVersion()
              + " "
              + (unfinishedLeaseIds.isEmpty() ? leaseId : unfinishedLeaseIds.first() - 1);
      return context.engine().getStore().putObject(KEY, content.getBytes(US_ASCII));
    }
  }

  /** Returns the stored progress of a sweep that followed the same sweep, or else this. */
  CompletableFuture<SweepProgress> readLater(ObjectStore store) {
    return store
        .getObject(KEY)
        .thenApply(stored -> stored.flatMap(object -> parseContent(object.bytes())).orElse(this));
  }

  private Optional<SweepProgress> parseContent(byte[] bytes) {
    Matcher fields = CONTENT.matcher(new String(bytes, US_ASCII));
    if (!fields.matches() || Long.parseLong(fields.group(1)) != lastSweepTime.getEpochSecond()) {
      return Optional.empty();
    }
    // The stored sweep may have seen a later retention than this pass, which cannot continue that.
    long version = Math.min(retentionVersion, Long.parseLong(fields.group(2)));
    return Optional.of(new SweepProgress(lastSweepTime, version, Long.parseLong(fields.group(3))));
  }
}
