package io.tablelog.bench.check;

import static io.tablelog.bench.history.CommitAnswer.Outcome.COMMITTED;
import static io.tablelog.bench.history.CommitAnswer.Outcome.CONFLICT;
import static io.tablelog.bench.history.CommitAnswer.Outcome.DUPLICATE;
import static io.tablelog.bench.history.CommitAnswer.Outcome.UNKNOWN;
import static io.tablelog.bench.history.ReadCall.Consistency.LINEARIZABLE;
import static io.tablelog.bench.history.ReadCall.Consistency.MONOTONIC;
import static io.tablelog.bench.history.ReadCall.Consistency.TIME_TRAVEL;
import static org.assertj.core.api.Assertions.assertThat;

import io.tablelog.bench.history.BatchName;
import io.tablelog.bench.history.CommitAnswer;
import io.tablelog.bench.history.CommitAttempt;
import io.tablelog.bench.history.FileArray;
import io.tablelog.bench.history.FileDigest;
import io.tablelog.bench.history.FileQuery;
import io.tablelog.bench.history.LogEntry;
import io.tablelog.bench.history.Preload;
import io.tablelog.bench.history.ReadCall;
import io.tablelog.bench.history.TableHistory;
import io.tablelog.bench.workload.CleanupSettings;
import io.tablelog.bench.workload.KeyRange;
import io.tablelog.bench.workload.PartitionRange;
import io.tablelog.bench.workload.ReadSet;
import io.tablelog.bench.workload.Seconds;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * Each test adds one fault to a correct history. A file's path is its partition's digit and a
 * letter. Version 10 has the files 0a and 1a, and version 11, committed at 1 s, adds 0b.
 */
class HistoryCheckerTest {
  private static final CleanupSettings CLEANUP = new CleanupSettings(1, 30, 30);
  private static final FileQuery PARTITION_0 = FileQuery.ofPartitions(0, 1);

  private final TableHistory history =
      new TableHistory(
          new Preload(10, createFiles("0a", "1a"), Map.of(new BatchName("writer", 0), 7L)));
  private final List<LogEntry> log = new ArrayList<>();

  @BeforeEach
  void commitFirstBatch() {
    appendToLog(sendAppend(1, 1, COMMITTED, 11, "0b"));
  }

  @Test
  void acceptsCorrectHistory() {
    recordRead("reader", LINEARIZABLE, 2, 11, "0a", "0b");
    sendAppend(1, 3, DUPLICATE, 11, "0c");
    sendAppend(0, 3, DUPLICATE, 7, "0d");
    appendToLog(sendAppend(2, 4, UNKNOWN, -1, "0e"));
    sendAppend(2, 5, DUPLICATE, 12, "0f");
    appendToLog(sendRewrite(ReadSet.PARTITIONS, 12, 6, COMMITTED, 13, "0a", "0g"));
    recordRead("reader", LINEARIZABLE, 7, 13, "0b", "0e", "0g");
    recordRead("reader", TIME_TRAVEL, 8, 10, "0a");
    recordRead("other", MONOTONIC, 8, 11, "0a", "0b");
    history.recordDeletion("0a", Seconds.toNanos(37));

    Findings findings = checkHistory();

    assertThat(findings.getExamples()).isEmpty();
    assertThat(findings.getGarbageFileCount()).isEqualTo(4);
    assertThat(findings.getDeletedRatio()).isEqualTo(0.25);
  }

  @Test
  void detectsAcknowledgedCommitMissingFromLog() {
    sendAppend(2, 2, COMMITTED, 12, "0c");
    assertViolations(Violation.LOST_COMMIT);
  }

  @Test
  void detectsTwoCommitsAcknowledgedWithOneVersion() {
    sendAppend(2, 1, COMMITTED, 11, "0c");
    assertViolations(Violation.LOST_COMMIT);
  }

  @Test
  void detectsPartialCommit() {
    CommitAttempt attempt = sendAppend(2, 2, UNKNOWN, -1, "0c", "0d");
    log.add(new LogEntry(12, attempt.batch, createFiles("0c").computeDigest(), FileDigest.EMPTY));
    assertViolations(Violation.UNEXPECTED_ENTRY);
  }

