package io.tablelog.enginebench;

import io.tablelog.enginebench.check.Commit;
import io.tablelog.enginebench.check.RowDigest;
import io.tablelog.enginebench.check.SerialExecution;
import io.tablelog.enginebench.spark.PeerFormat;
import io.tablelog.enginebench.spark.SparkTable;
import io.tablelog.enginebench.workload.Deployment;
import io.tablelog.enginebench.workload.Settings;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.spark.sql.SparkSession;

/** Reads the table after a run. Each machine reads a range of days. */
record TableChecker(
    Archive archive,
    Deployment deployment,
    MachineGroup machines,
    Settings settings,
    SparkTable table) {
  private static final String DIGEST = "digest";

  void publishDigest() throws IOException {
    machines.publishValue(DIGEST, readDigest());
  }

  /** Executes the history while all machines read their rows. */
  TableContents readContents() throws IOException, InterruptedException {
    CompletableFuture<RowDigest> ownDigest =
        CompletableFuture.supplyAsync(this::readDigest, task -> new Thread(task).start());
    List<Commit> history =
        table.format() instanceof PeerFormat peer
            ? peer.readHistory(table.session().newSession(), table.getFullName())
            : archive.readHistory(deployment);
    SerialExecution execution = SerialExecution.executeHistory(settings.listJobs(), history);
    machines.publishValue(DIGEST, ownDigest.join());
    RowDigest digest =
        machines.gatherValues(DIGEST, RowDigest.class).stream()
            .reduce(RowDigest.EMPTY, RowDigest::addDigest);
    long coldRowCount =
        settings.layout().coldFileCount() == 0
            ? 0
            : archive.readTotals(deployment).rowCount() - digest.rowCount();
    return new TableContents(history, execution, digest, coldRowCount);
  }

  private RowDigest readDigest() {
    SparkSession reader = table.session().newSession();
    String filter = formatFilter(settings, machines.getIndex(), machines.getCount());
    return RowDigest.readDigest(reader.table(table.getFullName()).where(filter));
  }

  /** The machines' filters are disjoint, and together exclude only the days of cold files. */
  static String formatFilter(Settings settings, int machineIndex, int machineCount) {
    long firstDay = (long) settings.dayCount() * machineIndex / machineCount;
    long endDay = settings.dayCount() * (machineIndex + 1L) / machineCount;
    String lowerBound =
        machineIndex == 0 && settings.layout().coldFileCount() == 0 ? "TRUE" : "day >= " + firstDay;
    return machineIndex == machineCount - 1
        ? lowerBound + " OR day IS NULL"
        : lowerBound + " AND day < " + endDay;
  }
}
