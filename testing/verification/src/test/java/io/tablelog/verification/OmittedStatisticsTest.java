package io.tablelog.verification;

import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.client.AsyncTransaction;
import io.tablelog.client.CommitConflictException;
import io.tablelog.client.Snapshot;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Removals by tag omit the statistics of the id, on which other transactions filter. */
class OmittedStatisticsTest extends ScenarioTest {
  private static final RowFilter OTHER_IDS = RowFilter.matchIds(100, 110);
  private static final RewriteJob.Plan SUMMARY =
      RewriteJob.Plan.createSummary(OTHER_IDS, 1, "summary");

  @Test
  void refusesOnEveryCommitterOnceTheStatisticsHaveExpired() {
    appendWithStatistics("a");
    CheckedTable table = openTable();
    Snapshot snapshot = loop.awaitResult(table.table.getSnapshot(Duration.ZERO));
    deleteRows("a");
    RewriteJob job =
        new RewriteJob(
            cluster, table, SUMMARY, loop.awaitResult(table.table.beginTransaction(snapshot)));
    loop.awaitResult(job.computeOutputs());
    loop.awaitResult(job.transaction.checkConflicts());
    loop.advanceTime(Duration.ofSeconds(10));
    runCleanup(NO_RETENTION);
    assertThat(model.protection.getOldestRetainedVersion()).isEqualTo(3);

    // This committer still has the statistics, but one that loads a later checkpoint would not.
    assertFailure(job.commitBatch(createBatchId(), 0), CommitConflictException.class);
    assertFailure(job.transaction.checkConflicts(), CommitConflictException.class);
    loop.awaitResult(job.advanceReadVersion());
    assertThat(loop.awaitResult(job.commitBatch(createBatchId(), 0)).version()).isEqualTo(4);
  }

  @Test
  void commitsWhileEveryLogObjectHasAnUnrelatedRemoval() {
    cluster.checkpointObjectCount = 10_000;
    cluster.startServer("server");
    storage.baseLatency = request -> Duration.ofMillis(25);
    CheckedTable table = openTable();
    List<RewriteJob> deletions = new ArrayList<>();
    for (int index = 0; index < 60; index++) {
      appendWithStatistics("t" + index);
      deletions.add(
          prepareRewrite(table, RewriteJob.Plan.createDeletion(RowFilter.matchTag("t" + index))));
    }
    RewriteJob summary = prepareRewrite(table, SUMMARY);
    long startVersion = model.getHead().number();
    for (int index = 0; index < deletions.size(); index++) {
      RewriteJob deletion = deletions.get(index);
      loop.scheduleTask(
          Duration.ofMillis(25L * index),
          () -> {
            var unused = deletion.commitBatch(createBatchId(), 0);
          });
    }
    loop.advanceTime(Duration.ofMillis(100));

    assertThat(loop.awaitResult(summary.commitBatch(createBatchId(), 0)).version())
        .isLessThan(startVersion + 20);
    loop.advanceTime(Duration.ofSeconds(5));
    assertThat(model.getHead().number()).isEqualTo(startVersion + 61);
  }

  @Test
  void delaysARemovalOnlyForAReservationThatMatchesItsStatistics() {
    appendWithStatistics("a");
    appendWithStatistics("b");
    AsyncTransaction holder = loop.awaitResult(openTable().table.beginTransaction());
    Duration duration = Duration.ofSeconds(30);

    loop.awaitResult(holder.reserveRows(OTHER_IDS.predicate(), duration));
    assertThat(measureDeletion("a")).isLessThan(duration.dividedBy(2));
    loop.awaitResult(holder.reserveRows(RowFilter.matchIds(1, 1).predicate(), duration));
    assertThat(measureDeletion("b")).isGreaterThan(duration.dividedBy(2));
  }

  private Duration measureDeletion(String tag) {
    long startNanos = loop.getNanoTime();
    deleteRows(tag);
    return Duration.ofNanos(loop.getNanoTime() - startNanos);
  }

  /** Discards the files that the checked table writes without statistics. */
  private void appendWithStatistics(String tag) {
    CheckedTable writer = openTable();
    CheckedTable.PreparedAppend append;
    do {
      append = loop.awaitResult(writer.prepareAppend(createRows(tag)));
    } while (OTHER_IDS
        .predicate()
        .bindToSchema(Row.DEFINITION.getSchema())
        .mayMatch(append.files().get(0)));
    loop.awaitResult(append.commitBatch(createBatchId()));
  }
}
