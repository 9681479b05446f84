package io.tablelog.planner.engine;

/** What a statement does with one target row. */
public enum Action {
  /** No clause applies. */
  NONE,
  DELETE,
  UPDATE
}