  @Test
  void detectsSkippedVersion() {
    CommitAttempt attempt = sendAppend(2, 2, COMMITTED, 13, "0c");
    log.add(new LogEntry(13, attempt.batch, attempt.addedFiles.computeDigest(), FileDigest.EMPTY));
    assertViolations(Violation.UNEXPECTED_ENTRY);
  }

  @Test
  void detectsRefusedCommitInLog() {
    appendToLog(sendAppend(2, 2, CommitAnswer.Outcome.REFUSED, -1, "0c"));
    assertViolations(Violation.REFUSED_COMMIT_APPLIED);
  }

  @Test
  void detectsBatchCommittedTwice() {
    appendToLog(sendAppend(1, 2, COMMITTED, 12, "0c"));
    assertViolations(Violation.BATCH_COMMITTED_TWICE);
  }

  @Test
  void detectsPreloadedBatchCommittedAgain() {
    appendToLog(sendAppend(0, 2, COMMITTED, 12, "0c"));
    assertViolations(Violation.BATCH_COMMITTED_TWICE);
  }

  @Test
  void detectsDuplicateOfUncommittedBatch() {
    sendAppend(2, 2, DUPLICATE, 11, "0c");
    assertViolations(Violation.FALSE_DUPLICATE);
  }

  @Test
  void detectsDuplicateOfBatchThatCommittedLater() {
    sendAppend(2, 2, DUPLICATE, 12, "0c");
    appendToLog(sendAppend(2, 3, UNKNOWN, -1, "0d"));
    assertViolations(Violation.FALSE_DUPLICATE);
  }

  @Test
  void detectsRerunWithDifferentVersion() {
    sendAppend(1, 2, DUPLICATE, 10, "0c");
    assertViolations(Violation.RERUN_VERSION_MISMATCH);
  }

  @Test
  void detectsCommitOrderedBeforeEarlierCommit() {
    appendToLog(sendAppend(2, 5, COMMITTED, 12, "0c"));
    appendToLog(sendAppend(3, 2, COMMITTED, 13, "0d"));
    assertViolations(Violation.COMMIT_OUT_OF_ORDER);
  }

  @Test
  void detectsReadWithMissingFile() {
    recordRead("reader", LINEARIZABLE, 2, 11, "0a");
    assertViolations(Violation.READ_MISMATCH);
  }

  @Test
  void detectsReadWithSubstitutedFile() {
    recordRead("reader", LINEARIZABLE, 2, 11, "0a", "1a");
    assertViolations(Violation.READ_MISMATCH);
  }

  @Test
  void detectsReadOfUncommittedVersion() {
    recordRead("reader", LINEARIZABLE, 2, 12, "0a", "0b");
    assertViolations(Violation.READ_MISMATCH);
  }

  @Test
  void detectsKeyLookupThatPrunesMatchingFile() {
    FileQuery lookup =
        new FileQuery(
            List.of(new PartitionRange(0, 2)), KeyRange.ofKey(getKey("0a") + KeyRange.FILE_WIDTH));
    history.recordRead(
        new ReadCall(
            "reader", TIME_TRAVEL, lookup, 0, 1, 10, createFiles("0a", "1a").computeDigest()));
    assertViolations();
    history.recordRead(
        new ReadCall("reader", TIME_TRAVEL, lookup, 0, 1, 10, createFiles("0a").computeDigest()));
    assertViolations(Violation.READ_MISMATCH);
  }

  @Test
  void detectsReadThatGoesBackward() {
    recordRead("reader", MONOTONIC, 2, 11, "0a", "0b");
    recordRead("reader", MONOTONIC, 3, 10, "0a");
    assertViolations(Violation.READ_WENT_BACKWARD);
  }

  @Test
  void detectsStaleLinearizableRead() {
    recordRead("reader", LINEARIZABLE, 2, 10, "0a");
    assertViolations(Violation.STALE_READ);
  }

