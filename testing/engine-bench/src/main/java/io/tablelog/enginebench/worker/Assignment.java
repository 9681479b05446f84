package io.tablelog.enginebench.worker;

import io.tablelog.enginebench.workload.Deployment;
import io.tablelog.enginebench.workload.Job;
import io.tablelog.enginebench.workload.Settings;
import java.io.Serializable;
import java.util.List;
import java.util.function.Consumer;

/** The work of one process. */
public interface Assignment extends Serializable {
  /** Starts the engine and connects to the table. Each returned task gets its own thread. */
  List<Consumer<Recorder>> prepareTasks() throws Exception;

  default int getHeapGibibytes() {
    return 4;
  }

  /** Only the worker loads the client's classes, so the caller does not need them. */
  static Assignment ofJavaWriters(Deployment deployment, List<Job> jobs) {
    return new Assignment() {
      @Override
      public List<Consumer<Recorder>> prepareTasks() throws Exception {
        return new JavaWriters(deployment, jobs).prepareTasks();
      }

      /** A sequencer caches keys in a quarter of its heap. */
      @Override
      public int getHeapGibibytes() {
        return jobs.get(0).kind() == Job.Kind.UPSERT ? 16 : Assignment.super.getHeapGibibytes();
      }
    };
  }

  /** Like {@link #ofJavaWriters}. The worker is ready when it has created the tables. */
  static Assignment ofOtherTables(Deployment deployment, int tableCount, int activeCount) {
    return () -> new OtherTables(deployment, tableCount, activeCount).prepareTasks();
  }

  /** Like {@link #ofJavaWriters}. The worker is ready when it has loaded the table. */
  static Assignment ofDayLoader(
      Deployment deployment, Settings settings, int machineIndex, int machineCount) {
    return () -> new DayLoader(deployment, settings, machineIndex, machineCount).loadDays();
  }

  /** Like {@link #ofDayLoader}, for the cold files. */
  static Assignment ofColdFileLoader(
      Deployment deployment, int fileCount, int machineIndex, int machineCount) {
    return () -> new ColdFileLoader(deployment, fileCount, machineIndex, machineCount).loadFiles();
  }

  /** Like {@link #ofJavaWriters}. */
  static Assignment ofFeedConsumer(Deployment deployment, int index) {
    return () -> new FeedConsumer(deployment, index).prepareTasks();
  }

  /** Like {@link #ofJavaWriters}. */
  static Assignment ofTableProbes(Deployment deployment, Settings settings, int lookupsPerSecond) {
    return () -> new TableProbes(deployment, settings, lookupsPerSecond).prepareTasks();
  }

  /** Only the worker loads Flink's classes, so the caller does not need them. */
  static Assignment ofFlinkStreams(Deployment deployment, List<Job> jobs) {
    return () -> new FlinkStreams(deployment, jobs).prepareTasks();
  }
}
