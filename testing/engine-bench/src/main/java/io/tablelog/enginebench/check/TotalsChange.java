package io.tablelog.enginebench.check;

import io.tablelog.enginebench.workload.DayTotals;

/** Accumulates the totals of added rows minus those of removed rows. */
final class TotalsChange {
  private long rowCount;
  private long revisionSum;
  private long seedSum;

  void addRow(ModelRow row, int sign) {
    rowCount += sign;
    revisionSum += sign * row.revision();
    seedSum += row.firstSeed() == ModelRow.NULL_SEED ? 0 : (long) sign * row.firstSeed();
  }

  /** Returns the change since the previous call. */
  DayTotals takeChange() {
    DayTotals change = new DayTotals(rowCount, revisionSum, seedSum);
    rowCount = 0;
    revisionSum = 0;
    seedSum = 0;
    return change;
  }
}
