package io.tablelog.bench.workload;

/** The kinds of scan that a dashboard plans. */
public enum PlanKind {
  /** One partition. */
  PARTITION,
  /** Thirty consecutive partitions. */
  RANGE_SCAN,
  /** One key in all partitions of the group. */
  KEY_LOOKUP,
  /** The whole table. */
  FULL_SCAN,
  /** One partition at a recent version. */
  TIME_TRAVEL
}
