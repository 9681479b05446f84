package io.tablelog.bench.check;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The results of checking the histories of a run. Thread-safe. */
public final class Findings {
  private static final int MAX_EXAMPLES_PER_KIND = 5;

  private final Map<Violation, Long> violationCounts = new EnumMap<>(Violation.class);
  private final List<String> examples = new ArrayList<>();
  private long unjustifiedRefusalCount;
  private long garbageFileCount;
  private long deletedGarbageFileCount;

  synchronized void addViolation(Violation violation, Object detail) {
    if (violationCounts.merge(violation, 1L, Long::sum) <= MAX_EXAMPLES_PER_KIND) {
      examples.add(violation + ": " + detail);
    }
  }

  synchronized void addUnjustifiedRefusal() {
    unjustifiedRefusalCount++;
  }

  synchronized void addGarbageFile(boolean deleted) {
    garbageFileCount++;
    deletedGarbageFileCount += deleted ? 1 : 0;
  }

  public synchronized Map<Violation, Long> getViolationCounts() {
    return new EnumMap<>(violationCounts);
  }

  public synchronized long getViolationCount() {
    return violationCounts.values().stream().mapToLong(Long::longValue).sum();
  }

  /** Returns descriptions of the first violations of each kind. */
  public synchronized List<String> getExamples() {
    return List.copyOf(examples);
  }

  /** Returns the number of commits refused as conflicts although nothing conflicted with them. */
  public synchronized long getUnjustifiedRefusalCount() {
    return unjustifiedRefusalCount;
  }

  /** Returns the number of files that nothing had protected for 30 s when the run ended. */
  public synchronized long getGarbageFileCount() {
    return garbageFileCount;
  }

  /** Returns the deleted share of the garbage files, or null if there are none. */
  public synchronized @Nullable Double getDeletedRatio() {
    return garbageFileCount == 0 ? null : (double) deletedGarbageFileCount / garbageFileCount;
  }
}
