package io.tablelog.promisecheck.check;

import io.tablelog.promisecheck.history.Batch;
import io.tablelog.promisecheck.history.Call;
import io.tablelog.promisecheck.history.Digest;
import io.tablelog.promisecheck.history.FileRef;
import io.tablelog.promisecheck.history.History;
import io.tablelog.promisecheck.history.LogEntry;
import io.tablelog.promisecheck.history.Outcome;
import io.tablelog.promisecheck.history.Request;
import io.tablelog.promisecheck.history.Request.CommitFiles;
import io.tablelog.promisecheck.history.Request.FindBatch;
import io.tablelog.promisecheck.history.Request.Merge;
import io.tablelog.promisecheck.history.Request.Read;
import io.tablelog.promisecheck.history.Request.ReadChanges;
import io.tablelog.promisecheck.history.Request.ReadMode;
import io.tablelog.promisecheck.history.Request.ReadSet;
import io.tablelog.promisecheck.history.Request.Restore;
import io.tablelog.promisecheck.history.Request.Write;
import io.tablelog.promisecheck.history.Response;
import io.tablelog.promisecheck.history.Row;
import io.tablelog.promisecheck.history.RowRange;
import io.tablelog.promisecheck.history.RunSummary;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;

/**
 * A correct history that a test can doctor. Times are in seconds.
 *
 * <pre>
 * version  time  commit
 * 2        10    appends A to partition 0
 * 3        20    appends B to partition 1
 * 4        30    a transaction reads partition 0 at version 2, and replaces A with C
 * 5        40    merges into partition 1, and replaces B with D
 * 6        42    restores version 4
 * </pre>
 */
final class ExampleHistory {
  static final String CLIENT = "client";
  static final FileRef FILE_A = new FileRef(0, "data/a");
  static final FileRef FILE_B = new FileRef(1, "data/b");
  static final FileRef FILE_C = new FileRef(0, "data/c");
  static final FileRef FILE_D = new FileRef(1, "data/d");
  static final Row ROW_A = new Row(0, 1, 100);
  static final Row ROW_B = new Row(1, 1, 200);
  static final Row ROW_C = new Row(0, 1, 101);
  static final Row ROW_D = new Row(1, 1, 201);
  static final Batch BATCH_A = new Batch("stream", 7, "offsets 7");
  static final Batch BATCH_B = new Batch("stream", 6, "");
  static final CommitFiles APPEND_A = createAppend(BATCH_A, FILE_A, ROW_A);
  static final CommitFiles APPEND_B = createAppend(BATCH_B, FILE_B, ROW_B);
  static final CommitFiles INCREMENT =
      new CommitFiles(
          new Batch("job", 1, ""),
          FILE_C,
          List.of(ROW_C),
          List.of(FILE_A),
          List.of(ROW_A),
          createReadSet(2, 0, List.of(ROW_A), 15));
  static final Merge MERGE = new Merge(new Batch("job", 2, ""), List.of(ROW_D));
  static final Restore RESTORE = new Restore(new Batch("job", 3, ""), 4);

  final List<Call> calls = new ArrayList<>();
  final List<LogEntry> log = new ArrayList<>();
  final Map<String, Long> deletionNanos = new HashMap<>();
  final List<String> dataKeys = new ArrayList<>(List.of(FILE_B.path(), FILE_C.path()));
  final List<String> unexpectedExits = new ArrayList<>();
  long recoveryNanos;

