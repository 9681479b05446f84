package io.tablelog.flink.connection;

import org.apache.flink.runtime.execution.SuppressRestartsException;
import org.jspecify.annotations.Nullable;

/** Failures that end the job without a restart, which would only fail in the same way. */
public final class JobFailures {
  private JobFailures() {}

  public static RuntimeException createPermanentFailure(String message) {
    return createPermanentFailure(message, null);
  }

  public static RuntimeException createPermanentFailure(String message, @Nullable Throwable cause) {
    return new SuppressRestartsException(new IllegalStateException(message, cause));
  }
}
