package io.tablelog.flink;

import com.google.common.hash.Hashing;
import io.tablelog.client.Append;
import io.tablelog.client.BatchId;
import io.tablelog.client.BatchReusedException;
import io.tablelog.client.CommittedBatch;
import io.tablelog.client.Table;
import io.tablelog.flink.JobFingerprints.Fingerprint;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;

/** The writer id that a job's fingerprint gives to each of its starts without state. */
record DerivedWriter(Table table, SinkSettings settings, Fingerprint fingerprint) {
  private static final String RESTART_SOURCE_PREFIX = "flink-restart-";

  /** Another writer id than the plain hash, under which the job has read {@code partitions}. */
  private record Alias(PartitionRange partitions, String writerId) {
    static Alias parseSourceId(String sourceId) {
      String[] parts = sourceId.split(" ", 3);
      return new Alias(new PartitionRange(parts[0], parts[1]), parts[2]);
    }

    String formatSourceId() {
      return String.join(" ", partitions.lowerBound(), partitions.upperBound(), writerId);
    }
  }

  private String getPlainWriterId() {
    return "flink-" + fingerprint.hash();
  }

  private String getWriterId() {
    PartitionRange partitions = fingerprint.partitions();
    return partitions.equals(PartitionRange.ALL)
        ? getPlainWriterId()
        : getPlainWriterId()
            + "-"
            + Hashing.murmur3_128()
                .hashUnencodedChars(partitions.lowerBound() + partitions.upperBound());
  }

  /**
   * Fails the job if the table may have rows of its former runs. Otherwise an empty batch after
   * theirs makes their state outdated, and gives this run a predecessor that no restore has undone.
   */
  SinkState startWithoutState(RunId runId) {
    String writerId = getWriterId();
    String sourceId = RESTART_SOURCE_PREFIX + runId.text();
    CommittedBatch last = table.findLastBatch(writerId).orElse(null);
    long batchNumber = last == null ? 0 : last.batch().batchNumber() + 1;
    // A failover does not repeat the checks, because other writers may have added rows since.
    if (last == null || !last.batch().sourceId().equals(sourceId)) {
      List<CommittedBatch> formerRuns =
          Stream.concat(
                  Stream.of(writerId, getPlainWriterId()),
                  listAliases().stream()
                      .filter(alias -> alias.partitions().overlapsRange(fingerprint.partitions()))
                      .map(Alias::writerId))
              .distinct()
              .flatMap(id -> table.findLastBatch(id).stream())
              .toList();
      formerRuns.forEach(run -> checkRowsRemoved(run, "The same job"));
      List<CommittedBatch> unknownRuns = EarlierReleaseWriters.listUnregisteredWriters(table);
      unknownRuns.forEach(
          run ->
              checkRowsRemoved(
                  run, "A job that may be this one, but whose release stored no fingerprint,"));
      if (!formerRuns.isEmpty() || !unknownRuns.isEmpty()) {
        commitEmptyBatch(table, BatchId.of(writerId, batchNumber++).withSourceId(sourceId));
      }
    }
    return new SinkState(settings.tableId(), runId, BatchId.of(writerId, batchNumber), List.of());
  }

  /** Records that the job writes under {@code storedWriterId}, which its state has. */
  void recordAlias(String storedWriterId) {
    if (storedWriterId.equals(getPlainWriterId())) {
      return;
    }
    Alias alias = new Alias(fingerprint.partitions(), storedWriterId);
    for (List<Alias> aliases = listAliases(); !aliases.contains(alias); aliases = listAliases()) {
      try {
        commitEmptyBatch(table, createAliasId(aliases.size()).withSourceId(alias.formatSourceId()));
      } catch (BatchReusedException ignored) {
        // Another job with this fingerprint took the number, so the loop tries the next one.
      }
    }
  }

  private BatchId createAliasId(int index) {
    return BatchId.of(getPlainWriterId() + "-aliases", index);
  }

  private List<Alias> listAliases() {
    return Stream.iterate(0, index -> index + 1)
        .map(index -> table.findBatch(createAliasId(index)))
        .takeWhile(Optional::isPresent)
        .map(alias -> Alias.parseSourceId(alias.orElseThrow().batch().sourceId()))
        .toList();
  }

  static void commitEmptyBatch(Table table, BatchId id) {
    try (Append append = table.beginAppend()) {
      append.setOperation("register job");
      append.commitBatch(id);
    }
  }

  private void checkRowsRemoved(CommittedBatch last, String jobDescription) {
    BatchId id = last.batch();
    if (table.getSnapshot().getRowCount() > 0
        && !areBatchesUndone(id.writerId(), 0, id.batchNumber())) {
      throw JobFailures.createPermanentFailure(
          ("%s has written to %s up to version %d, as writerId=%s, and a start without its state could write its input again."
                  + " Restore its latest checkpoint or savepoint; if it has finished, its rows are all there. For another job on the same"
                  + " sources, for other input, or after removing its rows, set a new writer-id (setWriterId)")
              .formatted(jobDescription, settings.connection(), last.version(), id.writerId()));
    }
  }

  /** A restore that has undone two batches has also undone those between them. */
  private boolean areBatchesUndone(String id, long firstNumber, long lastNumber) {
    CommittedBatch first = table.findBatch(BatchId.of(id, firstNumber)).orElse(null);
    CommittedBatch last = table.findBatch(BatchId.of(id, lastNumber)).orElse(null);
    if (first == null || last == null) {
      return false;
    }
    OptionalLong restore = table.findUndoingRestore(last.version());
    if (restore.isPresent() && restore.equals(table.findUndoingRestore(first.version()))) {
      return true;
    }
    long middleNumber = (firstNumber + lastNumber) / 2;
    return firstNumber == lastNumber
        ? isRestart(first)
        : (areBatchesUndone(id, middleNumber + 1, lastNumber)
            && areBatchesUndone(id, firstNumber, middleNumber));
  }

  private static boolean isRestart(CommittedBatch committed) {
    return committed.batch().sourceId().startsWith(RESTART_SOURCE_PREFIX);
  }
}
