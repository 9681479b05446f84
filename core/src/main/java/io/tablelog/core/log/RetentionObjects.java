package io.tablelog.core.log;

import io.tablelog.core.format.CleanupProgress;
import io.tablelog.core.format.LogRecord;

/** The keys of the stored retention, and the record that orders its increases with the log. */
public final class RetentionObjects {
  public static final String KEY_PREFIX = "retention_";

  /** A separate series has the servers' retentions that do not exceed the default. */
  public static final String SHORT_KEY_PREFIX = "retention_short_";

  /** Follows each increase, and makes committers check pending retention decisions again. */
  public static final LogRecord BARRIER =
      LogRecord.newBuilder().setRecordCleanup(CleanupProgress.getDefaultInstance()).build();

  private RetentionObjects() {}

  /** Returns the key of the increase that follows {@code objectCount} earlier ones. */
  public static String getSuccessorKey(String keyPrefix, int objectCount) {
    return keyPrefix + (objectCount + 1);
  }
}
