package io.tablelog.verification;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Range;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.tablelog.client.Append;
import io.tablelog.client.AsyncTransaction;
import io.tablelog.client.CommitConflictException;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.message.CommitRequest;
import io.tablelog.core.runtime.Futures;
import io.tablelog.core.service.RequestContext;
import io.tablelog.core.service.TableRequest;
import io.tablelog.core.service.TableService;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Statements that read and extend partition "a", beside Poisson streams of appends to "a" and to
 * "b".
 */
final class HoldWorkload {
  enum Design {
    /** Also sends each request of a hold twice, as the planner does. */
    PREVIEWED_HEDGED_HOLD,
    PREVIEWED_HOLD,
    IN_MEMORY_HOLD,
    LOGGED_HOLD,
    EXPLICIT_RESERVATION
  }

  private static final Duration MAX_HOLD = Duration.ofSeconds(10);
  private static final RowFilter READ_ROWS = RowFilter.matchTag("a");

  /** The commit latencies of the appends, by partition. */
  final ListMultimap<String, Duration> appendTimes = ArrayListMultimap.create();

  /** For each statement, the time from receiving its last hold to receiving its version. */
  final List<Range<Long>> holdIntervals = new ArrayList<>();

  int lostHoldCount;

  /** The objects that a round under a hold writes, concurrently. */
  int heldWriteCount = 1;

  private final Cluster cluster;
  private final EventLoop loop;
  private final Design design;
  private boolean isAppending = true;

  HoldWorkload(Cluster cluster, Design design) {
    this.cluster = cluster;
    this.loop = cluster.loop;
    this.design = design;
  }

  /** Starts {@code writerCount} processes, each of which appends once a second on average. */
  void startAppends(String tag, int writerCount) {
    for (int index = 0; index < writerCount; index++) {
      scheduleAppend(openTable(), tag);
    }
  }

  void stopAppends() {
    isAppending = false;
    loop.advanceTime(Duration.ofSeconds(30));
  }

  /** Runs {@code statementCount} statements at once. Each round computes for {@code redoTime}. */
  void runStatements(int statementCount, Duration redoTime) {
    List<CheckedTable> tables = Stream.generate(this::openTable).limit(statementCount).toList();
    loop.awaitResult(
        Futures.mapConcurrently(
            tables,
            statementCount,
            table ->
                table
                    .table
                    .beginTransaction()
                    .thenCompose(
                        transaction ->
                            new Statement(table, transaction, redoTime).runStatement())));
  }

  private CheckedTable openTable() {
    return loop.awaitResult(
        CheckedTable.loadTable(
            cluster,
            cluster.startClient(
                "client",
                true,
                service -> design == Design.LOGGED_HOLD ? logHolds(service) : service)));
  }

  private static TableService logHolds(TableService service) {
    return new TableService() {
      @Override
      public <R> CompletableFuture<R> sendRequest(TableRequest<R> request, RequestContext context) {
        return service.sendRequest(request.editCommit(HoldWorkload::requestLoggedHold), context);
      }
    };
  }

  private static CommitRequest requestLoggedHold(CommitRequest request) {
    return request.hasHold()
        ? request.toBuilder().setHold(request.getHold().toBuilder().setIsLogged(true)).build()
        : request;
  }

  private void scheduleAppend(CheckedTable table, String tag) {
    loop.scheduleNanos(
        (long) (loop.random.nextExponential() * 1e9),
        () -> {
          if (isAppending) {
            scheduleAppend(table, tag);
            Futures.observeOutcome(
                table
                    .prepareAppend(List.of(new Row(1, tag, 1)))
                    .thenCompose(prepared -> timeCommit(prepared.append())),
                time -> appendTimes.put(tag, time),
                failure -> loop.reportViolation("an append failed", failure));
          }
        });
  }

  private CompletableFuture<Duration> timeCommit(Append append) {
    long startNanos = loop.getNanoTime();
    return append
        .commitWithoutBatchIdAsync()
        .thenApply(committed -> Duration.ofNanos(loop.getNanoTime() - startNanos));
  }

  /** Each round reads the new files in parallel, and then writes one object. */
  private final class Statement {
    private final CheckedTable table;
    private final AsyncTransaction transaction;
    private final Duration redoTime;
    private final Map<String, CompletableFuture<List<FileRows>>> reads = new HashMap<>();
    private long grantNanos;

    Statement(CheckedTable table, AsyncTransaction transaction, Duration redoTime) {
      this.table = table;
      this.transaction = transaction;
      this.redoTime = redoTime;
    }

    CompletableFuture<Void> runStatement() {
      transaction.recordRead(READ_ROWS.predicate());
      transaction.requestHold(design == Design.EXPLICIT_RESERVATION ? Duration.ZERO : MAX_HOLD);
      if (design == Design.PREVIEWED_HOLD || design == Design.PREVIEWED_HEDGED_HOLD) {
        transaction.setPreviewListener(files -> files.forEach(this::startRead));
      }
      return table
          .client
          .node()
          .completeAfter(Duration.ofSeconds(1))
          .thenCompose(unused -> writeFile())
          .thenAccept(transaction::addFiles)
          .thenCompose(unused -> Futures.repeatStep(this::runRound))
          .thenRun(
              () -> {
                lostHoldCount += transaction.getLostHoldCount();
                if (grantNanos != 0) {
                  holdIntervals.add(Range.closed(grantNanos, loop.getNanoTime()));
                }
              });
    }

    private CompletableFuture<Boolean> runRound() {
      return Futures.recoverFailure(
          transaction
              .advanceReadVersion()
              .thenCompose(
                  changes ->
                      Futures.collectResults(
                          changes.stream()
                              .flatMap(change -> change.addedFiles().stream())
                              .map(this::startRead)
                              .toList()))
              .thenCompose(unused -> table.client.node().completeAfter(redoTime))
              .thenCompose(
                  unused ->
                      grantNanos == 0 ? CompletableFuture.allOf(writeFile()) : writeHeldFiles())
              .thenCompose(unused -> transaction.commitWithoutBatchId())
              .thenApply(committed -> false),
          CommitConflictException.class,
          conflict -> startHold().thenApply(unused -> true));
    }

    @CanIgnoreReturnValue
    private CompletableFuture<List<FileRows>> startRead(DataFile file) {
      return reads.computeIfAbsent(
          file.getPhysicalPath(), path -> sendRequest(() -> table.readFiles(List.of(file))));
    }

    private CompletableFuture<Void> writeHeldFiles() {
      return CompletableFuture.allOf(
          Stream.generate(() -> sendRequest(this::writeFile))
              .limit(heldWriteCount)
              .toArray(CompletableFuture<?>[]::new));
    }

    private <T> CompletableFuture<T> sendRequest(Supplier<CompletableFuture<T>> request) {
      return design == Design.PREVIEWED_HEDGED_HOLD
          ? request.get().applyToEither(request.get(), result -> result)
          : request.get();
    }

    private CompletableFuture<List<DataFile>> writeFile() {
      return table.writeFiles(transaction.getFileAllocator(), List.of(new Row(1, "a", 1)));
    }

    private CompletableFuture<Void> startHold() {
      if (design == Design.EXPLICIT_RESERVATION) {
        return transaction
            .reserveRows(READ_ROWS.predicate(), MAX_HOLD)
            .thenRun(() -> grantNanos = loop.getNanoTime());
      }
      grantNanos = transaction.isHolding() ? loop.getNanoTime() : 0;
      return completedFuture(null);
    }
  }
}
