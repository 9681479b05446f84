package io.tablelog.promisecheck.fault;

import java.io.IOException;

/** A fault that {@code action} injects, holds for a time, and ends. */
record Fault(String name, Action action) {
  /** The steps of a fault. */
  @FunctionalInterface
  interface Action {
    /** Injects the fault at the process with {@code targetIndex}, for {@code durationMillis}. */
    void injectFault(int targetIndex, long durationMillis) throws IOException, InterruptedException;
  }
}
