package io.tablelog.cli.demo;

import com.google.common.collect.Iterables;
import io.tablelog.cli.demo.DemoHistory.GroupSummary;
import io.tablelog.cli.demo.DemoHistory.Observation;
import io.tablelog.client.Catalog;
import io.tablelog.client.Committed;
import io.tablelog.client.Table;
import io.tablelog.client.VersionUnavailableException;
import io.tablelog.core.cleanup.CleanupOptions;
import io.tablelog.core.cleanup.CleanupResult;
import io.tablelog.core.log.LogFile;
import io.tablelog.data.DataEngine;
import io.tablelog.data.query.QueryResult;
import io.tablelog.jobs.Job;
import io.tablelog.jobs.JobResult;
import io.tablelog.jobs.compaction.CompactionOptions;
import io.tablelog.storage.ObjectNotFoundException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** One client in the demo's own process, with the jobs that it can run. */
final class TableJobs implements AutoCloseable {
  /** Short enough that cleanup deletes files during the demo. */
  static final Duration RETENTION = Duration.ofSeconds(15);

  private static final String DASHBOARD_SQL =
      "SELECT id // %d, count(*), count(DISTINCT id), sum(score)::bigint FROM %s GROUP BY 1"
          .formatted(DemoBatch.GROUP_SIZE, DemoBatch.TABLE_NAME);

  private final Catalog catalog;
  private final DataEngine engine;
  private final DemoHistory history;

  TableJobs(Map<String, String> environment, DemoHistory history) {
    this.catalog = StreamWriter.openCatalog(environment);
    this.engine = DataEngine.builder().setEnvironment(environment).setThreadCount(2).build();
    this.history = history;
  }

  Table loadTable() {
    return catalog.loadTable(DemoBatch.TABLE_NAME);
  }

  JobResult createTable(DemoBatch backfill) {
    Table table = catalog.createTable(DemoBatch.TABLE_NAME, DemoBatch.DEFINITION);
    return commitJob(engine.appendRows(table, backfill.createSource()), backfill);
  }

  /** Commits a batch of a merge, delete or upsert job. */
  JobResult runStatement(DemoBatch batch) {
    return commitJob(
        switch (batch.getKind()) {
          case DELETE ->
              engine.deleteRows(loadTable(), "id = " + Iterables.getOnlyElement(batch.listIds()));
          case UPSERT -> engine.upsertRows(loadTable(), batch.createSource());
          default -> engine.mergeRows(loadTable(), batch.createSource(), List.of("id"));
        },
        batch);
  }

  /** Returns the number of files that the compaction replaced. */
  long compactTable() {
    return engine
        .createCompactor(loadTable(), CompactionOptions.DEFAULT)
        .runPass()
        .removed()
        .fileCount();
  }

  CleanupResult cleanUpTable() {
    return loadTable().runCleanup(CleanupOptions.DEFAULT.withRetention(RETENTION));
  }

  /** Returns the address of the server that wrote the newest log object which names one. */
  String findCommittingServer() {
    Table table = loadTable();
    String address = "";
    for (long sequence = table.getSnapshot().getLogSequence();
        address.isEmpty() && sequence > 0;
        sequence--) {
      byte[] bytes =
          table.getObjectStore().getObject(LogFile.getKey(sequence)).join().orElseThrow().bytes();
      address = LogFile.decodeBytes(sequence, bytes).body().getWriterAddress();
    }
    return address;
  }

  void refreshDashboard() {
    long minimumVersion = history.findHighestVersion();
    long startNanos = System.nanoTime();
    try (QueryResult result = engine.runQuery(catalog, DASHBOARD_SQL)) {
      Map<Long, GroupSummary> groups = new HashMap<>();
      for (List<?> row : result) {
        long[] values = row.stream().mapToLong(value -> ((Number) value).longValue()).toArray();
        groups.put(values[0], new GroupSummary(values[1], values[2], values[3]));
      }
      history.addObservation(
          new Observation(minimumVersion, result.getScans().get(0).version(), groups));
    } catch (ObjectNotFoundException | VersionUnavailableException e) {
      // On an overloaded machine, a query may outlast the retention period and lose its files.
      if (System.nanoTime() - startNanos < RETENTION.toNanos()) {
        throw e;
      }
    }
  }

  List<List<Object>> readAllRows() {
    return engine.runQuery(catalog, "SELECT * FROM " + DemoBatch.TABLE_NAME).readAllRows();
  }

  @Override
  public void close() {
    engine.close();
    catalog.close();
  }

  private JobResult commitJob(Job job, DemoBatch batch) {
    JobResult result = job.commitBatch(batch.toBatchId());
    history.addAcknowledgement(batch, new Committed(result.version(), result.duplicate()));
    return result;
  }
}
