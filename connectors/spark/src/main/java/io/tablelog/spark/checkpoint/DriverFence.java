package io.tablelog.spark.checkpoint;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.LongSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.Path;

/**
 * Stops a run of a query after another run has taken over its offset log.
 *
 * <p>Create-if-absent alone does not: Spark deletes old entries, so a driver that was paused for
 * 100 micro-batches finds its next entry absent. Each run therefore claims the next epoch, a file
 * that is never deleted, before it can delete an entry. It confirms that epoch after each entry,
 * because it may be paused between any earlier check and the write.
 */
final class DriverFence {
  /** Spark's readers of the offset log skip hidden files. */
  private static final String EPOCH_PREFIX = ".tablelog-epoch-";

  private static final Pattern EPOCH_NAME = Pattern.compile(Pattern.quote(EPOCH_PREFIX) + "(\\d+)");

  /** After this time without an entry, a run checks for a successor before it writes one. */
  static final Duration MAX_UNCONFIRMED_TIME = Duration.ofSeconds(15);

  private final CheckpointBucket bucket;
  private final LongSupplier nanoClock;
  private final Path offsetLog;
  private final byte[] runId = UUID.randomUUID().toString().getBytes(UTF_8);

  /** Zero until this run has claimed an epoch. */
  private long epoch;

  private long confirmedNanos;

  DriverFence(CheckpointBucket bucket, Path offsetLog, LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    this.bucket = bucket;
    this.offsetLog = offsetLog;
  }

  static boolean isEpochFile(Path path) {
    return EPOCH_NAME.matcher(path.getName()).matches();
  }

  /**
   * Checks the epoch after a long pause, because an entry of a fenced run would also fail its
   * successor. Safety does not depend on this check.
   */
  synchronized boolean mayCreateEntry() {
    return epoch == 0
        || nanoClock.getAsLong() - confirmedNanos < MAX_UNCONFIRMED_TIME.toNanos()
        || holdsNewestEpoch();
  }

  /** Returns whether this run may execute {@code batchId}, whose entry it has just created. */
  synchronized boolean confirmEntry(long batchId) {
    confirmedNanos = nanoClock.getAsLong();
    return epoch == 0 ? claimEpoch(batchId) : holdsNewestEpoch();
  }

  /**
   * A run that was paused before its first entry finds later ones, and does not fence their writer.
   */
  private boolean claimEpoch(long batchId) {
    long newestEpoch = 0;
    for (FileStatus file : bucket.listFiles(offsetLog)) {
      Matcher epochName = EPOCH_NAME.matcher(file.getPath().getName());
      if (epochName.matches()) {
        newestEpoch = Math.max(newestEpoch, Long.parseLong(epochName.group(1)));
      } else if (CheckpointPaths.parseBatchId(file.getPath()) > batchId) {
        return false;
      }
    }
    if (!bucket.createFile(getEpochPath(newestEpoch + 1), runId)) {
      return false;
    }
    epoch = newestEpoch + 1;
    return true;
  }

  /**
   * Also reads this run's own file, which is gone or replaced if a user has reset the checkpoint.
   */
  private boolean holdsNewestEpoch() {
    List<Optional<byte[]>> owners =
        bucket.readFiles(List.of(getEpochPath(epoch), getEpochPath(epoch + 1)), runId.length);
    return Arrays.equals(runId, owners.get(0).orElse(null)) && owners.get(1).isEmpty();
  }

  private Path getEpochPath(long number) {
    return new Path(offsetLog, EPOCH_PREFIX + number);
  }
}
