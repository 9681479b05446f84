package io.tablelog.bench.peers;

import static com.google.common.base.Preconditions.checkArgument;

import io.tablelog.bench.driver.SystemProvider;
import io.tablelog.bench.workload.PlanKind;
import io.tablelog.bench.workload.TableGroup;
import io.tablelog.bench.workload.Workload;

/** The peers run blind appends without deduplication, and plans of the head. */
abstract class PeerProvider implements SystemProvider {
  @Override
  public boolean usesTableServers() {
    return false;
  }

  @Override
  public void checkSupported(Workload workload) {
    checkArgument(workload.faults().isEmpty(), "The %s driver supports no faults", getName());
    for (TableGroup table : workload.tables()) {
      checkArgument(
          table.columnCount() == TableGroup.BASE_COLUMN_COUNT,
          "The %s driver does not support column_count=%s",
          getName(),
          table.columnCount());
      checkArgument(
          table.merges().isEmpty()
              && table.writers().stream()
                  .allMatch(group -> group.rerunRatio() == 0 && !group.readSet().includesScan())
              && table.dashboards().stream()
                  .noneMatch(group -> group.predicateMix().containsKey(PlanKind.TIME_TRAVEL)),
          "The %s driver supports no merges, reruns, read sets or time travel",
          getName());
    }
  }
}
