package io.tablelog.promisecheck.check;

import static io.tablelog.promisecheck.check.ExampleHistory.APPEND_A;
import static io.tablelog.promisecheck.check.ExampleHistory.APPEND_B;
import static io.tablelog.promisecheck.check.ExampleHistory.BATCH_A;
import static io.tablelog.promisecheck.check.ExampleHistory.BATCH_B;
import static io.tablelog.promisecheck.check.ExampleHistory.FILE_A;
import static io.tablelog.promisecheck.check.ExampleHistory.FILE_B;
import static io.tablelog.promisecheck.check.ExampleHistory.FILE_C;
import static io.tablelog.promisecheck.check.ExampleHistory.FILE_D;
import static io.tablelog.promisecheck.check.ExampleHistory.MERGE;
import static io.tablelog.promisecheck.check.ExampleHistory.ROW_A;
import static io.tablelog.promisecheck.check.ExampleHistory.ROW_B;
import static io.tablelog.promisecheck.check.ExampleHistory.ROW_C;
import static io.tablelog.promisecheck.check.ExampleHistory.ROW_D;
import static io.tablelog.promisecheck.check.ExampleHistory.createAppend;
import static io.tablelog.promisecheck.check.ExampleHistory.createPlan;
import static io.tablelog.promisecheck.check.ExampleHistory.createQuery;
import static io.tablelog.promisecheck.check.ExampleHistory.createReadSet;
import static io.tablelog.promisecheck.check.ExampleHistory.createResult;
import static io.tablelog.promisecheck.check.ExampleHistory.toNanos;
import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.promisecheck.history.Batch;
import io.tablelog.promisecheck.history.FileRef;
import io.tablelog.promisecheck.history.LogEntry;
import io.tablelog.promisecheck.history.Outcome;
import io.tablelog.promisecheck.history.Request.CommitFiles;
import io.tablelog.promisecheck.history.Request.FindBatch;
import io.tablelog.promisecheck.history.Request.Merge;
import io.tablelog.promisecheck.history.Request.ReadChanges;
import io.tablelog.promisecheck.history.Request.ReadMode;
import io.tablelog.promisecheck.history.Request.ReadSet;
import io.tablelog.promisecheck.history.Request.Restore;
import io.tablelog.promisecheck.history.Request.RunTask;
import io.tablelog.promisecheck.history.Request.Task;
import io.tablelog.promisecheck.history.Response;
import io.tablelog.promisecheck.history.Row;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestFactory;

class HistoryCheckerTest {
  private record Anomaly(String name, Rule expectedRule, Consumer<ExampleHistory> change) {}

