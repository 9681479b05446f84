package io.tablelog.enginebench.workload;

import java.io.Serializable;

/** A dashboard query's answer. Seeds are pseudorandom, so it identifies a state of the day. */
public record DayTotals(long rowCount, long revisionSum, long seedSum) implements Serializable {
  public static final DayTotals EMPTY = new DayTotals(0, 0, 0);

  public DayTotals addTotals(DayTotals other) {
    return new DayTotals(
        rowCount + other.rowCount, revisionSum + other.revisionSum, seedSum + other.seedSum);
  }

  /** Returns the query for the totals of the hot day. */
  public static String formatQuery(String table) {
    return "SELECT count(*), sum(revision), sum(seed) FROM %s WHERE day = %d"
        .formatted(table, StreamLoad.HOT_DAY);
  }
}
