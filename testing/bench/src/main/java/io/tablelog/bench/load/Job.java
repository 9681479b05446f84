package io.tablelog.bench.load;

import io.tablelog.bench.driver.SystemUnderTest;
import java.util.concurrent.CompletableFuture;

/** Prepares the attempts of one writer or merge. Methods run on the client's event loop. */
interface Job {
  /**
   * Reads, and writes the files of an attempt. The future completes when the attempt may commit.
   *
   * @param isFirstAttempt false if earlier work on this batch was lost or refused
   */
  CompletableFuture<OpenAttempt> prepareAttempt(
      ClientProcess process, Batch batch, boolean isFirstAttempt);

  /** Returns whether a batch may be prepared while the previous one is in flight. */
  boolean preparesAhead();

  int getMaxAttempts();

  SystemUnderTest.ClientRole getRole();
}