  private static final Batch NEW_BATCH = new Batch("job", 9, "");
  private static final FileRef NEW_FILE = new FileRef(0, "data/new");
  private static final FileRef MASKED_FILE = new FileRef(0, FILE_C.path(), "data/vector", 2);
  private static final CommitFiles NEW_APPEND = createAppend(NEW_BATCH, NEW_FILE, ROW_A);
  private static final List<Anomaly> ANOMALIES =
      List.of(
          new Anomaly("a hole in the log", Rule.VALID_LOG, history -> history.log.remove(2)),
          new Anomaly(
              "a file that is removed twice",
              Rule.VALID_LOG,
              history -> {
                history.deletionNanos.put(FILE_A.path(), toNanos(80));
                history.addCommit(70, new Merge(NEW_BATCH, List.of()), List.of(), List.of(FILE_A));
              }),
          new Anomaly(
              "a path that is added twice",
              Rule.VALID_LOG,
              history ->
                  history.log.add(
                      new LogEntry(
                          7, LogEntry.Kind.COMPACTION, NEW_BATCH, List.of(FILE_C), List.of()))),
          new Anomaly(
              "a deletion vector that shrinks",
              Rule.VALID_LOG,
              history -> {
                history.dataKeys.add(MASKED_FILE.vectorPath());
                addVector(history);
                history.addCommit(
                    71,
                    new Merge(new Batch("job", 10, ""), List.of()),
                    List.of(new FileRef(0, FILE_C.path(), MASKED_FILE.vectorPath(), 1)),
                    List.of(MASKED_FILE));
              }),
          new Anomaly(
              "positions that are added to a stale vector",
              Rule.VALID_LOG,
              history -> {
                addPart(history, "data/stale");
                history.dataKeys.addAll(List.of("data/stale", "data/part"));
                history.deletionNanos.put(MASKED_FILE.vectorPath(), toNanos(80));
              }),
          new Anomaly(
              "a lost earlier part of a vector",
              Rule.RETAINED_FILE,
              history -> {
                addPart(history, MASKED_FILE.vectorPath());
                history.dataKeys.add("data/part");
                history.deletionNanos.put(MASKED_FILE.vectorPath(), toNanos(80));
              }),
          new Anomaly("a lost deletion vector", Rule.RETAINED_FILE, HistoryCheckerTest::addVector),
          new Anomaly(
              "a file that is deleted with its old vector",
              Rule.RETAINED_FILE,
              history -> {
                addVector(history);
                history.dataKeys.add(MASKED_FILE.vectorPath());
                history.deletionNanos.put(FILE_C.path(), toNanos(80));
              }),
          new Anomaly(
              "a shared Puffin object that is deleted with one of its files",
              Rule.RETAINED_FILE,
              history -> {
                FileRef sibling = new FileRef(1, FILE_B.path(), MASKED_FILE.vectorPath(), 1);
                history.addCommit(
                    70,
                    new Merge(NEW_BATCH, List.of()),
                    List.of(MASKED_FILE, sibling),
                    List.of(FILE_C, FILE_B));
                history.addCommit(
                    71,
                    new Merge(new Batch("job", 10, ""), List.of()),
                    List.of(),
                    List.of(sibling));
                history.dataKeys.remove(FILE_B.path());
                sibling.listPaths().forEach(path -> history.deletionNanos.put(path, toNanos(80)));
              }),
          new Anomaly(
              "a deleted log object",
              Rule.VALID_LOG,
              history -> history.deletionNanos.put("log/1", toNanos(70))),
          new Anomaly(
              "a lost commit",
              Rule.ACKNOWLEDGED_COMMIT,
              history -> history.addCall(70, NEW_APPEND, Response.createCommitted(7, false))),
          new Anomaly(
              "a retry with another version",
              Rule.ACKNOWLEDGED_COMMIT,
              history -> history.addCall(70, APPEND_A, Response.createCommitted(3, true))),
          new Anomaly(
              "a late batch that is taken for a duplicate",
              Rule.ACKNOWLEDGED_COMMIT,
              history ->
                  history.addCall(
                      70,
                      createAppend(new Batch("stream", 5, ""), NEW_FILE, ROW_A),
                      Response.createCommitted(2, true))),
          new Anomaly(
              "a commit that nobody sent",
              Rule.REQUESTED_COMMIT,
              history ->
                  history.log.add(
                      new LogEntry(7, LogEntry.Kind.WRITE, NEW_BATCH, List.of(), List.of()))),
          new Anomaly(
              "a commit without its removals",
              Rule.ATOMIC_COMMIT,
              history -> {
                history.dataKeys.add(NEW_FILE.path());
                history.addCommit(
                    70,
                    new CommitFiles(
                        NEW_BATCH, NEW_FILE, List.of(ROW_A), List.of(FILE_C), List.of(ROW_C), null),
                    List.of(NEW_FILE),
                    List.of());
              }),
          new Anomaly(
              "a refused request that lands",
              Rule.FINAL_REFUSAL,
              history -> history.addFailure(19, APPEND_B, Outcome.LEASE_CLOSED)),
          new Anomaly(
              "a commit before an earlier one",
              Rule.COMMIT_ORDER,
              history -> {
                history.addCommit(71, new Merge(NEW_BATCH, List.of()), List.of(), List.of());
                history.addCommit(
                    70, new Merge(new Batch("job", 10, ""), List.of()), List.of(), List.of());
              }),
          new Anomaly(
              "a plan that mixes two versions",
              Rule.SNAPSHOT_FILES,
              history ->
                  history.addCall(
                      70, createPlan(ReadMode.LINEARIZABLE, 0), createResult(6, FILE_C, FILE_D))),
          new Anomaly(
              "a plan of an uncommitted version",
              Rule.SNAPSHOT_FILES,
              history ->
                  history.addCall(
                      70, createPlan(ReadMode.LINEARIZABLE, 0), createResult(7, FILE_B, FILE_C))),
          new Anomaly(
              "a doubled row",
              Rule.SNAPSHOT_ROWS,
              history -> history.addCall(70, createQuery(), createResult(6, ROW_B, ROW_C, ROW_C))),
          new Anomaly(
              "a merge that inserts instead of updating",
              Rule.SNAPSHOT_ROWS,
              history -> history.addCall(41, createQuery(), createResult(5, ROW_B, ROW_C, ROW_D))),
          new Anomaly(
              "a read from a stale server",
              Rule.LINEARIZABLE_READ,
              history ->
                  history.addCall(
                      "other",
                      42.5,
                      createPlan(ReadMode.LINEARIZABLE, 0),
                      createResult(5, FILE_C, FILE_D))),
          new Anomaly(
              "a read beyond its staleness",
              Rule.BOUNDED_STALENESS,
              history ->
                  history.addCall(
                      "other",
                      43.5,
                      createPlan(ReadMode.STALE, 0),
                      createResult(5, FILE_C, FILE_D))),
          new Anomaly(
              "a stale read before the handle's own commit",
              Rule.MONOTONIC_READ,
              history ->
                  history.addCall(
                      42.5, createPlan(ReadMode.STALE, 0), createResult(5, FILE_C, FILE_D))),
          new Anomaly(
              "time travel to another version",
              Rule.TIME_TRAVEL,
              history ->
                  history.addCall(
                      43, createPlan(ReadMode.TIME_TRAVEL, 4), createResult(5, FILE_C, FILE_D))),
          new Anomaly(
              "a feed that skips a commit",
              Rule.CHANGE_FEED,
              history ->
                  history.addCall(
                      70,
                      new ReadChanges(1, 6, 0),
                      Response.createResult(
                          0, LogEntry.computeFeedDigest(List.of(history.log.get(3)))))),
          new Anomaly(
              "a feed that expires",
              Rule.CHANGE_FEED,
              history ->
                  history.addFailure(70, new ReadChanges(1, 6, 0), Outcome.VERSION_UNAVAILABLE)),
          new Anomaly(
              "a batch that commits twice",
              Rule.UNIQUE_BATCH,
              history ->
                  history.log.add(
                      new LogEntry(7, LogEntry.Kind.ALTER, MERGE.batch(), List.of(), List.of()))),
          new Anomaly(
              "a rerun that is not flagged",
              Rule.DUPLICATE_FLAG,
              history ->
                  history.addCall(
                      70,
                      createAppend(BATCH_B, NEW_FILE, ROW_A),
                      Response.createCommitted(3, false))),
          new Anomaly(
              "another source id that is taken for a retry",
              Rule.SOURCE_ID,
              history ->
                  history.addCall(
                      70,
                      createAppend(new Batch("stream", 7, "other"), NEW_FILE, ROW_A),
                      Response.createCommitted(2, true))),
          new Anomaly(
              "a retry that is taken for another source id",
              Rule.SOURCE_ID,
              history ->
                  history.addCall(
                      70,
                      createAppend(BATCH_A, NEW_FILE, ROW_A),
                      Response.createFailure(Outcome.SOURCE_ID_MISMATCH, 2, ""))),
          new Anomaly(
              "a forgotten batch",
              Rule.BATCH_LOOKUP,
              history -> history.addCall(70, new FindBatch(BATCH_A), createResult(0))),
          new Anomaly(
              "a lost update",
              Rule.SERIALIZABLE_READ,
              history -> {
                history.deletionNanos.put(FILE_A.path(), toNanos(80));
                commitTransaction(history, 0, createReadSet(2, 0, List.of(ROW_A), 15));
              }),
          new Anomaly(
              "a phantom",
              Rule.SERIALIZABLE_READ,
              history -> {
                history.deletionNanos.put(FILE_A.path(), toNanos(80));
                commitTransaction(history, 1, createReadSet(2, 1, List.of(), 15));
              }),
          new Anomaly(
              "write skew",
              Rule.SERIALIZABLE_READ,
              history -> {
                commitTransaction(history, 2, createReadSet(6, 3, List.of(), 65));
                commitTransaction(history, 3, createReadSet(6, 2, List.of(), 65));
              }),
          new Anomaly(
              "a blind append that conflicts",
              Rule.JUSTIFIED_CONFLICT,
              history -> history.addFailure(70, NEW_APPEND, Outcome.CONFLICT)),
          new Anomaly(
              "a conflict with another partition",
              Rule.JUSTIFIED_CONFLICT,
              history ->
                  history.addFailure(
                      70,
                      createTransaction(0, createReadSet(4, 0, List.of(ROW_C), 35)),
                      Outcome.CONFLICT)),
          new Anomaly(
              "a restore that changes nothing",
              Rule.RESTORED_FILES,
              history -> history.addCommit(70, new Restore(NEW_BATCH, 5), List.of(), List.of())),
          new Anomaly(
              "a deleted live file",
              Rule.RETAINED_FILE,
              history -> history.deletionNanos.put(FILE_C.path(), toNanos(70))),
          new Anomaly(
              "a deleted restored file",
              Rule.RETAINED_FILE,
              history -> history.deletionNanos.put(FILE_B.path(), toNanos(70))),
          new Anomaly(
              "a deletion within the retention",
              Rule.RETAINED_FILE,
              history -> history.deletionNanos.put(FILE_D.path(), toNanos(46))),
          new Anomaly(
              "a file that the store lost",
              Rule.RETAINED_FILE,
              history -> history.dataKeys.remove(FILE_C.path())),
          new Anomaly(
              "a version that expires early",
              Rule.RETAINED_VERSION,
              history ->
                  history.addFailure(
                      46, createPlan(ReadMode.TIME_TRAVEL, 5), Outcome.VERSION_UNAVAILABLE)),
          new Anomaly(
              "a deletion under an open transaction",
              Rule.PINNED_FILE,
              history -> commitTransaction(history, 2, createReadSet(5, 2, List.of(), 41))),
          new Anomaly(
              "a lease that closes early",
              Rule.LEASE_TIMEOUT,
              history ->
                  history.addFailure(
                      70,
                      createTransaction(2, createReadSet(6, 2, List.of(), 68)),
                      Outcome.LEASE_CLOSED)),
          new Anomaly(
              "a head that is unavailable",
              Rule.RETAINED_VERSION,
              history -> history.addFailure(70, createQuery(), Outcome.FILE_MISSING)),
          new Anomaly(
              "an append that a new column refuses",
              Rule.JUSTIFIED_CONFLICT,
              history -> history.addFailure(70, NEW_APPEND, Outcome.SCHEMA_CHANGED)),
          new Anomaly(
              "a file that a new transaction cannot read",
              Rule.PINNED_FILE,
              history -> history.addFailure(70, new RunTask(Task.PREPARE), Outcome.FILE_MISSING)),
          new Anomaly(
              "an orphan that stays",
              Rule.NO_GARBAGE,
              history -> history.dataKeys.add(NEW_FILE.path())),
          new Anomaly(
              "a redacted feed that erases the partition of a live file",
              Rule.REDACTED_FEED,
              history ->
                  history.addRedactedFeed(new ReadChanges(3, 4, 0), Set.of(FILE_A, FILE_C), 4)),
          new Anomaly(
              "a redacted feed that prunes by an erased partition",
              Rule.REDACTED_FEED,
              history -> history.addRedactedFeed(new ReadChanges(1, 4, 0), Set.of(FILE_A), 4)),
          new Anomaly(
              "a redacted feed that never removes another partition's file",
              Rule.REDACTED_FEED,
              history -> history.addRedactedFeed(new ReadChanges(1, 4, 1), Set.of(FILE_A), 2, 3)),
          new Anomaly(
              "a complete purge that leaves a removed file",
              Rule.PURGED_FILE,
              history -> history.addCall(55, new RunTask(Task.PURGE), createResult(0))),
          new Anomaly(
              "an undocumented error",
              Rule.DOCUMENTED_OUTCOME,
              history -> history.addFailure(70, NEW_APPEND, Outcome.UNEXPECTED_ERROR)),
          new Anomaly(
              "no commit after the faults",
              Rule.PROGRESS,
              history -> history.recoveryNanos = toNanos(45)),
          new Anomaly(
              "a crash", Rule.PROGRESS, history -> history.unexpectedExits.add("server-0.1")));

