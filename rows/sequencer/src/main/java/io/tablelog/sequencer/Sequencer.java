package io.tablelog.sequencer;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.tablelog.client.Change;
import io.tablelog.client.GroupedBatch;
import io.tablelog.client.HistoryEntry;
import io.tablelog.client.Snapshot;
import io.tablelog.client.Table;
import io.tablelog.core.expression.Predicate;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.runtime.Scheduler;
import io.tablelog.core.schema.TableDefinition;
import io.tablelog.jobs.JobResult;
import io.tablelog.parquet.store.FileStores;
import io.tablelog.parquet.store.WorkingMemory;
import io.tablelog.parquet.write.WriterOptions;
import io.tablelog.sequencer.compaction.SmallFileCompactor;
import io.tablelog.sequencer.index.KeyIndex;
import io.tablelog.sequencer.index.KeySet;
import io.tablelog.sequencer.pipeline.CommitPipeline;
import io.tablelog.sequencer.pipeline.PipelineLoop;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Commits the change batches of one table in the order of their submission. It takes all waiting
 * batches as a group, finds their old rows in a {@link KeyIndex}, and commits them as one entry. A
 * {@link CommitPipeline} orders these groups, small appends and the compaction of their files.
 * Thread-safe. Applications use {@link KeyedTable}, which shares one sequencer in the process.
 *
 * <p>A sequencer holds nothing that the store lacks, so any number may run on one table. Its file
 * list and its index exist only while it has had work within the last ten minutes.
 */
public final class Sequencer implements AutoCloseable {
  /** The operation of every change batch, which the history shows. */
  public static final String OPERATION = "upsert";

  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(10);

  /** Appends take a position in the order while change batches arrive within this time. */
  private static final Duration APPEND_ORDERING_TIMEOUT = Duration.ofSeconds(10);

  private final SequencerContext context;
  private final Runnable idleListener;
  private final WorkingMemory groupMemory;
  private final DuplicateBatches duplicates;
  private final CommitPipeline pipeline;
  private final PipelineLoop loop;

  // These are confined to the loop.
  private final BatchQueue queue = new BatchQueue();
  private final GroupPacing pacing = new GroupPacing();
  private final SmallFileCompactor compactor;
  private final MarkerMerges markerMerges;
  private final CompletableFuture<Void> drain = new CompletableFuture<>();
  private boolean isDraining;
  private boolean hasPacingTimer;
  private boolean isCheckingLeases;

  // This object's lock guards these.
  private boolean isActive;
  private boolean isClosed;
  private Scheduler.@Nullable Cancellable idleCheck;
  private long lastUseNanos;
  private long appendOrderingEndNanos = System.nanoTime();

  /**
   * The caller closes {@code fileStores}, which has the table's imported files, after the
   * sequencer.
   */
  public Sequencer(
      Table table, FileStores fileStores, WriterOptions writerOptions, KeyIndex index) {
    this(new SequencerContext(table, fileStores, writerOptions, index), () -> {});
  }

  /** {@code idleListener} runs after the sequencer has discarded its index. */
  Sequencer(SequencerContext context, Runnable idleListener) {
    this(context, idleListener, WorkingMemory.GROUPS);
  }

  Sequencer(SequencerContext context, Runnable idleListener, WorkingMemory groupMemory) {
    this.context = context;
    this.idleListener = idleListener;
    this.groupMemory = groupMemory;
    duplicates = new DuplicateBatches(context.table());
    pipeline = new CommitPipeline(context.table(), new PipelineListener());
    loop = pipeline.getLoop();
    compactor =
        new SmallFileCompactor(pipeline, context.table(), context.writerOptions(), context.index());
    markerMerges = new MarkerMerges(context);
  }

  /**
   * Queues a batch. The future has the outcomes of {@link KeyedTable#commitBatch}, and the file
   * totals of the whole group. Cancelling it does not withdraw the batch.
   *
   * @param member has the operation {@link #OPERATION}
   */
  public synchronized CompletableFuture<JobResult> submitBatch(
      ChangeBatch changes, GroupedBatch member) {
    WaitingBatch batch =
        new WaitingBatch(
            requireNonNull(changes), member.withIncreasingNumber(), new CompletableFuture<>());
    recordUse();
    appendOrderingEndNanos = lastUseNanos + APPEND_ORDERING_TIMEOUT.toNanos();
    loop.execute(() -> queue.addBatch(batch));
    // A caller's callback must not delay the other batches.
    return batch.outcome().whenCompleteAsync((result, failure) -> {}, PipelineLoop.THREADS);
  }

  /** Yields empty if the group has not been committed, and needs no position. */
  synchronized CompletableFuture<Optional<JobResult>> submitAppends(AppendGroup group) {
    if (isClosed || System.nanoTime() - appendOrderingEndNanos >= 0) {
      return CompletableFuture.completedFuture(Optional.empty());
    }
    AppendOperation operation = new AppendOperation(group, context.index());
    loop.execute(
        () -> {
          var unused = pipeline.addOperation(operation);
        });
    return operation.result;
  }

