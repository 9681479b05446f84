package io.tablelog.jobs;

/** Receives the progress of long jobs. It may be called from any thread, and must not block. */
@FunctionalInterface
public interface ProgressListener {
  ProgressListener NONE = (phase, completedCount, totalCount) -> {};

  /** Reports that {@code completedCount} of {@code totalCount} units of {@code phase} are done. */
  void reportProgress(String phase, long completedCount, long totalCount);
}
