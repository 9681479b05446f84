package io.tablelog.sequencer;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Decides when the next group takes the waiting batches. An earlier start shortens their wait, but
 * gives more and smaller files. journal/decisions/sequencer-pipeline.md has the measurements. Not
 * thread-safe.
 */
final class GroupPacing {
  /** Covers the groups that upload, and those that wait for two log objects. */
  private static final int MAX_RUNNING_COUNT = 5;

  /** This many groups start within the usual time from a group's start until its upload ends. */
  private static final int OVERLAP_COUNT = 2;

  /** Keeps a busy table's uploads well below the store's limit for one prefix. */
  private static final Duration MIN_INTERVAL_PER_FILE = Duration.ofMillis(1);

  private static final int SMOOTHING_DIVISOR = 8;

  /** The phases that one group has finished. All are true once its batches are decided. */
  static final class Progress {
    private final long startNanos;
    boolean isPositioned;
    boolean isComputed;
    private boolean isUploaded;
    private boolean isDecided;

    private Progress(long startNanos) {
      this.startNanos = startNanos;
    }
  }

  private @Nullable Progress last;
  private @Nullable Progress secondLast;
  private int runningCount;
  private long usualUploadNanos;
  private int lastFileCount;

  Progress recordStart(long nowNanos) {
    runningCount++;
    secondLast = last;
    last = new Progress(nowNanos);
    return last;
  }

  void recordUpload(Progress group, int fileCount, long nowNanos) {
    long uploadNanos = nowNanos - group.startNanos;
    group.isUploaded = true;
    lastFileCount = fileCount;
    if (usualUploadNanos == 0) {
      usualUploadNanos = uploadNanos;
    } else if (uploadNanos < usualUploadNanos) {
      usualUploadNanos = (usualUploadNanos + uploadNanos) / 2;
    } else {
      // One stall must not delay the groups after it.
      usualUploadNanos +=
          Math.min(uploadNanos - usualUploadNanos, usualUploadNanos) / SMOOTHING_DIVISOR;
    }
  }

  void recordDecision(Progress group) {
    runningCount--;
    group.isComputed = true;
    group.isUploaded = true;
    group.isDecided = true;
  }

  /**
   * Returns the time until the next group may start, or null if that needs further progress. After
   * a conflict one more may start, so that the batches which have waited share its redo.
   */
  @Nullable Duration findDelay(long nowNanos, boolean isRecovering) {
    if (last == null) {
      return Duration.ZERO;
    }
    if (!last.isPositioned
        || runningCount >= MAX_RUNNING_COUNT + (isRecovering ? 1 : 0)
        || (secondLast != null && !secondLast.isComputed)
        || (usualUploadNanos == 0 && !last.isUploaded)) {
      return null;
    }
    long intervalNanos =
        Math.max(
            last.isUploaded ? 0 : usualUploadNanos / OVERLAP_COUNT,
            last.isDecided ? 0 : MIN_INTERVAL_PER_FILE.toNanos() * lastFileCount);
    return Duration.ofNanos(Math.max(0, last.startNanos + intervalNanos - nowNanos));
  }
}