  @Test
  void detectsStaleReadOfWorkerOnlyBeyondItsClockError() {
    List<ReadCall> reads =
        List.of(
            new ReadCall(
                "reader",
                LINEARIZABLE,
                PARTITION_0,
                Seconds.toNanos(2),
                Seconds.toNanos(2.1),
                10,
                createFiles("0a").computeDigest()));
    history.mergeCalls(List.of(), reads, Seconds.toNanos(1));
    assertViolations();
    history.mergeCalls(List.of(), reads, Seconds.toNanos(0.8));
    assertViolations(Violation.STALE_READ);
  }

  @Test
  void detectsVersionExpiredWithinRetention() {
    history.recordRead(
        new ReadCall("reader", TIME_TRAVEL, PARTITION_0, 0, Seconds.toNanos(32), 10, null));
    assertViolations();
    history.recordRead(
        new ReadCall("reader", TIME_TRAVEL, PARTITION_0, 0, Seconds.toNanos(30), 10, null));
    assertViolations(Violation.RETAINED_VERSION_EXPIRED);
  }

  @Test
  void detectsAcceptedCommitWithChangedPartition() {
    appendToLog(sendRewrite(ReadSet.PARTITIONS, 10, 2, COMMITTED, 12, "0a", "0c"));
    assertViolations(Violation.CONFLICT_ACCEPTED);
  }

  @Test
  void appliesKeyRangeOfPredicateReadSet() {
    CommitAttempt merge = sendRewrite(ReadSet.PREDICATE, 10, 2, COMMITTED, 12, "0a", "0c");
    appendToLog(merge);
    merge.scan =
        createScan(new FileQuery(PARTITION_0.partitions(), KeyRange.ofKey(getKey("0a"))), 10);
    assertViolations();
    merge.scan =
        createScan(new FileQuery(PARTITION_0.partitions(), KeyRange.ofKey(getKey("0b"))), 10);
    assertViolations(Violation.CONFLICT_ACCEPTED);
  }

  @Test
  void acceptsCompactionBesideAppendAndReader() {
    appendToLog(sendRewrite(ReadSet.FILES, 10, 2, COMMITTED, 12, "0a", "0c"));
    appendToLog(sendRewrite(ReadSet.PARTITIONS, 11, 3, COMMITTED, 13, "0b", "0d"));
    assertViolations();
  }

  @Test
  void detectsFileRemovedTwice() {
    appendToLog(sendRewrite(ReadSet.FILES, 11, 2, COMMITTED, 12, "0a", "0c"));
    appendToLog(sendRewrite(ReadSet.FILES, 11, 3, COMMITTED, 13, "0a", "0d"));
    assertViolations(Violation.REMOVED_FILE_NOT_LIVE);
  }

  @Test
  void detectsRemovalOfUnknownFile() {
    appendToLog(sendRewrite(ReadSet.FILES, 11, 2, COMMITTED, 12, "0z", "0c"));
    assertViolations(Violation.REMOVED_FILE_NOT_LIVE);
  }

  @Test
  void countsRefusalWithoutConflict() {
    sendRewrite(ReadSet.PARTITIONS, 10, 2, CONFLICT, -1, "0a", "0c");
    assertThat(checkHistory().getUnjustifiedRefusalCount()).isZero();
    sendRewrite(ReadSet.PARTITIONS, 11, 3, CONFLICT, -1, "0a", "0d");
    assertThat(checkHistory().getUnjustifiedRefusalCount()).isOne();
  }

  @Test
  void detectsDeletionOfLiveFile() {
    history.recordDeletion("1a", Seconds.toNanos(90));
    assertViolations(Violation.RETAINED_FILE_DELETED);
  }

  @Test
  void detectsDeletionWithinRetention() {
    appendToLog(sendRewrite(ReadSet.FILES, 11, 2, COMMITTED, 12, "0a", "0c"));
    history.recordDeletion("0a", Seconds.toNanos(31));
    assertViolations(Violation.RETAINED_FILE_DELETED);
  }

  @Test
  void detectsDeletionFromPinnedVersion() {
    appendToLog(sendRewrite(ReadSet.FILES, 11, 2, COMMITTED, 12, "0a", "0c"));
    sendRewrite(ReadSet.FILES, 11, 60, CONFLICT, -1, "0a", "0d");
    history.recordDeletion("0a", Seconds.toNanos(50));
    assertViolations(Violation.LEASED_FILE_DELETED);
  }

