package io.tablelog.sequencer;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Monitor;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import io.tablelog.client.GroupedBatch;
import io.tablelog.client.LeaseClosedException;
import io.tablelog.client.Table;
import io.tablelog.client.Transaction;
import io.tablelog.core.file.DataFile;
import io.tablelog.core.file.MarkerFiles;
import io.tablelog.core.file.Partition;
import io.tablelog.jobs.JobResult;
import io.tablelog.parquet.store.DamagedObjectException;
import io.tablelog.parquet.store.FileStores;
import io.tablelog.parquet.write.WriterOptions;
import io.tablelog.sequencer.index.KeyIndex;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Commits the change batches of one table in the order of their submission. It takes all waiting
 * batches, finds their old rows in a {@link KeyIndex}, and commits them as one transaction.
 * Thread-safe. Applications use {@link KeyedTable}, which shares one sequencer in the process.
 *
 * <p>A sequencer holds nothing that the store lacks, so any number may run on one table. Its thread
 * and its index exist only while it has had work within the last ten minutes.
 */
public final class Sequencer implements AutoCloseable {
  /** The operation of every change batch, which the history shows. */
  public static final String OPERATION = "upsert";

  private static final Logger LOG = LoggerFactory.getLogger(Sequencer.class);
  private static final Duration LEASE_IDLE_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration INDEX_IDLE_TIMEOUT = Duration.ofMinutes(10);
  private static final int MAX_LEASE_COUNT = 3;
  private static final Executor THREADS =
      Executors.newCachedThreadPool(
          new ThreadFactoryBuilder()
              .setDaemon(true)
              .setNameFormat("tablelog-sequencer-%d")
              .build());

  private final SequencerContext context;
  private final TransactionSource transactions;
  private final Runnable idleListener;

  // Only the worker uses these.
  private final Set<Partition> markerPartitions = new HashSet<>();
  private CompletableFuture<Void> markerCompaction = CompletableFuture.completedFuture(null);

  /** Guards the fields below. */
  private final Monitor monitor = new Monitor();

  private final BatchQueue queue = new BatchQueue();
  private boolean hasWorker;
  private boolean isClosed;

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
    this.context = context;
    this.transactions = new TransactionSource(context.table(), THREADS);
    this.idleListener = idleListener;
  }

  /**
   * Queues a batch. The future has the outcomes of {@link KeyedTable#commitBatch}, and the file
   * totals of the whole group. Cancelling it does not withdraw the batch.
   *
   * @param member has the operation {@link #OPERATION}
   */
  public CompletableFuture<JobResult> submitBatch(ChangeBatch changes, GroupedBatch member) {
    WaitingBatch batch =
        new WaitingBatch(
            requireNonNull(changes), requireNonNull(member), new CompletableFuture<>());
    monitor.enter();
    try {
      checkState(!isClosed, "The sequencer is closed");
      if (!hasWorker) {
        THREADS.execute(this::runWorker);
        hasWorker = true;
      }
      queue.addBatch(batch);
    } finally {
      monitor.leave();
    }
    // A caller's callback must not delay the other batches.
    return batch.outcome().whenCompleteAsync((result, failure) -> {}, THREADS);
  }

  /** Waits until every submitted batch has its outcome, and frees the index. */
  @Override
  public void close() {
    monitor.enter();
    try {
      isClosed = true;
      monitor.waitForUninterruptibly(monitor.newGuard(() -> !hasWorker));
    } finally {
      monitor.leave();
    }
  }

  boolean isIdle() {
    monitor.enter();
    try {
      return !hasWorker;
    } finally {
      monitor.leave();
    }
  }

  private void runWorker() {
    do {
      for (List<WaitingBatch> group = takeGroup(INDEX_IDLE_TIMEOUT);
          !group.isEmpty();
          group = takeGroup(INDEX_IDLE_TIMEOUT)) {
        for (; !group.isEmpty(); group = takeGroup(LEASE_IDLE_TIMEOUT)) {
          commitGroup(group);
        }
        transactions.releaseLease();
      }
      markerCompaction.join();
      context.index().clearCache();
    } while (!tryStopWorker());
    idleListener.run();
  }

  /** Returns no batch after {@code timeout}, or if the sequencer is closed and has none left. */
  private List<WaitingBatch> takeGroup(Duration timeout) {
    monitor.enter();
    try {
      var unused =
          monitor.waitForUninterruptibly(
              monitor.newGuard(() -> isClosed || !queue.isEmpty()), timeout);
      return queue.takeGroup();
    } finally {
      monitor.leave();
    }
  }

  private boolean tryStopWorker() {
    monitor.enter();
    try {
      hasWorker = !queue.isEmpty();
      return !hasWorker;
    } finally {
      monitor.leave();
    }
  }

  /** Gives every batch of {@code group} its outcome. */
  private void commitGroup(List<WaitingBatch> group) {
    int leaseCount = 1;
    for (List<WaitingBatch> batches = group; !batches.isEmpty(); batches = listUndecided(batches)) {
      try (Transaction transaction = transactions.beginTransaction()) {
        transaction.setPreviewListener(context.index()::prefetchFiles);
        compactMarkers(new GroupCommit(context, transaction, batches).commitBatches());
      } catch (RuntimeException | Error failure) {
        if (!(failure instanceof LeaseClosedException && leaseCount++ < MAX_LEASE_COUNT)) {
          isolateFailure(listUndecided(batches), failure);
        }
      }
    }
  }

  /** An invalid value or a damaged file may concern only one batch, which bisection then finds. */
  private void isolateFailure(List<WaitingBatch> batches, Throwable failure) {
    if (batches.size() > 1
        && (failure instanceof IllegalArgumentException
            || failure instanceof DamagedObjectException)) {
      commitGroup(batches.subList(0, batches.size() / 2));
      commitGroup(batches.subList(batches.size() / 2, batches.size()));
      return;
    }
    if (failure instanceof Error) {
      // It may have interrupted an update of the index.
      context.index().clearCache();
    }
    batches.forEach(batch -> batch.outcome().completeExceptionally(failure));
  }

  private void compactMarkers(List<DataFile> newFiles) {
    newFiles.stream()
        .filter(MarkerFiles::isMarkerFile)
        .map(DataFile::getPartition)
        .forEach(markerPartitions::add);
    if (markerPartitions.isEmpty() || !markerCompaction.isDone()) {
      return;
    }
    List<Partition> partitions = List.copyOf(markerPartitions);
    markerPartitions.clear();
    MarkerCompactor compactor =
        new MarkerCompactor(context.table(), context.fileStores(), context.writerOptions());
    markerCompaction =
        CompletableFuture.runAsync(() -> compactor.compactPartitions(partitions), THREADS)
            .exceptionally(
                failure -> {
                  LOG.debug(
                      "The markers of table {} are left to a later merge",
                      context.table().getName(),
                      failure);
                  return null;
                });
  }

  private static List<WaitingBatch> listUndecided(List<WaitingBatch> batches) {
    return batches.stream().filter(batch -> !batch.outcome().isDone()).toList();
  }
}