  /** Loads the part of the index that {@code changes} would need, and commits nothing. */
  CompletableFuture<Void> warmUp(ChangeBatch changes) {
    recordUse();
    return CompletableFuture.runAsync(
        () -> {
          Snapshot head = context.table().getSnapshot();
          TableDefinition definition = head.getDefinition();
          KeySet keys =
              new GroupChanges(definition, List.of(changes.bindToDefinition(definition))).getKeys();
          Predicate predicate = keys.toPredicate(definition);
          List<DataFile> files = head.scanFiles(predicate);
          var unused = context.index().startSearch(definition, keys).findRows(files);
          context
              .index()
              .retainFiles(
                  head.getVersion(), predicate.bindToSchema(definition.getSchema()), files);
        },
        PipelineLoop.THREADS);
  }

  /** Waits until every submitted batch has its outcome, and frees the index. */
  @Override
  public void close() {
    synchronized (this) {
      isClosed = true;
      if (idleCheck != null) {
        idleCheck.cancelTask();
      }
      loop.execute(() -> isDraining = true);
    }
    drain.join();
    pipeline.releaseResources();
    context.index().clearCache();
  }

  boolean hasProgressSince(long sinceNanos) {
    return pipeline.hasProgressSince(sinceNanos);
  }

  synchronized boolean isIdle() {
    return !isActive;
  }

  private synchronized void recordUse() {
    checkState(!isClosed, "The sequencer is closed");
    lastUseNanos = System.nanoTime();
    if (!isActive) {
      isActive = true;
      scheduleIdleCheck(IDLE_TIMEOUT);
    }
  }

  private void startGroupIfDue() {
    Duration delay =
        queue.isEmpty() || isCheckingLeases
            ? null
            : pacing.findDelay(System.nanoTime(), pipeline.isRecovering());
    if (delay == null) {
      return;
    }
    if (delay.isZero()) {
      List<WaitingBatch> batches =
          queue.takeGroup(byteCount -> byteCount <= groupMemory.getByteCount());
      if (!batches.isEmpty()) {
        startGroup(batches);
      }
    } else if (!hasPacingTimer) {
      hasPacingTimer = true;
      loop.scheduleTask(delay, () -> hasPacingTimer = false);
    }
  }

  private void startGroup(List<WaitingBatch> batches) {
    UpsertGroup group =
        new UpsertGroup(context, duplicates, groupMemory, this::failAbandonedBatches, batches);
    GroupPacing.Progress progress = pacing.recordStart(System.nanoTime());
    loop.observeOutcome(
        pipeline.addOperation(group), (unused, failure) -> progress.isPositioned = true);
    loop.observeOutcome(group.computation, (unused, failure) -> progress.isComputed = true);
    loop.observeOutcome(
        group.upload,
        (fileCount, failure) ->
            pacing.recordUpload(progress, requireNonNull(fileCount), System.nanoTime()));
    loop.observeOutcome(
        CompletableFuture.allOf(
            batches.stream().map(WaitingBatch::outcome).toArray(CompletableFuture<?>[]::new)),
        (unused, failure) -> pacing.recordDecision(progress));
  }

  private void failAbandonedBatches() {
    if (isCheckingLeases) {
      return;
    }
    isCheckingLeases = true;
    List<WaitingBatch> queued = queue.listBatches();
    loop.observeOutcome(
        CompletableFuture.runAsync(
            () -> LeasedBatches.failAbandonedBatches(context.table(), queued),
            PipelineLoop.THREADS),
        (unused, failure) -> isCheckingLeases = false);
  }

  private boolean hasWork() {
    return !queue.isEmpty() || !pipeline.isIdle();
  }

  private synchronized void scheduleIdleCheck(Duration delay) {
    idleCheck = loop.scheduleTask(delay, this::releaseIfIdle);
  }

  private synchronized void releaseIfIdle() {
    Duration remaining = IDLE_TIMEOUT.minusNanos(System.nanoTime() - lastUseNanos);
    if (hasWork() || !remaining.isNegative()) {
      scheduleIdleCheck(hasWork() ? IDLE_TIMEOUT : remaining);
      return;
    }
    isActive = false;
    PipelineLoop.THREADS.execute(
        () -> {
          pipeline.releaseResources();
          context.index().clearCache();
          idleListener.run();
        });
  }

  private final class PipelineListener implements CommitPipeline.Listener {
    @Override
    public void startOperations() {
      startGroupIfDue();
      if (!isDraining) {
        compactor.startMerges();
      } else if (!hasWork()) {
        var unused = markerMerges.getCompletion().thenRun(() -> drain.complete(null));
      }
    }

    @Override
    public void recordEntry(Change change) {
      compactor.recordFiles(change.addedFiles());
      if (change.entry().kind() == HistoryEntry.Kind.WRITE) {
        markerMerges.recordCommit(change.addedFiles());
      }
    }

    @Override
    public CompletableFuture<Void> indexFiles(List<DataFile> files) {
      return context.index().prefetchFiles(files, context.table().getObjectStore());
    }
  }
}
