package io.tablelog.jobs.feed;

import java.util.Locale;

/** What a commit did to a row of the change feed. */
public enum ChangeType {
  INSERT,
  DELETE,
  /** The values of an updated row before the commit. */
  UPDATE_PREIMAGE,
  /** The values of an updated row after the commit. */
  UPDATE_POSTIMAGE;

  private final String label = name().toLowerCase(Locale.ROOT);

  /** Returns the value of the column {@code _change_type}. */
  public String getLabel() {
    return label;
  }

  /** Returns whether the commit added these values to the table. Otherwise it removed them. */
  public boolean isAddition() {
    return this == INSERT || this == UPDATE_POSTIMAGE;
  }
}
