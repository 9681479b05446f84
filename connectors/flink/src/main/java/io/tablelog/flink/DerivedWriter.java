package io.tablelog.flink;

import io.tablelog.client.BatchId;
import io.tablelog.client.BatchReusedException;
import io.tablelog.client.CommittedBatch;
import io.tablelog.client.Table;
import io.tablelog.client.Transaction;
import io.tablelog.flink.JobFingerprints.Fingerprint;
import io.tablelog.flink.JobFingerprints.Input;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** The writer id that a job's fingerprint gives to each of its starts without state. */
record DerivedWriter(Table table, SinkSettings settings, Fingerprint fingerprint) {
  private static final String PREFIX = "flink-";
  private static final String ALIASES_SUFFIX = "-aliases";
  private static final String SAME_JOB = "The same job";
  private static final String RESTART_SOURCE_PREFIX = "flink-restart-";

  /** A writer id under which a job reads {@code partitions} of an input. */
  private record Alias(PartitionRange partitions, String writerId) {
    static Alias parseSourceId(String sourceId) {
      String[] parts = sourceId.split(" ", 3);
      return new Alias(new PartitionRange(parts[0], parts[1]), parts[2]);
    }

    String formatSourceId() {
      return String.join(" ", partitions.lowerBound(), partitions.upperBound(), writerId);
    }
  }

  private String getWriterId() {
    return PREFIX + fingerprint.hash();
  }

  /**
   * Fails the job if the table may have rows of former runs on its inputs. Otherwise an empty batch
   * after theirs makes their state outdated, and gives this run a predecessor that no restore has
   * undone.
   */
  SinkState startWithoutState(RunId runId) {
    String writerId = getWriterId();
    String sourceId = RESTART_SOURCE_PREFIX + runId.text();
    CommittedBatch last = table.findLastBatch(writerId).orElse(null);
    long batchNumber = last == null ? 0 : last.batch().batchNumber() + 1;
    // A failover does not repeat the checks, because other writers may have added rows since.
    if (last == null || !last.batch().sourceId().equals(sourceId)) {
      List<String> relatedIds = listRelatedWriterIds();
      List<CommittedBatch> formerRuns =
          Stream.concat(
                  Stream.ofNullable(last),
                  fingerprint.inputs().stream()
                      .flatMap(
                          input ->
                              selectOtherWriterIds(
                                  input, listAliases(formatAliasWriterId(input)), relatedIds))
                      .distinct()
                      .flatMap(id -> table.findLastBatch(id).stream()))
              .toList();
      formerRuns.forEach(run -> checkRowsRemoved(run, SAME_JOB));
      List<CommittedBatch> unknownRuns = EarlierReleaseWriters.listUnregisteredWriters(table);
      unknownRuns.forEach(
          run ->
              checkRowsRemoved(
                  run, "A job that may be this one, but whose release stored no fingerprint,"));
      Set<String> endedIds = new HashSet<>();
      for (Input input : fingerprint.inputs()) {
        addAlias(
            input,
            writerId,
            aliases ->
                selectOtherWriterIds(input, aliases, relatedIds)
                    .filter(id -> !endedIds.contains(id))
                    .forEach(
                        id -> {
                          endWriter(id, sourceId);
                          endedIds.add(id);
                        }));
      }
      if (fingerprint.requiresInitialBatch()
          || !formerRuns.isEmpty()
          || !unknownRuns.isEmpty()
          || !endedIds.isEmpty()) {
        commitEmptyBatch(table, BatchId.of(writerId, batchNumber++).withSourceId(sourceId));
      }
    }
    return new SinkState(settings.tableId(), runId, BatchId.of(writerId, batchNumber), List.of());
  }

  /** Returns the writer ids of the fingerprint's related inputs, and their aliases. */
  private List<String> listRelatedWriterIds() {
    Stream<String> exactIds =
        fingerprint.relatedHashes().stream()
            .flatMap(hash -> Stream.of(PREFIX + hash, PREFIX + hash + ALIASES_SUFFIX))
            .filter(id -> table.findLastBatch(id).isPresent());
    Stream<String> listedIds =
        fingerprint.relatedPrefixes().stream()
            .flatMap(prefix -> table.listWriterIds(PREFIX + prefix).stream());
    return Stream.concat(exactIds, listedIds)
        .flatMap(
            id ->
                id.endsWith(ALIASES_SUFFIX)
                    ? listAliases(id).stream().map(Alias::writerId)
                    : Stream.of(id))
        .toList();
  }

  private Stream<String> selectOtherWriterIds(
      Input input, List<Alias> aliases, List<String> relatedIds) {
    return Stream.concat(
            aliases.stream()
                .filter(alias -> alias.partitions().overlapsRange(input.partitions()))
                .map(Alias::writerId),
            relatedIds.stream())
        .filter(id -> !id.equals(getWriterId()));
  }

  /** Takes the next batch number of {@code writerId}, whose job may still be running. */
  private void endWriter(String writerId, String sourceId) {
    Optional<CommittedBatch> last = table.findLastBatch(writerId);
    last.ifPresent(run -> checkRowsRemoved(run, SAME_JOB));
    long batchNumber = last.map(run -> run.batch().batchNumber() + 1).orElse(0L);
    commitEmptyBatch(table, BatchId.of(writerId, batchNumber).withSourceId(sourceId));
  }

  /** Records that the job reads its inputs under {@code storedWriterId}, which its state has. */
  void recordAliases(String storedWriterId) {
    fingerprint.inputs().forEach(input -> addAlias(input, storedWriterId, aliases -> {}));
  }

  /** {@code checkAliases} gets all aliases that precede the new one. */
  private void addAlias(Input input, String writerId, Consumer<List<Alias>> checkAliases) {
    Alias alias = new Alias(input.partitions(), writerId);
    while (true) {
      List<Alias> aliases = listAliases(formatAliasWriterId(input));
      try {
        checkAliases.accept(aliases);
        if (!writerId.equals(PREFIX + input.hash()) && !aliases.contains(alias)) {
          commitEmptyBatch(
              table,
              BatchId.of(formatAliasWriterId(input), aliases.size())
                  .withSourceId(alias.formatSourceId()));
        }
        return;
      } catch (BatchReusedException ignored) {
        // Another job on this input has committed since the lookup, so the loop repeats it.
      }
    }
  }

  private static String formatAliasWriterId(Input input) {
    return PREFIX + input.hash() + ALIASES_SUFFIX;
  }

  private List<Alias> listAliases(String aliasWriterId) {
    return Stream.iterate(0, index -> index + 1)
        .map(index -> table.findBatch(BatchId.of(aliasWriterId, index)))
        .takeWhile(Optional::isPresent)
        .map(alias -> Alias.parseSourceId(alias.orElseThrow().batch().sourceId()))
        .toList();
  }

  static void commitEmptyBatch(Table table, BatchId id) {
    commitEmptyBatch(table, id, "register job");
  }

  /** The lease of a transaction ends with it. That of an append stays open with the catalog. */
  static void commitEmptyBatch(Table table, BatchId id, String operation) {
    try (Transaction transaction = table.beginTransaction()) {
      transaction.setOperation(operation);
      transaction.commitBatch(id);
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
