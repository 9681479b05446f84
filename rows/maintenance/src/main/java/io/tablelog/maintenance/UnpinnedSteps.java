package io.tablelog.maintenance;

import io.tablelog.client.internal.support.MissingObjects;
import java.util.function.Supplier;

/** Runs the steps of a purge, which hold no pin, because that would delay other purges. */
final class UnpinnedSteps {
  private static final int MAX_ATTEMPT_COUNT = 8;

  private UnpinnedSteps() {}

  /** Repeats {@code step}, which starts at the head, if another pass has expired what it reads. */
  static <T> T runStep(Supplier<T> step) {
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        return step.get();
      } catch (RuntimeException failure) {
        if (attemptCount == MAX_ATTEMPT_COUNT || !MissingObjects.isMissingObject(failure)) {
          throw failure;
        }
      }
    }
  }
}
