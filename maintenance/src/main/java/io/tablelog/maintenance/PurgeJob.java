package io.tablelog.maintenance;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Stopwatch;
import io.tablelog.client.Catalog;
import io.tablelog.client.Table;
import io.tablelog.client.TableDroppedException;
import io.tablelog.client.TableNotFoundException;
import io.tablelog.core.cleanup.CleanupOptions;
import io.tablelog.core.cleanup.ErasureBacklog;
import io.tablelog.core.cleanup.ErasureDelay;
import io.tablelog.jobs.compaction.CompactionResult;
import io.tablelog.jobs.compaction.Compactor;
import java.time.Duration;
import java.time.Instant;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One purge of a table: it rewrites files, waits for a short retention, and erases the metadata.
 */
final class PurgeJob {
  private static final Duration MAX_AWAITED_RETENTION = Duration.ofMinutes(1);

  /** How long to wait for the transactions that pin an expired version. */
  private static final Duration PIN_TIMEOUT = Duration.ofSeconds(30);

  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  /**
   * A compaction or an export that began before the delete can still commit a copy of the row. A
   * second round erases what was committed while the first waited for their pins.
   */
  private static final int ROUND_COUNT = 2;

  private final Catalog catalog;
  private final String name;
  private final CleanupOptions options;
  private final Function<Table, Compactor> createCompactor;
  private final Instant startTime;
  private long rewrittenFileCount;
  private long deletedObjectCount;
  private long busyPartitionCount;

  PurgeJob(
      Catalog catalog,
      String name,
      CleanupOptions options,
      Function<Table, Compactor> createCompactor) {
    checkArgument(!options.dryRun(), "A purge cannot be a dry run");
    this.catalog = catalog;
    this.name = name;
    this.options = options.withFullSweep(true).withErasesNow(true);
    this.createCompactor = createCompactor;
    this.startTime = catalog.getClock().instant();
  }

  PurgeResult runPurge() throws InterruptedException {
    // This also rejects a retention below the table's, before any file is rewritten.
    Duration retention = readBacklog().retention();
    if (retention.compareTo(MAX_AWAITED_RETENTION) > 0) {
      long sequence = rewriteFiles();
      Instant expiryTime = catalog.getClock().instant().plus(retention);
      boolean isErased = eraseThrough(sequence);
      return createResult(isErased, isErased ? null : expiryTime);
    }
    boolean isErased = true;
    for (int round = 0; round < ROUND_COUNT && isErased; round++) {
      long sequence = rewriteFiles();
      Thread.sleep(retention.toMillis());
      isErased = awaitErasure(sequence);
    }
    return createResult(isErased, /* retainedUntil= */ null);
  }

  /** Returns the log object through which erasure must then go. */
  private long rewriteFiles() {
    try {
      CompactionResult result =
          createCompactor.apply(catalog.loadTable(name)).runPass(Compactor.DEFAULT_BUSY_TIMEOUT);
      rewrittenFileCount += result.removed().fileCount();
      busyPartitionCount = result.deferredPartitionCount();
    } catch (TableNotFoundException | TableDroppedException dropped) {
      // Cleanup erases a dropped table, and rejects a name that never was one.
      busyPartitionCount = 0;
    }
    return readBacklog().erasableSequence();
  }

  private boolean awaitErasure(long sequence) throws InterruptedException {
    boolean isErased = eraseThrough(sequence);
    Stopwatch stopwatch = Stopwatch.createStarted();
    while (!isErased && stopwatch.elapsed().compareTo(PIN_TIMEOUT) < 0 && !needsUpgrade()) {
      Thread.sleep(RETRY_DELAY.toMillis());
      isErased = eraseThrough(sequence);
    }
    return isErased;
  }

  /** Runs one cleanup pass, and returns whether erasure has passed log object {@code sequence}. */
  private boolean eraseThrough(long sequence) {
    deletedObjectCount += catalog.cleanupTable(name, options).countDeletedObjects();
    return readBacklog().erasedSequence() >= sequence;
  }

  private boolean needsUpgrade() {
    return readBacklog().delays().stream()
        .anyMatch(delay -> delay.cause() == ErasureDelay.Cause.FORMAT_VERSION_1);
  }

  private ErasureBacklog readBacklog() {
    return catalog.getErasureBacklog(name, options, startTime);
  }

  private PurgeResult createResult(boolean isErased, @Nullable Instant retainedUntil) {
    return new PurgeResult(
        isErased && busyPartitionCount == 0,
        rewrittenFileCount,
        deletedObjectCount,
        busyPartitionCount,
        retainedUntil,
        readBacklog().delays());
  }
}
