package io.tablelog.simulator.replica;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Uninterruptibles;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes entries on one thread, in submission order, with one fsync for all that are waiting. After
 * a disk error every later write fails too.
 */
final class GroupCommitWriter implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(GroupCommitWriter.class);
  private static final long MAX_QUEUED_BYTES = 96L << 20;

  private final DiskStore disk;
  private final ExecutorService thread =
      Executors.newSingleThreadExecutor(new DefaultThreadFactory("disk-writer", true));
  private final Map<Key, PendingEntry> pendingEntries = new ConcurrentHashMap<>();
  private final AtomicLong queuedBytes = new AtomicLong();
  private final AtomicLong syncCount = new AtomicLong();
  private @Nullable Batch openBatch;
  private volatile boolean hasFailed;

  /** A submitted entry, which is on disk once {@code durability} completes. */
  record PendingEntry(Entry entry, CompletableFuture<Void> durability) {}

  private static final class Batch {
    final List<DiskStore.Write> writes = new ArrayList<>();
    final CompletableFuture<Void> durability = new CompletableFuture<>();
    long epoch;
  }

  GroupCommitWriter(DiskStore disk) {
    this.disk = disk;
  }

  /** Returns a future that completes when these and all earlier writes are durable. */
  synchronized CompletableFuture<Void> submitWrites(long epoch, List<DiskStore.Write> writes) {
    Batch batch = openBatch;
    if (batch == null) {
      thread.execute(this::writeOpenBatch);
      batch = new Batch();
      openBatch = batch;
    }
    batch.epoch = epoch;
    for (DiskStore.Write write : writes) {
      batch.writes.add(write);
      pendingEntries.put(write.entry().key(), new PendingEntry(write.entry(), batch.durability));
      queuedBytes.addAndGet(write.entry().getByteCount());
    }
    return batch.durability;
  }

  /** Returns the newest submitted entry of {@code key}, or null if the disk has the newest. */
  @Nullable PendingEntry findPendingEntry(Key key) {
    return pendingEntries.get(key);
  }

  boolean isOverloaded() {
    return queuedBytes.get() > MAX_QUEUED_BYTES;
  }

  boolean hasFailed() {
    return hasFailed;
  }

  long getSyncCount() {
    return syncCount.get();
  }

  private synchronized Batch takeOpenBatch() {
    Batch batch = requireNonNull(openBatch);
    openBatch = null;
    return batch;
  }

  private void writeOpenBatch() {
    Batch batch = takeOpenBatch();
    try {
      if (!hasFailed) {
        disk.writeBatch(batch.epoch, batch.writes);
        syncCount.incrementAndGet();
      }
    } catch (RuntimeException e) {
      LOG.error("The replica stops voting until the node is restarted", e);
      hasFailed = true;
    }
    if (hasFailed) {
      batch.durability.completeExceptionally(new UnavailableException("The disk has failed"));
      return;
    }
    for (DiskStore.Write write : batch.writes) {
      pendingEntries.remove(write.entry().key(), new PendingEntry(write.entry(), batch.durability));
      queuedBytes.addAndGet(-write.entry().getByteCount());
    }
    batch.durability.complete(null);
  }

  @Override
  public void close() {
    thread.shutdown();
    Uninterruptibles.awaitTerminationUninterruptibly(thread);
  }
}
