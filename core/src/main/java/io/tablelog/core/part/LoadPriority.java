package io.tablelog.core.part;

/** The order in which waiting part downloads start. */
public enum LoadPriority {
  /** A commit or a narrow plan waits for the part. */
  INTERACTIVE,
  /** The part is one of many: for a wide plan, a merge or a preload. */
  BULK
}
