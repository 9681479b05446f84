package io.tablelog.core.cleanup;

import java.time.Instant;

/** This process's clock disagrees with the store's, so cleanup cannot tell what has expired. */
public final class ClockSkewException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  ClockSkewException(Instant localTime, Instant storeTime) {
    super(
        "Cleanup stopped because localTime=%s differs from storeTime=%s; correct the wrong clock"
            .formatted(localTime, storeTime));
  }
}