  @Test
  void acceptsCorrectHistory() {
    ExampleHistory history = new ExampleHistory();
    history.addCall(65, new RunTask(Task.PURGE), createResult(0));
    history.addRedactedFeed(new ReadChanges(1, 4, 0), Set.of(FILE_A), 2, 4);
    history.addFailure(19, APPEND_B, Outcome.UNKNOWN);
    history.addFailure(70, NEW_APPEND, Outcome.UNKNOWN);
    history.addCall("other", 42.5, createPlan(ReadMode.STALE, 0), createResult(5, FILE_C, FILE_D));
    commitTransaction(history, 2, createReadSet(6, 3, List.of(), 65));

    assertThat(HistoryChecker.findViolations(history.toHistory())).isEmpty();
  }

  @TestFactory
  Stream<DynamicTest> detectsEachAnomaly() {
    return DynamicTest.stream(
        ANOMALIES.stream(),
        Anomaly::name,
        anomaly -> {
          ExampleHistory history = new ExampleHistory();
          anomaly.change().accept(history);
          assertThat(HistoryChecker.findViolations(history.toHistory()))
              .extracting(Violation::rule)
              .containsOnly(anomaly.expectedRule());
        });
  }

  @Test
  void hasAnomalyForEachRule() {
    assertThat(
            Stream.concat(
                ANOMALIES.stream().map(Anomaly::expectedRule),
                KeyedHistoryCheckerTest.ANOMALIES.stream()
                    .map(KeyedHistoryCheckerTest.Anomaly::expectedRule)))
        .containsOnly(Rule.values());
  }

  private static void addPart(ExampleHistory history, String earlierPath) {
    addVector(history);
    history.addCommit(
        71,
        new Merge(new Batch("job", 10, ""), List.of()),
        List.of(new FileRef(0, FILE_C.path(), "data/part", 3, List.of(earlierPath))),
        List.of(MASKED_FILE));
  }

  private static void addVector(ExampleHistory history) {
    history.addCommit(70, new Merge(NEW_BATCH, List.of()), List.of(MASKED_FILE), List.of(FILE_C));
  }

  private static CommitFiles createTransaction(int targetPartition, ReadSet readSet) {
    return new CommitFiles(
        new Batch("transaction", targetPartition, ""),
        new FileRef(targetPartition, "data/new-" + targetPartition),
        List.of(new Row(targetPartition, 1, 0)),
        List.of(),
        List.of(),
        readSet);
  }

  /** Commits at 70 s, after every other call. */
  private static void commitTransaction(
      ExampleHistory history, int targetPartition, ReadSet readSet) {
    CommitFiles transaction = createTransaction(targetPartition, readSet);
    history.addCommit(70, transaction, List.of(transaction.added()), List.of());
    history.dataKeys.add(transaction.added().path());
  }
}
