package io.tablelog.enginebench.workload;

/** What the large merges have in common. */
public enum MergeOverlap {
  /** Each has its own days. */
  NONE,
  /** All change every day, and each has its own keys. */
  FILES,
  /** All change every day, and two of them have the same keys one time in four. */
  KEYS
}
