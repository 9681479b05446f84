package io.tablelog.flink;

import org.apache.flink.runtime.execution.SuppressRestartsException;
import org.jspecify.annotations.Nullable;

/** Failures that end the job without a restart, which would only fail in the same way. */
final class JobFailures {
  private JobFailures() {}

  static RuntimeException createPermanentFailure(String message) {
    return createPermanentFailure(message, null);
  }

  static RuntimeException createPermanentFailure(String message, @Nullable Throwable cause) {
    return new SuppressRestartsException(new IllegalStateException(message, cause));
  }
}
