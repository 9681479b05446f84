package io.tablelog.jobs.compaction;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Comparators;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.tablelog.client.Change;
import io.tablelog.client.HistoryEntry;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.Partition;
import java.time.Duration;

/** What a table's recent commits imply for the timing of a compactor's steps. Not thread-safe. */
final class CommitActivity {
  private static final Duration MIN_STEP_INTERVAL = Duration.ofMillis(100);

  /** A step is due when the busiest partition is expected to have had this many more writes. */
  private static final int WRITES_PER_STEP = 2;

  private final Multiset<Partition> writeCounts = HashMultiset.create();
  private final Stopwatch sinceStep = Stopwatch.createStarted();
  private final Stopwatch sinceUpsert = Stopwatch.createUnstarted();
  private final Stopwatch sinceShortCompaction = Stopwatch.createUnstarted();
  private long shortCompactionVersion;
  private Duration stepInterval = Duration.ofMillis(500);

  void recordChange(Change change) {
    HistoryEntry entry = change.entry();
    if (entry.kind() != HistoryEntry.Kind.COMPACTION) {
      change.addedFiles().stream().map(DataFile::getPartition).distinct().forEach(writeCounts::add);
      if (entry.purpose() == HistoryEntry.Purpose.UPSERT && !change.removedFiles().isEmpty()) {
        sinceUpsert.reset().start();
      }
    } else if (entry.purpose() == HistoryEntry.Purpose.SHORT_COMPACTION) {
      shortCompactionVersion = entry.version();
      sinceShortCompaction.reset().start();
    }
  }

  boolean hasUpsertWithin(Duration period) {
    return isWithin(sinceUpsert, period);
  }

  /** Returns whether a short compaction after {@code version} was seen within {@code period}. */
  boolean hasShortCompactionAfter(long version, Duration period) {
    return shortCompactionVersion > version && isWithin(sinceShortCompaction, period);
  }

  /** Returns the time between steps for the writes since the previous call. It at most doubles. */
  Duration updateStepInterval(Duration maxInterval) {
    int writeCount =
        writeCounts.entrySet().stream().mapToInt(Multiset.Entry::getCount).max().orElse(0);
    Duration interval = stepInterval.multipliedBy(2);
    if (writeCount > 0) {
      interval =
          Comparators.min(
              interval, sinceStep.elapsed().multipliedBy(WRITES_PER_STEP).dividedBy(writeCount));
    }
    writeCounts.clear();
    sinceStep.reset().start();
    stepInterval = Comparators.min(Comparators.max(interval, MIN_STEP_INTERVAL), maxInterval);
    return stepInterval;
  }

  private static boolean isWithin(Stopwatch stopwatch, Duration period) {
    return stopwatch.isRunning() && stopwatch.elapsed().compareTo(period) < 0;
  }
}
