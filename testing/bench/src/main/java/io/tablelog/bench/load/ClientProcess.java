package io.tablelog.bench.load;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Lists;
import io.tablelog.bench.driver.PendingWrite;
import io.tablelog.bench.driver.ScanAnswer;
import io.tablelog.bench.driver.SyntheticFile;
import io.tablelog.bench.driver.TableClient;
import io.tablelog.bench.history.CommitAnswer;
import io.tablelog.bench.history.CommitAttempt;
import io.tablelog.bench.history.FileDigest;
import io.tablelog.bench.history.FileQuery;
import io.tablelog.bench.history.ReadCall;
import io.tablelog.bench.workload.ReadSet;
import io.tablelog.core.runtime.Futures;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * One incarnation of a writer or merge. While it is suspended, it takes no step and renews no
 * lease; a killed process is one that never resumes. Confined to its event loop.
 */
final class ClientProcess {
  private final GroupContext context;
  private final EventLoop loop;
  private final CompletableFuture<TableClient> client;
  private final Set<OpenAttempt> openAttempts = new HashSet<>();
  private CompletableFuture<Void> resumed = completedFuture(null);

  /** An event and the time at which it occurred, before it was passed to the event loop. */
  private record Timed<T>(T value, long nanos) {}

  ClientProcess(GroupContext context, EventLoop loop, CompletableFuture<TableClient> client) {
    this.context = context;
    this.loop = loop;
    this.client = client;
  }

  boolean isRunning() {
    return resumed.isDone();
  }

  boolean hasFailedToConnect() {
    return client.isCompletedExceptionally();
  }

  /** Suspends the process, which expects to resume after {@code durationNanos}. */
  void suspendProcess(long durationNanos) {
    resumed = new CompletableFuture<>();
    var unused = client.thenAccept(connected -> connected.setSuspended(true));
    for (OpenAttempt attempt : openAttempts) {
      endProtection(attempt.record());
      if (durationNanos > context.getLeaseTimeoutNanos()) {
        attempt.record().leaseEndedNanos = loop.getNanos() + context.getLeaseTimeoutNanos();
      }
    }
  }

  void resumeProcess() {
    var unused = client.thenAccept(connected -> connected.setSuspended(false));
    resumed.complete(null);
  }

  /** Returns the result of {@code step} on the event loop, once this process is running. */
  <T> CompletableFuture<T> continueAfter(CompletableFuture<T> step) {
    return step.handle((result, failure) -> true)
        .thenComposeAsync(unused -> resumed, loop)
        .thenCompose(unused -> step);
  }

  CompletableFuture<Void> waitUntil(long nanos) {
    return loop.waitUntil(nanos).thenCompose(unused -> resumed);
  }

  long getNanos() {
    return loop.getNanos();
  }

  CompletableFuture<OpenAttempt> beginAppend(Batch batch) {
    return continueAfter(
        client
            .thenCompose(TableClient::beginAppend)
            .thenApplyAsync(write -> openAttempt(write, batch, ReadSet.NONE), loop));
  }

  CompletableFuture<OpenAttempt> beginTransaction(Batch batch, FileQuery query, ReadSet readSet) {
    long sentNanos = loop.getNanos();
    return continueAfter(
        addTime(client.thenCompose(connected -> connected.beginTransaction(query, readSet)))
            .thenApplyAsync(
                begun -> {
                  OpenAttempt attempt = openAttempt(begun.value(), batch, readSet);
                  ScanAnswer answer = begun.value().getScan();
                  ReadCall scan =
                      new ReadCall(
                          batch.name().writerId(),
                          ReadCall.Consistency.LINEARIZABLE,
                          query,
                          sentNanos,
                          begun.nanos(),
                          answer.version(),
                          answer.digestSupplier().get());
                  attempt.record().scan = scan;
                  context.table().history().recordRead(scan);
                  return attempt;
                },
                loop));
  }

  /** Adds {@code files} to {@code attempt}, and creates their objects. Closes it on failure. */
  CompletableFuture<Void> writeFiles(OpenAttempt attempt, List<SyntheticFile> files) {
    return continueAfter(Futures.callOperation(() -> createFiles(attempt, files)))
        .whenComplete(
            (unused, failure) -> {
              if (failure != null) {
                closeAttempt(attempt);
              }
            });
  }

  /** Sends the commit and records its answer, even if this process is no longer running by then. */
  CompletableFuture<CommitAnswer> sendCommit(OpenAttempt attempt) {
    CommitAttempt record = attempt.record();
    record.sentNanos = Math.min(record.sentNanos, loop.getNanos());
    endProtection(record);
    CompletableFuture<CommitAnswer> answer =
        Futures.callOperation(() -> attempt.write().commitBatch(record.batch))
            .exceptionally(
                failure -> {
                  loop.execute(() -> context.measurements().recordError("commit", failure));
                  return CommitAnswer.ofFailure(CommitAnswer.Outcome.UNKNOWN);
                });
    return addTime(answer)
        .thenApplyAsync(
            answered -> {
              record.answer = answered.value();
              record.answeredNanos = answered.nanos();
              return answered.value();
            },
            loop)
        .thenCompose(result -> resumed.thenApply(unused -> result));
  }

  void closeAttempt(OpenAttempt attempt) {
    CommitAttempt record = attempt.record();
    endProtection(record);
    // Blind appends share a lease, which outlasts each of them.
    long remainingNanos = record.scan == null ? context.getLeaseTimeoutNanos() : 0;
    record.leaseEndedNanos = Math.min(record.leaseEndedNanos, loop.getNanos() + remainingNanos);
    openAttempts.remove(attempt);
    attempt.write().close();
  }

  private CompletableFuture<Void> createFiles(OpenAttempt attempt, List<SyntheticFile> files) {
    List<String> paths = attempt.write().addFiles(files);
    for (int index = 0; index < files.size(); index++) {
      SyntheticFile file = files.get(index);
      attempt
          .record()
          .addedFiles
          .addFile(FileDigest.hashPath(paths.get(index)), file.partition(), file.keyMinimum());
    }
    return context
        .fileCreator()
        .createFiles(Lists.transform(paths, path -> context.table().name() + "/" + path));
  }

  private OpenAttempt openAttempt(PendingWrite write, Batch batch, ReadSet readSet) {
    OpenAttempt attempt = new OpenAttempt(write, new CommitAttempt(batch.name(), readSet));
    if (!isRunning()) {
      endProtection(attempt.record());
    }
    openAttempts.add(attempt);
    context.table().history().recordAttempt(attempt.record());
    return attempt;
  }

  private void endProtection(CommitAttempt record) {
    record.endProtection(loop.getNanos());
  }

  private <T> CompletableFuture<Timed<T>> addTime(CompletableFuture<T> future) {
    return future.thenApply(value -> new Timed<>(value, loop.getNanos()));
  }
}
