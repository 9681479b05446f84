package io.tablelog.core.part;

import org.jspecify.annotations.Nullable;

/** The store confirmed that a part is absent, or returned other bytes than its reference names. */
public final class DamagedPartException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final String key;

  public DamagedPartException(String key, String reason) {
    this(key, reason, null);
  }

  public DamagedPartException(String key, String reason, @Nullable Throwable cause) {
    super(
        "Part "
            + key
            + " is damaged: "
            + reason
            + (key.startsWith(PartStore.BASELINE_PREFIX)
                ? "; `tablelog repair` rebuilds the baseline"
                : ""),
        cause);
    this.key = key;
  }

  /** Returns the part's key, relative to the table root. */
  public String getKey() {
    return key;
  }
}
