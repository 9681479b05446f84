package io.tablelog.bench.load;

import io.tablelog.bench.history.Preload;
import io.tablelog.bench.history.TableHistory;
import io.tablelog.bench.workload.TableGroup;
import io.tablelog.bench.workload.Workload;
import java.util.ArrayList;
import java.util.List;

/** One table of a workload, before its preload. */
public record TablePlan(String name, TableGroup group, int firstGroupIndex, long seed) {
  /** Returns the tables of {@code workload}, in order. */
  public static List<TablePlan> planTables(Workload workload, String namePrefix) {
    List<TablePlan> plans = new ArrayList<>();
    int firstGroupIndex = 0;
    for (TableGroup group : workload.tables()) {
      for (int copy = 0; copy < group.count(); copy++) {
        plans.add(
            new TablePlan(
                namePrefix + "_" + plans.size(),
                group,
                firstGroupIndex,
                workload.seed() + ((long) plans.size() << 32)));
      }
      firstGroupIndex += group.listClientGroups().size();
    }
    return plans;
  }

  public LoadedTable withPreload(Preload preload) {
    return new LoadedTable(name, group, firstGroupIndex, new TableHistory(preload));
  }
}