  ExampleHistory() {
    log.add(
        new LogEntry(1, LogEntry.Kind.CREATE, new Batch("create", 0, ""), List.of(), List.of()));
    addCommit(10, APPEND_A, List.of(FILE_A), List.of());
    addCommit(20, APPEND_B, List.of(FILE_B), List.of());
    addCommit(30, INCREMENT, List.of(FILE_C), List.of(FILE_A));
    addCommit(40, MERGE, List.of(FILE_D), List.of(FILE_B));
    addCommit(42, RESTORE, List.of(FILE_B), List.of(FILE_D));
    addCall(41, createQuery(), createResult(5, ROW_C, ROW_D));
    addCall(50, APPEND_A, Response.createCommitted(2, true));
    addCall(50, createPlan(ReadMode.LINEARIZABLE, 0), createResult(6, FILE_B, FILE_C));
    addCall(50, new FindBatch(BATCH_B), createResult(3));
    addCall(
        50,
        new ReadChanges(1, 6, 0),
        Response.createResult(0, LogEntry.computeFeedDigest(List.of(log.get(1), log.get(3)))));
    addFailure(50, createPlan(ReadMode.TIME_TRAVEL, 2), Outcome.VERSION_UNAVAILABLE);
    deletionNanos.put(FILE_A.path(), toNanos(60));
    deletionNanos.put(FILE_D.path(), toNanos(60));
  }

  /** Adds a call that takes 0.1 s. */
  void addCall(String process, double startSeconds, Request request, Response response) {
    calls.add(
        new Call(
            process,
            calls.size(),
            toNanos(startSeconds),
            toNanos(startSeconds + 0.1),
            request,
            response));
  }

  void addCall(double startSeconds, Request request, Response response) {
    addCall(CLIENT, startSeconds, request, response);
  }

  void addFailure(double startSeconds, Request request, Outcome outcome) {
    addCall(startSeconds, request, Response.createFailure(outcome, 0, ""));
  }

  /** Adds an acknowledged call and its log entry. */
  void addCommit(double startSeconds, Write request, List<FileRef> added, List<FileRef> removed) {
    LogEntry.Kind kind = request instanceof Restore ? LogEntry.Kind.RESTORE : LogEntry.Kind.WRITE;
    log.add(new LogEntry(log.size() + 1, kind, request.batch(), added, removed));
    addCall(startSeconds, request, Response.createCommitted(log.size(), false));
  }

  /** Adds a feed at 70 s with the entries of {@code versions}, all of which are redacted. */
  void addRedactedFeed(ReadChanges feed, Set<FileRef> erasedFiles, int... versions) {
    UnaryOperator<List<FileRef>> redactFiles =
        files ->
            files.stream()
                .map(file -> erasedFiles.contains(file) ? file.erasePartition() : file)
                .toList();
    List<LogEntry> entries = new ArrayList<>();
    for (int version : versions) {
      LogEntry entry = log.get(version - 1);
      entries.add(
          new LogEntry(
              version,
              entry.kind(),
              entry.batch(),
              redactFiles.apply(entry.added()),
              redactFiles.apply(entry.removed())));
    }
    addCall(70, feed, Response.createRedactedFeed(feed.throughVersion(), entries));
  }

  History toHistory() {
    return new History(
        calls.stream().sorted(Comparator.comparingLong(Call::startNanos)).toList(),
        new RunSummary(
            log,
            deletionNanos,
            dataKeys,
            5000,
            5000,
            recoveryNanos,
            List.of(CLIENT),
            unexpectedExits,
            Map.of()));
  }

  static CommitFiles createAppend(Batch batch, FileRef file, Row row) {
    return new CommitFiles(batch, file, List.of(row), List.of(), List.of(), null);
  }

  static ReadSet createReadSet(long version, int partition, List<Row> rows, double beginSeconds) {
    return new ReadSet(
        version, new RowRange(partition, 0, 9), Digest.computeDigest(rows), toNanos(beginSeconds));
  }

  /** A stale plan allows one second. */
  static Read createPlan(ReadMode mode, long version) {
    return new Read(
        mode, false, Request.ALL_PARTITIONS, mode == ReadMode.STALE ? 1000 : 0, version);
  }

  static Read createQuery() {
    return new Read(ReadMode.LINEARIZABLE, true, Request.ALL_PARTITIONS, 0, 0);
  }

  static Response createResult(long version, Object... elements) {
    return Response.createResult(version, Digest.computeDigest(List.of(elements)));
  }

  static long toNanos(double seconds) {
    return Math.round(seconds * 1e9);
  }
}