  @Test
  void detectsDeletionOfUncommittedFileUnderLiveLease() {
    sendRewrite(ReadSet.PARTITIONS, 10, 60, CONFLICT, -1, "0a", "0c");
    history.recordDeletion("0c", Seconds.toNanos(50));
    assertViolations(Violation.LEASED_FILE_DELETED);
  }

  @Test
  void detectsDeletionJustBeforeTheClientsStop() {
    sendRewrite(ReadSet.PARTITIONS, 10, 60, CONFLICT, -1, "0a", "0c");
    history.recordClientsStopped(Seconds.toNanos(50) + 1);
    history.recordDeletion("0c", Seconds.toNanos(50));
    assertViolations(Violation.LEASED_FILE_DELETED);
  }

  @Test
  void acceptsDeletionAfterTheClientsStop() {
    sendRewrite(ReadSet.PARTITIONS, 10, 60, CONFLICT, -1, "0a", "0c");
    history.recordClientsStopped(Seconds.toNanos(40));
    history.recordDeletion("0c", Seconds.toNanos(50));
    assertViolations();
  }

  private void assertViolations(Violation... expected) {
    assertThat(checkHistory().getViolationCounts().keySet()).containsExactly(expected);
  }

  private Findings checkHistory() {
    Findings findings = new Findings();
    HistoryChecker.checkHistory(history, log, CLEANUP, Seconds.toNanos(100), findings);
    return findings;
  }

  private CommitAttempt sendAppend(
      long batchNumber, double sentS, CommitAnswer.Outcome outcome, long version, String... paths) {
    return sendAttempt(
        new CommitAttempt(new BatchName("writer", batchNumber), ReadSet.NONE),
        sentS,
        new CommitAnswer(outcome, version),
        paths);
  }

  private CommitAttempt sendRewrite(
      ReadSet readSet,
      long readVersion,
      double sentS,
      CommitAnswer.Outcome outcome,
      long version,
      String removedPath,
      String addedPath) {
    CommitAttempt attempt = new CommitAttempt(new BatchName("merge-" + addedPath, 1), readSet);
    attempt.scan = createScan(PARTITION_0, readVersion);
    attempt.removedFiles = createFiles(removedPath);
    return sendAttempt(attempt, sentS, new CommitAnswer(outcome, version), addedPath);
  }

  private CommitAttempt sendAttempt(
      CommitAttempt attempt, double sentS, CommitAnswer answer, String... paths) {
    addFiles(attempt.addedFiles, paths);
    attempt.sentNanos = Seconds.toNanos(sentS);
    attempt.answeredNanos = Seconds.toNanos(sentS + 0.1);
    attempt.answer = answer;
    attempt.leaseValidUntilNanos = attempt.sentNanos;
    attempt.leaseEndedNanos = attempt.answeredNanos;
    history.recordAttempt(attempt);
    return attempt;
  }

  private void appendToLog(CommitAttempt attempt) {
    log.add(
        new LogEntry(
            11 + log.size(),
            attempt.batch,
            attempt.addedFiles.computeDigest(),
            attempt.removedFiles.computeDigest()));
  }

  private void recordRead(
      String clientId,
      ReadCall.Consistency consistency,
      double sentS,
      long version,
      String... paths) {
    history.recordRead(
        new ReadCall(
            clientId,
            consistency,
            PARTITION_0,
            Seconds.toNanos(sentS),
            Seconds.toNanos(sentS + 0.1),
            version,
            createFiles(paths).computeDigest()));
  }

  private static ReadCall createScan(FileQuery query, long version) {
    return new ReadCall("merge", LINEARIZABLE, query, 0, 1, version, FileDigest.EMPTY);
  }

  private static FileArray createFiles(String... paths) {
    FileArray files = new FileArray(0);
    addFiles(files, paths);
    return files;
  }

  private static void addFiles(FileArray files, String... paths) {
    for (String path : paths) {
      files.addFile(FileDigest.hashPath(path), path.charAt(0) - '0', getKey(path));
    }
  }

  private static double getKey(String path) {
    return (path.charAt(1) - 'a') / 26.0;
  }
}
