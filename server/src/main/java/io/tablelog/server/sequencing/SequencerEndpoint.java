package io.tablelog.server.sequencing;

import io.tablelog.protocol.BatchConnection;
import java.util.concurrent.CompletableFuture;

/** Where a server's sequencer runs. Implementations are thread-safe. */
public interface SequencerEndpoint extends AutoCloseable {
  /** Starts the sequencer if necessary. The future is complete while it runs. Never blocks. */
  CompletableFuture<BatchConnection> connectSequencer();

  /** Returns whether the sequencer replaces one that has failed, and is not yet warm. */
  boolean isReplacement();

  /** Returns whether the sequencer has run long enough to take over from a working one. */
  boolean isWarm();

  @Override
  void close();
}
