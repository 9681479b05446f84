package io.tablelog.core.index;

import java.util.concurrent.Executor;

/** Runs the long computations of one scan, and lets its caller stop it. */
public interface ScanExecutor extends Executor {
  /** Throws if the scan's result is no longer needed. Called for each evaluated file. */
  default void checkCancellation() {}

  /** Throws if the scan may not read a large part of the index. Called before the first read. */
  default void checkWideScan() {}
}
