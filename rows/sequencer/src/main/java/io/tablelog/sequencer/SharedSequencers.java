package io.tablelog.sequencer;

import io.tablelog.client.Catalog;
import io.tablelog.client.GroupedBatch;
import io.tablelog.client.Table;
import io.tablelog.jobs.JobResult;
import io.tablelog.parquet.store.FileStores;
import io.tablelog.parquet.write.WriterOptions;
import io.tablelog.sequencer.index.IndexMemory;
import io.tablelog.sequencer.index.KeyIndex;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** The sequencers of this process: one for each table of a catalog, until it becomes idle. */
final class SharedSequencers {
  private static final Map<TableKey, Sequencer> SEQUENCERS = new HashMap<>();

  private record TableKey(Catalog catalog, String name, long incarnation) {}

  private SharedSequencers() {}

  /**
   * A new sequencer reads imported files with the {@code AWS_*} variables of {@code environment}.
   */
  static synchronized CompletableFuture<JobResult> submitBatch(
      Table table, Map<String, String> environment, ChangeBatch changes, GroupedBatch member) {
    return getSequencer(table, environment).submitBatch(changes, member);
  }

  /** Loads the part of the index that {@code changes} would need, and commits nothing. */
  static synchronized CompletableFuture<Void> warmUp(
      Table table, Map<String, String> environment, ChangeBatch changes) {
    return getSequencer(table, environment).warmUp(changes);
  }

  /** Returns the table's sequencer, if it has one. */
  static synchronized Optional<Sequencer> findSequencer(Table table) {
    return Optional.ofNullable(SEQUENCERS.get(createKey(table)));
  }

  static synchronized boolean hasProgressSince(Table table, long sinceNanos) {
    Sequencer sequencer = SEQUENCERS.get(createKey(table));
    return sequencer != null && sequencer.hasProgressSince(sinceNanos);
  }

  private static TableKey createKey(Table table) {
    return new TableKey(
        table.getCatalog(), table.getDirectory(), table.getAsync().getIncarnation());
  }

  private static Sequencer getSequencer(Table table, Map<String, String> environment) {
    return SEQUENCERS.computeIfAbsent(
        createKey(table),
        key -> {
          FileStores fileStores = new FileStores(environment);
          KeyIndex index = new KeyIndex(table, fileStores, IndexMemory.SHARED);
          return new Sequencer(
              new SequencerContext(table, fileStores, WriterOptions.DEFAULT, index),
              () -> removeIfIdle(key, fileStores));
        });
  }

  private static synchronized void removeIfIdle(TableKey key, FileStores fileStores) {
    Sequencer sequencer = SEQUENCERS.get(key);
    if (sequencer != null && sequencer.isIdle()) {
      SEQUENCERS.remove(key);
      fileStores.close();
    }
  }
}
