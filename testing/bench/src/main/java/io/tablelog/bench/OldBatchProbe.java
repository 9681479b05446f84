package io.tablelog.bench;

import io.tablelog.bench.driver.PendingWrite;
import io.tablelog.bench.driver.SyntheticFile;
import io.tablelog.bench.driver.SystemUnderTest;
import io.tablelog.bench.driver.TableClient;
import io.tablelog.bench.history.BatchName;
import io.tablelog.bench.history.CommitAttempt;
import io.tablelog.bench.history.FileDigest;
import io.tablelog.bench.history.TableHistory;
import io.tablelog.bench.load.LoadedTable;
import io.tablelog.bench.load.RunClock;
import io.tablelog.bench.report.Summary;
import io.tablelog.bench.workload.KeyRange;
import io.tablelog.bench.workload.ReadSet;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;

/** Reruns a sample of the preloaded batches, one at a time, and records the answers. */
final class OldBatchProbe {
  private OldBatchProbe() {}

  static Summary rerunSampledBatches(SystemUnderTest system, LoadedTable table, RunClock clock) {
    TableClient client = system.connectClient(table.name(), SystemUnderTest.ClientRole.WRITER);
    long startNanos = clock.getNanos();
    long[] latencies =
        table.history().getPreload().sampledBatches().keySet().stream()
            .mapToLong(batch -> rerunBatch(client, batch, table.history(), clock))
            .toArray();
    return Summary.summarizeLatencies(
        Arrays.stream(latencies), (clock.getNanos() - startNanos) / 1e9);
  }

  private static long rerunBatch(
      TableClient client, BatchName batch, TableHistory history, RunClock clock) {
    PendingWrite write = client.beginAppend().join();
    SyntheticFile file =
        SyntheticFile.drawFile(new SplittableRandom(batch.batchNumber()), 0, KeyRange.DEFAULT);
    CommitAttempt attempt = new CommitAttempt(batch, ReadSet.NONE);
    attempt.addedFiles.addFile(
        FileDigest.hashPath(write.addFiles(List.of(file)).get(0)),
        file.partition(),
        file.keyMinimum());
    history.recordAttempt(attempt);
    attempt.sentNanos = clock.getNanos();
    attempt.leaseValidUntilNanos = attempt.sentNanos;
    attempt.answer = write.commitBatch(batch).join();
    attempt.answeredNanos = clock.getNanos();
    write.close();
    return attempt.answer.isAcknowledged()
        ? attempt.answeredNanos - attempt.sentNanos
        : CommitAttempt.NEVER;
  }
}
